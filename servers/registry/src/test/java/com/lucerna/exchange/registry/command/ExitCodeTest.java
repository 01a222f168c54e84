package com.lucerna.exchange.registry.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.FundingReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Exit code 1 means that nothing was sent, so a script may repeat the command after it. */
class ExitCodeTest {
    private final RuntimeException noReply = new RegistryUnavailableException("no reply");

    private final StringWriter output = new StringWriter();

    @Test
    void depositDistinguishesAnUnknownOutcomeFromARefusal(@TempDir Path directory) {
        Path keyFile = directory.resolve("wallet.key");
        SecretFiles.writeSecret(keyFile, Digest.ZERO.toBytes());
        String[] arguments = {"--account=7", "--amount=1", "--request-id=42", "--wallet-key=" + keyFile};
        var refusal = new RegistryRefusalException(RefusalCode.INSUFFICIENT_FUNDS, "the wallet is empty");

        assertThat(runCommand(new DepositCommand(), "depositFunds", noReply, arguments))
                .isEqualTo(5);
        assertThat(output.toString()).contains("--request-id 42");
        assertThat(runCommand(new DepositCommand(), "depositFunds", refusal, arguments))
                .isEqualTo(4);
    }

    @Test
    void fundingFailsWithAnErrorOnlyBeforeItIsSent() {
        String[] arguments = {"--account=7", "--fund=1"};

        assertThatThrownBy(() -> runCommand(new WalletCommand(), "getStatus", noReply, arguments))
                .isInstanceOf(UserInputException.class);
        assertThat(runCommand(new WalletCommand(), "fundAccounts", noReply, arguments))
                .isEqualTo(5);
        assertThat(runCommand(new WalletCommand(), "getWallet", noReply, arguments))
                .isZero();
    }

    @Test
    void fundingWithAnUnknownOutcomeCanBeRepeatedWithItsExportedKey(@TempDir Path directory) {
        var deployment = new Deployment(
                directory,
                new ExchangeConfig(
                        1,
                        "test",
                        Digest.ZERO.toString(),
                        1000,
                        new ExchangeConfig.RegistryConfig("127.0.0.1", 4, 5, true),
                        List.of(new ExchangeConfig.GatewayConfig("127.0.0.1", 1, 2, 3, 1))));
        deployment.saveExchange();
        SecretFiles.writeSecret(
                DeploymentIdentities.getWalletSecretFile(deployment, Deployment.ADMINISTRATOR_NAME),
                Digest.ZERO.toBytes());
        String[] arguments = {
            "--account=7",
            "--fund=1",
            "--request-id=42",
            "--dir=" + directory,
            "--export-key=" + directory.resolve("wallet.key")
        };

        assertThat(runCommand(new WalletCommand(), "fundAccounts", noReply, arguments))
                .isEqualTo(5);
        assertThat(runCommand(new WalletCommand(), "getWallet", noReply, arguments))
                .isZero();
        arguments[0] = "--account=8";
        assertThatThrownBy(() -> runCommand(new WalletCommand(), "getWallet", noReply, arguments))
                .hasMessageContaining("holds another key");
    }

    private int runCommand(
            RegistryClientCommand command, String failingMethodName, RuntimeException failure, String... arguments) {
        var writer = new PrintWriter(output);
        new CommandLine(command).setOut(writer).setErr(writer).parseArgs(arguments);
        return command.executeCommand((Registry) Proxy.newProxyInstance(
                Registry.class.getClassLoader(), new Class<?>[] {Registry.class}, (_, method, _) -> {
                    if (method.getName().equals(failingMethodName)) {
                        throw failure;
                    }
                    return method.getName().equals("getStatus")
                            ? new RegistryStatus("test", true, 0, 0, 0, 0, -1)
                            : new FundingReceipt(0);
                }));
    }
}
