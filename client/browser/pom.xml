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
  <artifactId>lumen-browser</artifactId>
  <description>The browser viewer: plain modules, and the two scripts made of them: our page, and the player for any other.</description>

  <properties>
    <esbuild.version>0.25.10</esbuild.version>
    <esbuild>${project.build.directory}/esbuild</esbuild>
    <viewer>${project.build.outputDirectory}/viewer</viewer>
    <joined>--bundle --format=esm --minify --log-level=warning</joined>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-web-core</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- A browser fetches only six files in a round trip. The program comes from Maven, so a build needs no Node. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <dependencies>
          <dependency>
            <groupId>org.mvnpm.at.esbuild</groupId>
            <artifactId>linux-x64</artifactId>
            <version>${esbuild.version}</version>
          </dependency>
        </dependencies>
        <executions>
          <execution>
            <phase>compile</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <copy tofile="${esbuild}" overwrite="true">
                  <javaresource name="META-INF/resources/_static/linux-x64/${esbuild.version}/bin/esbuild"
                      classpathref="maven.plugin.classpath"/>
                </copy>
                <chmod file="${esbuild}" perm="+x"/>
                <copy todir="${viewer}" overwrite="true">
                  <javaresource name="core.js" classpathref="maven.compile.classpath"/>
                </copy>
                <copy todir="${viewer}/video" overwrite="true">
                  <javaresource name="decoding.js" classpathref="maven.compile.classpath"/>
                </copy>
                <exec executable="${esbuild}" dir="${viewer}/video" failonerror="true">
                  <arg line="worker.js sound-worker.js ${joined} --outdir=. --out-extension:.js=.txt"/>
                </exec>
                <exec executable="${esbuild}" dir="${viewer}" failonerror="true">
                  <arg line="bundle=app.js lumen=mount.js ${joined} --outdir=. --loader:.css=text --loader:.html=text"/>
                  <arg value="--banner:js=/*! Holds parts of TeaVM's class library, under the Apache License 2.0. */"/>
                </exec>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
