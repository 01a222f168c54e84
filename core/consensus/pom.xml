<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-consensus</artifactId>
  <description>Raft as a sans-IO core: election, replication and recovery</description>
  <properties><sbe.schemas>raft.xml</sbe.schemas></properties>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-liveness</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId></dependency>
  </dependencies>
</project>
