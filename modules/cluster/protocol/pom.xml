<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nunatak</groupId>
    <artifactId>nunatak</artifactId>
    <version>0.6.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>nunatak-protocol</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-rpc</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-term</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
  </dependencies>
</project>
