<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.nauset</groupId>
    <artifactId>nauset-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>nauset-simulator</artifactId>
  <description>Deterministic simulator, Byzantine validators and scenarios. Not in the release archive.</description>

  <properties>
    <!-- Simulated disks are in the heap, and a flood writes over 1 GB to them. -->
    <test.heap>4g</test.heap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-validator</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-storage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
