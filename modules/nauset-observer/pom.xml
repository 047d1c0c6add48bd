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

  <artifactId>nauset-observer</artifactId>
  <description>The observer's links to the validators, its configuration and its promotion.</description>

  <dependencies>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-validator</artifactId>
    </dependency>
  </dependencies>
</project>
