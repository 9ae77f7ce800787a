<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.example</groupId>
    <artifactId>replica-parent</artifactId>
    <version>1.0</version>
  </parent>

  <artifactId>replica-adapter</artifactId>

  <dependencies>
    <dependency>
      <groupId>com.example</groupId>
      <artifactId>replica</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-target-api</artifactId>
      <version>${crashpoint.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-junit</artifactId>
      <version>${crashpoint.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.5</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <!-- Lays out target/bundle for the crashpoint command. The tests do not need it. -->
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/bundle/adapter</outputDirectory>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <stripVersion>true</stripVersion>
              <overWriteReleases>true</overWriteReleases>
              <outputDirectory>${project.build.directory}/bundle/library</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
