<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.6.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>lucerna-tools</artifactId>
  <description>lucerna-tools.jar, which adds the commands bench, benchmark, demo and simulate to lucerna.jar</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-loadgen</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-benchmarks</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit-junit6</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-test-support</artifactId><version>${project.version}</version><scope>compile</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>shade</goal></goals>
            <configuration>
              <outputFile>${project.build.directory}/lucerna-tools.jar</outputFile>
              <!-- Only what lucerna.jar lacks. JarContentsTest fails if something is missing here. -->
              <artifactSet>
                <includes>
                  <include>*:lucerna-test-support</include>
                  <include>*:lucerna-faults</include>
                  <include>*:lucerna-checker</include>
                  <include>*:lucerna-simulator</include>
                  <include>*:lucerna-loadgen</include>
                  <include>*:lucerna-benchmarks</include>
                  <include>*:jackson-dataformat-cbor</include>
                </includes>
              </artifactSet>
              <filters>
                <!-- This package needs JUnit. -->
                <filter><artifact>*:lucerna-test-support</artifact><excludes><exclude>com/lucerna/exchange/expectation/**</exclude></excludes></filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The tests read the two jars, so they run after packaging. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions><execution><id>default-test</id><phase>integration-test</phase></execution></executions>
      </plugin>
    </plugins>
  </build>
</project>
