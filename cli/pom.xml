<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>lucerna-cli</artifactId>
  <description>The lucerna command</description>
  <dependencies>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-registry</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-operator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-gateway</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-webapi</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-launcher</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-console</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-loadgen</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-benchmarks</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit-junit6</artifactId></dependency>
    <dependency><groupId>com.lucerna.exchange</groupId><artifactId>lucerna-market-maker-example</artifactId><version>${project.version}</version><scope>test</scope></dependency>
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
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>shade</goal></goals>
            <configuration>
              <outputFile>${project.build.directory}/lucerna.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>META-INF/*.SF</exclude>
                    <exclude>META-INF/*.RSA</exclude>
                    <exclude>META-INF/*.DSA</exclude>
                    <exclude>META-INF/MANIFEST.MF</exclude>
                    <exclude>**/module-info.class</exclude>
                  </excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <mainClass>com.lucerna.exchange.cli.LucernaCommand</mainClass>
                  <manifestEntries>
                    <Implementation-Version>${project.version}</Implementation-Version>
                    <Multi-Release>true</Multi-Release>
                    <Add-Opens>java.base/jdk.internal.misc</Add-Opens>
                    <Enable-Native-Access>ALL-UNNAMED</Enable-Native-Access>
                  </manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
