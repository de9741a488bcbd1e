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

  <artifactId>crosscut-connector-bundle</artifactId>
  <packaging>pom</packaging>
  <description>The connectors of unmodified servers that a build includes.</description>

  <dependencies>
    <dependency>
      <groupId>io.crosscut</groupId>
      <artifactId>crosscut-postgres</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.crosscut</groupId>
      <artifactId>crosscut-kafka</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.crosscut</groupId>
      <artifactId>crosscut-s3</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <!-- Collects the run-time jars in target/lib. Those that the CLI lacks go to lib/connectors. -->
      <id>distribution</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${project.build.directory}/lib</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <profile>
      <!-- Lists the third-party libraries and their licences in THIRD-PARTY.txt. -->
      <id>release</id>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>license-maven-plugin</artifactId>
            <version>2.7.1</version>
            <configuration>
              <outputDirectory>${project.build.directory}</outputDirectory>
              <excludedGroups>io.crosscut</excludedGroups>
              <excludedScopes>test</excludedScopes>
              <acceptPomPackaging>true</acceptPomPackaging>
              <failOnMissing>true</failOnMissing>
            </configuration>
            <executions>
              <execution>
                <phase>package</phase>
                <goals><goal>add-third-party</goal></goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
