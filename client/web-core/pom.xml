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
  <artifactId>lumen-web-core</artifactId>
  <description>The player library, compiled to JavaScript for the browser viewer.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <teavm.version>0.16.0</teavm.version>
    <script>${project.build.outputDirectory}/core.js</script>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.lumendome</groupId>
      <artifactId>lumen-player</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.teavm</groupId>
      <artifactId>teavm-classlib</artifactId>
      <version>${teavm.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.teavm</groupId>
      <artifactId>teavm-jso-apis</artifactId>
      <version>${teavm.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.teavm</groupId>
      <artifactId>teavm-jso-impl</artifactId>
      <version>${teavm.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.teavm</groupId>
      <artifactId>teavm-tooling</artifactId>
      <version>${teavm.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- TeaVM's own plugin would compile in every build, whether or not anything has changed. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>compile</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target xmlns:unless="ant:unless">
                <uptodate property="fresh" targetfile="${script}">
                  <srcfiles dir="${project.basedir}/../.."
                      includes="core/media/src/main/**, core/protocol/src/main/**, client/player/src/main/**, client/web-core/src/**, client/web-core/pom.xml"/>
                </uptodate>
                <java unless:set="fresh" sourcefile="src/build/java/CompileToJavaScript.java"
                    classpathref="maven.compile.classpath" fork="true" resultproperty="status" errorproperty="problems">
                  <jvmarg line="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms512m"/>
                  <arg file="${script}"/>
                </java>
                <fail unless:set="fresh" message="${problems}">
                  <condition><isfailure code="${status}"/></condition>
                </fail>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
