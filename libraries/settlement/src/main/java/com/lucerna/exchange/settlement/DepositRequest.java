package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.Digest;

/**
 * Moves {@code amount} from an account's wallet into the vault. {@link WalletKey#createDepositRequest} creates it.
 *
 * @param requestId unique within the account; a repeated request returns the first deposit
 */
public record DepositRequest(int accountId, long requestId, long amount, Digest authenticator) {}
