package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.config.Subcommand;
import java.math.BigDecimal;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code lucerna withdraw}. */
@Command(name = "withdraw", description = "Debit the account; 'lucerna claim' pays it after the next checkpoint.")
public final class WithdrawCommand extends TraderCommand implements Subcommand {
    @Parameters(paramLabel = "AMOUNT")
    private BigDecimal amount = BigDecimal.ZERO;

    @Override
    int runCommand(ExchangeClient client) {
        ExchangeStatistics statistics = client.getStatistics();
        long toAnchorMs = statistics.epochAnchorTimeMs() - statistics.timeMs();
        long remainingMs = Math.max(toAnchorMs, Math.floorMod(toAnchorMs, statistics.epochLengthMs()));
        long cashUnits = Decimals.toCashUnits(amount);
        CommandResult result =
                client.execute(selectCommand(OwnerRequest.withdrawCash(cashUnits), new Commands().withdraw(cashUnits)));
        return reportResult(
                result,
                "withdrew " + amount.toPlainString() + "; the lifetime total is "
                        + Decimals.toCashAmount(result.value()).toPlainString()
                        + "\n'lucerna claim' pays it after the next checkpoint, in about "
                        + Duration.ofMillis(remainingMs).toSeconds() + " s");
    }
}
