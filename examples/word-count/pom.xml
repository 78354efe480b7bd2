<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <groupId>com.example</groupId>
  <artifactId>word-count</artifactId>
  <version>1.0</version>
  <description>A job of your own. Copy this folder anywhere, and point quorate.lib at your Quorate.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The jar's bytes are part of a job's identity. With a fixed time, building again gives the same job. -->
    <project.build.outputTimestamp>2027-01-01T00:00:00Z</project.build.outputTimestamp>
    <quorate.version>0.1.0</quorate.version>
    <!-- In a source tree. The profile below has the place in a release. -->
    <quorate.lib>${project.basedir}/../../client/cli/target/lib</quorate.lib>
  </properties>

  <!-- Quorate is in no public repository. If you deploy it to one of yours, make these "provided" and "test". -->
  <dependencies>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-api</artifactId>
      <version>${quorate.version}</version>
      <scope>system</scope>
      <systemPath>${quorate.lib}/quorate-api-${quorate.version}.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-trial</artifactId>
      <version>${quorate.version}</version>
      <scope>system</scope>
      <systemPath>${quorate.lib}/quorate-trial-${quorate.version}.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.5</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>word-count</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.3.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <!-- What the trial itself needs, which a repository would supply. -->
          <useManifestOnlyJar>false</useManifestOnlyJar>
          <additionalClasspathElements>
            <additionalClasspathElement>${quorate.lib}/*</additionalClasspathElement>
          </additionalClasspathElements>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>in-a-release</id>
      <activation>
        <file>
          <exists>${basedir}/../../lib/cli/lib</exists>
        </file>
      </activation>
      <properties>
        <quorate.lib>${project.basedir}/../../lib/cli/lib</quorate.lib>
      </properties>
    </profile>
  </profiles>
</project>
