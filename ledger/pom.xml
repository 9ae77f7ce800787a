<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>crashpoint-ledger</artifactId>
  <description>Campaigns, leases and results in SQLite or PostgreSQL</description>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-explorer</artifactId>
    </dependency>
  </dependencies>
</project>
