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
  <artifactId>lumen-rig</artifactId>
  <description>Runs scenarios on real processes: networks, crowds and faults.</description>
  <dependencies>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-policies</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-edge</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-s3</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-check</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.cryptomator</groupId>
      <artifactId>jfuse-linux-amd64</artifactId>
      <version>0.7.3</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>../../deploy</directory>
        <includes>
          <include>nginx-cache.conf</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
