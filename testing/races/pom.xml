<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-races</artifactId>
  <description>jcstress tests of the handoffs between the engine's workers</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-engine</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.openjdk.jcstress</groupId><artifactId>jcstress-core</artifactId><version>0.16</version></dependency>
  </dependencies>
  <profiles>
    <profile>
      <id>races</id>
      <activation><property><name>races</name></property></activation>
      <build>
        <finalName>jcstress</finalName>
        <plugins>
          <plugin><artifactId>maven-compiler-plugin</artifactId><configuration><proc>full</proc></configuration></plugin>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <executions><execution><goals><goal>shade</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
