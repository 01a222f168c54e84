package com.lucerna.exchange.system.settlement;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.MasterSecrets;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ForeignSecretTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "gateway --id 0, keys/gateway-0/api-master.key",
        "registry, keys/registry/wallet-master.key",
        "account --key 1, keys/administrator/api-master.key"
    })
    void namesTheSecretOfAnotherExchange(String command, String secretPath) throws IOException {
        Path ownDirectory = createDeployment("own").directory();
        Path secretFile = ownDirectory.resolve(secretPath);
        Files.copy(createDeployment("foreign").directory().resolve(secretPath), secretFile, REPLACE_EXISTING);

        assertThat(CommandRun.runCommand(ownDirectory, (Object[]) command.split(" "))
                        .expectFailure())
                .contains(secretFile + " has fingerprint=");
    }

    @Test
    void gatewayRefusesARetiredSecretFromAnOldDisk() throws IOException {
        Deployment deployment = createDeployment("own");
        Path secretFile = deployment.getMasterSecretFile("gateway-0");
        String retiredText = Files.readString(secretFile);
        MasterSecrets.startRotation(deployment);
        MasterSecrets.finishRotation(deployment);
        Files.writeString(secretFile, retiredText);

        assertThat(CommandRun.runCommand(deployment.directory(), "gateway", "--id", 0)
                        .expectFailure())
                .contains(secretFile + " has fingerprint=");
    }

    private Deployment createDeployment(String name) {
        return DeploymentBuilder.createDeployment(directory.resolve(name), DeploymentPlan.createLocal(3, 1, 1, 60_000));
    }
}
