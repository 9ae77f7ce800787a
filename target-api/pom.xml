<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>crashpoint-target-api</artifactId>
  <description>The interfaces that a library's adapter implements</description>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-trace</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-disk</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
