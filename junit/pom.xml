<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>crashpoint-junit</artifactId>
  <description>Runs campaigns and replays findings inside a JUnit test</description>

  <properties>
    <!-- Build tools and IDEs give a test's JVM options like this one. -->
    <test.jvm.options>-XX:+UseSerialGC -Dbuild.tool.option=true</test.jvm.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-campaign</artifactId>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-target-raft</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
