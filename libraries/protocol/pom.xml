<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-protocol</artifactId>
  <description>SBE schemas, framing and result codes</description>
  <properties>
    <sbe.schemas>trading.xml input.xml session.xml link.xml history.xml</sbe.schemas>
    <sbe.main>../../build/java/LayoutGenerator.java</sbe.main>
  </properties>
  <dependencies>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
  </dependencies>
</project>
