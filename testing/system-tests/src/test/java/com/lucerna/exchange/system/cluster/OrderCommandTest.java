package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The options of {@code lucerna order}, which are checked before it connects. */
final class OrderCommandTest {
    /** The protocol reads 0 as "keep the present value". */
    @ParameterizedTest
    @ValueSource(strings = {"--quantity=0", "--quantity=0.00", "--price=0", "--price=-1"})
    void amendRefusesAValueThatIsNotPositive(String option, @TempDir Path directory) {
        CommandRun run = CommandRun.runCommand(directory, "order", "amend", 1, option);

        assertThat(run.exitCode()).isNotZero();
        assertThat(run.output()).contains("is not positive");
    }
}
