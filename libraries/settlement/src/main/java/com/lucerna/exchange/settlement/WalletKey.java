package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Hmac;
import java.security.MessageDigest;

/**
 * The secret that authorizes deposits from one account's wallet. The administrator derives it from the wallet master
 * secret and gives it to the trader. It never crosses the network: a request carries an HMAC-SHA256 of its fields.
 */
public final class WalletKey {

    private final int accountId;
    private final Digest secret;

    public WalletKey(int accountId, Digest secret) {
        this.accountId = accountId;
        this.secret = secret;
    }

    public static WalletKey deriveKey(byte[] masterSecret, int accountId) {
        var message = new CanonicalWriter().writeString("lucerna.wallet.v1").writeInt(accountId);
        return new WalletKey(accountId, computeHmac(masterSecret, message));
    }

    public Digest getSecret() {
        return secret;
    }

    public DepositRequest createDepositRequest(long requestId, long amount) {
        var message = new CanonicalWriter().writeString("lucerna.deposit.v1");
        message.writeInt(accountId).writeLong(requestId).writeLong(amount);
        return new DepositRequest(accountId, requestId, amount, computeHmac(secret.toBytes(), message));
    }

    public boolean verifyRequest(DepositRequest request) {
        Digest expected =
                createDepositRequest(request.requestId(), request.amount()).authenticator();
        return request.accountId() == accountId
                && MessageDigest.isEqual(
                        expected.toBytes(), request.authenticator().toBytes());
    }

    Digest computeTag(byte[] message) {
        return new Digest(new Hmac(secret.toBytes()).computeTag(message));
    }

    private static Digest computeHmac(byte[] key, CanonicalWriter message) {
        return new Digest(new Hmac(key).computeTag(message.toBytes()));
    }
}
