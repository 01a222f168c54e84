<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-system-tests</artifactId>
  <description>Tests of whole exchanges on real processes, and of the project's structure</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-cli</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit-junit6</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-market-maker-example</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-tools</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-reference</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- These tests start clusters: one test JVM for every 8 cores, and at least one. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.125C</forkCount>
          <!-- They start hundreds of JVMs and measure no speed. These options save over half of their CPU time. -->
          <environmentVariables>
            <JAVA_TOOL_OPTIONS>-XX:TieredStopAtLevel=1</JAVA_TOOL_OPTIONS>
            <LUCERNA_SERVER_OPTIONS>-XX:-UseZGC -XX:+UseSerialGC -Xms64m -XX:-AlwaysPreTouch -Dlucerna.warmup=false -Dlucerna.cpu.placement=false</LUCERNA_SERVER_OPTIONS>
          </environmentVariables>
        </configuration>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration><excludedGroups>timed</excludedGroups></configuration>
          </execution>
          <!-- A test of a promised time limit runs after the others, and alone. -->
          <execution>
            <id>timed</id>
            <goals><goal>test</goal></goals>
            <configuration><groups>timed</groups><forkCount>1</forkCount></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
