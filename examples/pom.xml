<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.crosscut</groupId>
    <artifactId>crosscut-parent</artifactId>
    <version>3.0.0</version>
  </parent>

  <artifactId>crosscut-example-checks</artifactId>
  <description>Applies the formatter, Error Prone and NullAway to the example, whose own pom is independent.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.crosscut</groupId>
      <artifactId>crosscut-standin-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>payments/src/main/java</sourceDirectory>
  </build>
</project>
