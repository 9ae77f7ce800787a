<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>crashpoint-fleet</artifactId>
  <description>Coordinator, worker, client and launcher of a fleet</description>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-report</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.javalin</groupId>
      <artifactId>javalin</artifactId>
      <version>7.3.0</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <version>1.18.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>gg.jte</groupId>
        <artifactId>jte-maven-plugin</artifactId>
        <configuration>
          <packageName>io.crashpoint.fleet.templates</packageName>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <executions>
          <execution>
            <id>copy-deploy</id>
            <phase>process-resources</phase>
            <goals>
              <goal>copy-resources</goal>
            </goals>
            <configuration>
              <outputDirectory>${crashpoint.home}/deploy</outputDirectory>
              <resources>
                <resource>
                  <directory>../deploy</directory>
                </resource>
              </resources>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
