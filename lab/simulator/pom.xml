<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.lumendome</groupId>
    <artifactId>lumen-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lumen-simulator</artifactId>
  <description>The product's state machines in virtual time, comparisons and random schedules.</description>
  <dependencies>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-rig</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- It writes SVG with no fonts or AWT, which a server may lack. -->
      <groupId>org.jetbrains.lets-plot</groupId>
      <artifactId>lets-plot-common</artifactId>
      <version>4.1.0</version>
      <exclusions>
        <!-- This name holds no classes; the next dependency does. -->
        <exclusion><groupId>io.github.microutils</groupId><artifactId>kotlin-logging</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.github.microutils</groupId>
      <artifactId>kotlin-logging-jvm</artifactId>
      <version>2.0.5</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <!-- The newer of those that Lets-Plot and OkHttp ask for. -->
      <groupId>org.jetbrains.kotlin</groupId>
      <artifactId>kotlin-stdlib</artifactId>
      <version>2.1.21</version>
    </dependency>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <!-- The disk in memory that the trace stores' own tests use too. -->
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>build-helper-maven-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>add-source</goal></goals>
            <configuration>
              <sources>
                <source>../../server/cache/src/fixtures/java</source>
                <source>../../server/traces/src/fixtures/java</source>
              </sources>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
