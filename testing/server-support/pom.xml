<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.crosscut</groupId>
    <artifactId>crosscut-parent</artifactId>
    <version>3.0.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>crosscut-server-support</artifactId>
  <description>Finds, installs and runs third-party servers for tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.crosscut</groupId>
      <artifactId>crosscut-platform</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
