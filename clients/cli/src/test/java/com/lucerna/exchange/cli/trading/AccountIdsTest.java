package com.lucerna.exchange.cli.trading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.Wallet;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AccountIdsTest {
    private static final Set<Integer> FUNDED_IDS = Set.of(5, 7, Limits.FIRST_ENGINE_ID - 1);

    /** The only deposit of account 6 has emptied its wallet, and is on the second page. */
    private static final long LAST_DEPOSIT_NUMBER = Registry.MAX_PAGE_LENGTH + 1;

    private final Registry registry = (Registry) Proxy.newProxyInstance(
            Registry.class.getClassLoader(),
            new Class<?>[] {Registry.class},
            (_, method, arguments) -> method.getName().equals("getWallet")
                    ? new Wallet((int) arguments[0], FUNDED_IDS.contains((int) arguments[0]) ? 100 : 0, 0)
                    : LongStream.rangeClosed((long) arguments[0] + 1, LAST_DEPOSIT_NUMBER)
                            .limit((int) arguments[1])
                            .mapToObj(number -> new Deposit(number, number == LAST_DEPOSIT_NUMBER ? 6 : 3, 1))
                            .toList());

    @Test
    void skipsFundedWalletsAndUncreditedDeposits() {
        var rules = new Rules(RulesVersion.CURRENT);

        assertThat(AccountIds.skipFundedIds(registry, 0, 4, 3, rules)).isEqualTo(4);
        assertThat(AccountIds.skipFundedIds(registry, 0, 5, 3, rules)).isEqualTo(8);
        assertThat(AccountIds.skipFundedIds(registry, 0, Limits.FIRST_ENGINE_ID - 1, 3, rules))
                .isEqualTo(Limits.LAST_ENGINE_ID + 1);
        assertThatThrownBy(() -> AccountIds.skipFundedIds(registry, 0, 7, Limits.MAX_ACCOUNT_ID, rules))
                .hasMessageContaining("account=7");
    }
}
