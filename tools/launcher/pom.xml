<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-launcher</artifactId>
  <description>Creates deployments and runs them on one machine</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-config</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-operator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-archive</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-webapi</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-affinity</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
