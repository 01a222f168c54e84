<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-gateway</artifactId>
  <description>The gateway server</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-protocol</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-liveness</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-config</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-telemetry</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-settlement</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-transport</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-volume</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>uk.co.real-logic</groupId><artifactId>sbe-tool</artifactId><version>1.38.1</version><scope>test</scope></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-affinity</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
