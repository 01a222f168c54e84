package com.lucerna.exchange.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.ExchangeConfig.GatewayConfig;
import com.lucerna.exchange.config.ExchangeConfig.RegistryConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DeploymentTest {
    private static final String PUBLIC_KEY = "ab".repeat(32);

    record ExampleSettings(int queueSize, boolean isSpinning) {}

    @TempDir
    Path directory;

    private Deployment deployment;

    @BeforeEach
    void saveDeployment() {
        var gateway = new GatewayConfig("127.0.0.1", 7100, 7101, 7102, 2);
        var registry = new RegistryConfig("127.0.0.1", 7000, 7001, false);
        deployment = new Deployment(
                directory, new ExchangeConfig(1, "test", PUBLIC_KEY, 600_000, registry, List.of(gateway, gateway)));
        deployment.saveExchange();
    }

    @Test
    void loadsWhatItSaved() {
        var operator = new OperatorConfig("::1", 1, 2, 3, 4, 5, PUBLIC_KEY);
        var cluster = new ClusterConfig(1, 12, 11, 1, 100, Collections.nCopies(3, operator));
        deployment.saveCluster(cluster);

        assertThat(Deployment.load(directory)).isEqualTo(deployment);
        assertThat(deployment.loadCluster(12)).isEqualTo(cluster);
        assertThat(deployment.listGenerations()).containsExactly(12);
    }

    @Test
    void repeatsAnInterruptedRotationWithoutLosingASecret() {
        byte[] original = new byte[32];
        for (String nodeName : List.of(Deployment.ADMINISTRATOR_NAME, "gateway-0", "gateway-1")) {
            SecretFiles.writeSecret(deployment.getMasterSecretFile(nodeName), original);
        }
        assertThat(MasterSecrets.startRotation(deployment)).isTrue();
        byte[] rotated = MasterSecrets.readSecrets(deployment, "gateway-0").getFirst();
        SecretFiles.replaceSecret(deployment.getMasterSecretFile("gateway-1"), original);

        assertThat(MasterSecrets.startRotation(deployment)).isFalse();

        byte[] leaked = rotated;
        rotated = MasterSecrets.readSecrets(deployment, "gateway-0").getFirst();
        assertThat(rotated).isNotEqualTo(original).isNotEqualTo(leaked);
        assertThat(MasterSecrets.readSecrets(deployment, "gateway-1")).containsExactly(rotated, original);
        assertThat(MasterSecrets.finishRotation(deployment)).isTrue();
        assertThat(MasterSecrets.readSecrets(deployment, "gateway-1")).containsExactly(rotated);
        assertThat(MasterSecrets.finishRotation(deployment)).isFalse();
    }

    @Test
    void loadsFileSavedOnWindows() throws IOException {
        Path file = directory.resolve("lucerna.toml");
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

        assertThat(Deployment.load(directory)).isEqualTo(deployment);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shard_count = 2    | shard_cuont = 2                  | shard_count is missing or misspelled
            faucet = false     | faucet = false;fauset = true     | unknown key registry.fauset
            port = 7000        | port = 70000                     | port=70000 is outside [1, 65535]
            port = 7000        | port = 7000.5                    | key registry.port: expected an integer
            port = 7000        | port = ""                        | key registry.port: expected an integer
            port = 7000        | port 7000                        | lucerna.toml line 8
            format_version = 1 | format_version = 2               | format_version=2 is not supported
            """)
    void namesTheFaultyKey(String original, String replacement, String expectedMessage) throws IOException {
        Path file = directory.resolve("lucerna.toml");
        Files.writeString(file, Files.readString(file).replace(original, replacement.replace(';', '\n')));

        assertThatThrownBy(() -> Deployment.load(directory))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void overridesOnlyTheGivenSettings() throws IOException {
        var defaults = new ExampleSettings(8, true);
        Files.writeString(deployment.getSettingsFile(), "[gateway]\nqueue_size = 16\n[operator]\nqueue_sise = 1\n");

        assertThat(deployment.loadSettings("gateway", ExampleSettings.class, defaults))
                .isEqualTo(new ExampleSettings(16, true));
        assertThat(deployment.loadSettings("registry", ExampleSettings.class, defaults))
                .isEqualTo(defaults);
        assertThatThrownBy(() -> deployment.loadSettings("operator", ExampleSettings.class, defaults))
                .hasMessageContaining("unknown key queue_sise");
    }

    @Test
    void keepsSecretsPrivateAndNeverOverwritesThem() throws IOException {
        Path file = deployment.getSigningKeyFile("administrator");
        byte[] secret = new byte[32];
        secret[5] = 7;
        SecretFiles.writeSecret(file, secret);

        assertThatThrownBy(() -> SecretFiles.writeSecret(file, new byte[32])).isInstanceOf(UncheckedIOException.class);
        assertThat(SecretFiles.readSecret(file)).isEqualTo(secret);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }
}
