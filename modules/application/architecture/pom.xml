<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nunatak</groupId>
    <artifactId>nunatak</artifactId>
    <version>0.6.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>nunatak-architecture</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-cluster-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
