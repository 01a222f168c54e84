<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-benchmarks</artifactId>
  <description>Benchmarks of single components</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-config</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-engine</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-replication</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-storage</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-transport</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
