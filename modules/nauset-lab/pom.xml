<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.nauset</groupId>
    <artifactId>nauset-parent</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>nauset-lab</artifactId>
  <description>Simulator, load generator, link emulator, Byzantine validators and history checker. Not in the release archive.</description>

  <properties>
    <!-- Simulated disks are in the heap, and a flood writes over 1 GB to them. -->
    <test.heap>4g</test.heap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-protocol</artifactId>
    </dependency>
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
      <artifactId>nauset-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-validator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.nauset</groupId>
      <artifactId>nauset-storage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/lib</outputDirectory>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
