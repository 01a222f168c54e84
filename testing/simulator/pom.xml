<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-simulator</artifactId>
  <description>Runs the production logic on a simulated clock, network and disk</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-operator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-gateway</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-registry</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-checker</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-faults</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId><version>${project.version}</version><scope>compile</scope></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.0625C</forkCount>
          <!-- The injected faults make the servers log errors. -->
          <environmentVariables><LUCERNA_LOG_LEVEL>OFF</LUCERNA_LOG_LEVEL></environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
