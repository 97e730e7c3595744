<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.nunatak</groupId>
    <artifactId>nunatak</artifactId>
    <version>0.6.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>nunatak-cluster-simulation</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-node</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nunatak</groupId>
      <artifactId>nunatak-simulated-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.10</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
