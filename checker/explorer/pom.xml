<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>crashpoint-explorer</artifactId>
  <description>Chooses and executes the runs of a campaign</description>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-triage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-target-raft</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
