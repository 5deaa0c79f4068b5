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
  <artifactId>lumen-packager</artifactId>
  <description>Cuts real video into tiles and levels, with ffmpeg.</description>
  <dependencies>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-origin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
