<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-client</artifactId>
  <description>The Java SDK</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-protocol</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-transport</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-settlement</artifactId><version>${project.version}</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- Every user of the SDK inherits its dependencies, so the build refuses any that is not listed here. -->
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <executions>
          <execution>
            <id>limit-dependencies</id>
            <goals><goal>enforce</goal></goals>
            <configuration>
              <rules>
                <bannedDependencies>
                  <excludes><exclude>*:*:*:*:compile</exclude><exclude>*:*:*:*:runtime</exclude></excludes>
                  <includes>
                    <include>com.lucerna.exchange:lucerna-protocol</include>
                    <include>com.lucerna.exchange:lucerna-transport</include>
                    <include>com.lucerna.exchange:lucerna-config</include>
                    <include>org.agrona</include>
                    <include>io.netty</include>
                    <include>org.slf4j:slf4j-api</include>
                    <include>org.jspecify</include>
                    <!-- The registry's client reads lucerna.toml, sends JSON and verifies signatures. -->
                    <include>com.lucerna.exchange:lucerna-settlement</include>
                    <include>com.lucerna.exchange:lucerna-checkpoint</include>
                    <include>software.amazon.cryptools</include>
                    <include>tools.jackson.core</include>
                    <include>com.fasterxml.jackson.core:jackson-annotations</include>
                    <include>tools.jackson.dataformat:jackson-dataformat-toml</include>
                  </includes>
                </bannedDependencies>
              </rules>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
