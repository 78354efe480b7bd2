<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.quorate</groupId>
    <artifactId>quorate</artifactId>
    <version>0.1.0</version>
    <relativePath>../..</relativePath>
  </parent>

  <artifactId>quorate-engine</artifactId>
  <description>The kernel hosted on Spark, in a process of its own.</description>

  <properties>
    <!-- The tests of the top package start engines. -->
    <tier2.tests>io/quorate/engine/*Test, PlannerPropertiesTest</tier2.tests>
    <!--
      The libraries that touch a task's bytes or the store, with those that they need. They stand ahead of any Spark's
      jars, so that a provider's versions of them can change no result. All else belongs to the Spark in use.
    -->
    <own.libraries>quorate-api,quorate-exchange,quorate-kernel,quorate-receipt,quorate-sandbox,quorate-store,asm,bcprov-jdk18on,commons-codec,commons-compress,commons-io,commons-lang3,duckdb_jdbc,failureaccess,guava,hadoop-client-api,hadoop-client-runtime,hash4j,jna,lz4-java,protobuf-java,xz,zstd-jni</own.libraries>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-kernel</artifactId>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-exchange</artifactId>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-sandbox</artifactId>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-receipt</artifactId>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-store</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm</artifactId>
    </dependency>
    <!-- SQL jobs take it from here, so that it never travels with them. -->
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-core_2.13</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-yarn_2.13</artifactId>
      <version>${spark.version}</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-jobs</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-prerequisites</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- For MapOrderTest. -->
    <dependency>
      <groupId>io.quorate</groupId>
      <artifactId>quorate-protocol</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>lib</id>
            <configuration>
              <includeArtifactIds>${own.libraries}</includeArtifactIds>
            </configuration>
          </execution>
          <execution>
            <id>duckdb-driver</id>
            <phase>package</phase>
          </execution>
          <execution>
            <id>duckdb-library</id>
            <phase>package</phase>
          </execution>
          <!-- The Spark that is used unless a site names its provider's. -->
          <execution>
            <id>spark</id>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib/spark/jars</outputDirectory>
              <includeScope>runtime</includeScope>
              <excludeArtifactIds>${own.libraries}</excludeArtifactIds>
              <silent>true</silent>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
