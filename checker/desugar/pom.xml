<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>crashpoint-desugar</artifactId>
  <description>A build step that removes invokedynamic from the installed checker</description>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-sandbox</artifactId>
    </dependency>
  </dependencies>
</project>
