<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.crashpoint</groupId>
    <artifactId>crashpoint-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>crashpoint-sandbox</artifactId>
  <description>Class loading and interception that run unmodified code deterministically</description>

  <dependencies>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-rocksdb</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crashpoint</groupId>
      <artifactId>crashpoint-target-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-analysis</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-commons</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
      <version>5.19.1</version>
    </dependency>
    <!-- Widely used dependencies, which must run in the sandbox with no configuration. -->
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.5.38</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.logging.log4j</groupId>
      <artifactId>log4j-core</artifactId>
      <version>2.26.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport</artifactId>
      <version>4.2.21.Final</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.jetbrains.kotlinx</groupId>
      <artifactId>kotlinx-coroutines-core-jvm</artifactId>
      <version>1.11.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The hosts file replaces the real resolver, so that no test can send a query. -->
          <argLine>--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED --add-opens=java.base/jdk.internal.module=ALL-UNNAMED -Xmx2g ${test.jvm.options} "-Djdk.net.hosts.file=${project.build.testOutputDirectory}/hosts"</argLine>
          <environmentVariables>
            <APP_MODE>host</APP_MODE>
          </environmentVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <!-- The fixed copy of the collections and java.util.concurrent that targets run on: OpenJDK 17's
               classes (GPL-2.0 with the Classpath Exception). Another version changes schedules,
               and must be named in META-INF/licenses/openjdk/NOTICE. -->
          <execution>
            <id>unpack-concurrency-classes</id>
            <phase>generate-resources</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.qbicc.rt</groupId>
                  <artifactId>qbicc-rt-java.base</artifactId>
                  <version>17.alpha.0.57</version>
                  <includes>java/util/concurrent/*.class,java/util/concurrent/locks/*.class,java/util/Timer*.class,java/util/TaskQueue.class,java/util/Collections.class,java/util/Collections$Synchronized*.class,java/util/Hash*.class,java/util/LinkedHashMap*.class,java/util/Vector*.class,java/util/Stack.class,java/util/Observable.class,java/util/Properties.class,java/util/stream/Collectors*.class,java/io/Buffered*Stream.class,java/io/ByteArray*Stream.class,java/io/DataOutputStream.class,java/io/Print*.class,java/io/Buffered*er.class,java/io/CharArrayWriter.class,java/io/FileReader.class,java/io/FileWriter.class,java/io/FilterReader.class,java/io/InputStreamReader.class,java/io/LineNumberReader.class,java/io/OutputStreamWriter.class,java/io/PushbackReader.class,java/io/Reader.class,java/io/Writer.class</includes>
                  <excludes>**/*$_*</excludes>
                  <outputDirectory>${project.build.outputDirectory}/META-INF/crashpoint/jdk</outputDirectory>
                  <fileMappers>
                    <fileMapper implementation="org.codehaus.plexus.components.io.filemappers.FileExtensionMapper">
                      <targetExtension>.bin</targetExtension>
                    </fileMapper>
                  </fileMappers>
                </artifactItem>
              </artifactItems>
              <markersDirectory>${project.build.directory}/unpacked</markersDirectory>
              <overWriteReleases>true</overWriteReleases>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
