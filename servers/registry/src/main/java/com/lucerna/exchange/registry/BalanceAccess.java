package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.function.IntFunction;

/** Shows an equity only to a key of the account or of its owner. The administrator can derive the wallet key of every account. */
record BalanceAccess(RegistryGenesis genesis, IntFunction<Optional<VerifyingKey>> findOwnerKey) {
    Optional<BalanceProof> findProof(BalanceRequest request, BalanceStore balances) {
        if (!hasWalletHmac(request) && !hasOwnerSignature(request)) {
            throw new RegistryRefusalException(
                    RefusalCode.UNAUTHORIZED,
                    "the authenticator is not from the wallet key or the owner key of holderId=" + request.holderId());
        }
        Optional<BalanceProof> found = balances.findProof(request.accountId())
                .filter(proof -> request.holderId() == proof.accountId() || request.holderId() == proof.ownerId());
        if (found.isPresent() && found.get().epoch() > request.maxEpoch()) {
            throw new RegistryRefusalException(
                    RefusalCode.UNAUTHORIZED,
                    "maxEpoch=" + request.maxEpoch() + " precedes epoch="
                            + found.get().epoch() + " of the balances");
        }
        return found;
    }

    private boolean hasWalletHmac(BalanceRequest request) {
        String expected = request.withHmac(genesis.exchangeId(), genesis.deriveWalletKey(request.holderId()))
                .authenticator();
        return MessageDigest.isEqual(
                expected.getBytes(StandardCharsets.UTF_8),
                request.authenticator().getBytes(StandardCharsets.UTF_8));
    }

    private boolean hasOwnerSignature(BalanceRequest request) {
        return request.authenticator().matches("[0-9a-f]{128}")
                && findOwnerKey
                        .apply(request.holderId())
                        .filter(key -> key.verifySignature(
                                request.encodeMessage(genesis.exchangeId()),
                                Ed25519Signature.fromString(request.authenticator())))
                        .isPresent();
    }
}
