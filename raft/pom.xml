<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>crashpoint-raft</artifactId>
  <description>The Raft library</description>

  <build>
    <resources>
      <!-- Reports quote source lines from the jar. Beside the classes, javac would compile them. -->
      <resource>
        <directory>src/main/java</directory>
        <targetPath>META-INF/sources</targetPath>
      </resource>
    </resources>
  </build>
</project>
