package com.lucerna.exchange.reference.driver;

import static com.lucerna.exchange.reference.driver.EncodedMessage.encodeMessage;

import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierEncoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyEncoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountEncoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetFeeTierEncoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateEncoder;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TransferEncoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsEncoder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the messages of sub-accounts, created keys, risk controls and fee tiers. */
public final class OwnerCommands {
    /** {@link ExchangeDriver#TRADER_SCOPES} with the risk and manage scopes. */
    public static final int OWNER_SCOPES = 0b1101111;

    public static final int READ_AND_TRADE_SCOPES = 0b11;
    public static final EncodedMessage OWNER_QUERY = encodeMessage(new OwnerQueryEncoder(), _ -> {});

    @SuppressWarnings("MutablePublicArray") // Nothing writes to it.
    public static final byte[] OWNER_KEY = HexFormat.of().parseHex("11".repeat(32));

    private OwnerCommands() {}

    public static EncodedMessage encodeOwnerDeposit(long depositNumber, int accountId, long amount, byte[] ownerKey) {
        return encodeMessage(
                new OwnerDepositInputEncoder(),
                input -> input.depositNumber(depositNumber)
                        .accountId(accountId)
                        .amount(amount)
                        .putOwnerKey(ownerKey, 0, ownerKey.length));
    }

    /** Returns a request of schema version 4, which has no client id. */
    public static EncodedMessage signOwnerRequest(
            int ownerId, long nonce, OwnerAction action, Consumer<OwnerRequestEncoder> setFields) {
        byte[] bytes = signOwnerRequest(ownerId, nonce, action, "", setFields).toByteArray();
        int length = MessageVersions.downgradeMessage(new UnsafeBuffer(bytes), 0, bytes.length, /* version= */ 4);
        return new EncodedMessage(Arrays.copyOf(bytes, length));
    }

    public static EncodedMessage signOwnerRequest(
            int ownerId, long nonce, OwnerAction action, String clientId, Consumer<OwnerRequestEncoder> setFields) {
        return encodeMessage(new OwnerRequestEncoder(), request -> {
            setFields.accept(
                    request.ownerId(ownerId).nonce(nonce).action(action).putOwnerKey(OWNER_KEY, 0, OWNER_KEY.length));
            OwnerRequestDecoder fields = Messages.wrapDecoder(
                    new OwnerRequestDecoder(), request.buffer(), request.offset() - Messages.HEADER_BYTES);
            byte[] signature =
                    TestGenesis.signMessage(OwnerStatement.encodeRequest(TestGenesis.GENESIS.getExchangeId(), fields));
            request.putSignature(signature, 0, signature.length).clientTransferId(clientId);
        });
    }

    public static EncodedMessage encodeCreateSubAccount(String name, int minId) {
        return encodeMessage(
                new CreateSubAccountEncoder(), command -> command.name(name).minId(minId));
    }

    /** {@code scopes} holds the raw bits of the {@code Scopes} set. */
    public static EncodedMessage encodeCreateKey(int accountId, int scopes, int minId) {
        return encodeMessage(
                new CreateKeyEncoder(),
                command -> command.accountId(accountId)
                        .minId(minId)
                        .buffer()
                        .putByte(command.scopes().offset(), (byte) scopes));
    }

    public static EncodedMessage encodeDeleteKey(int keyId) {
        return encodeMessage(new DeleteKeyEncoder(), command -> command.keyId(keyId));
    }

    public static EncodedMessage encodeTransfer(int sourceId, int targetId, long amount, String clientId) {
        return encodeMessage(
                new TransferEncoder(),
                command -> command.sourceAccountId(sourceId)
                        .targetAccountId(targetId)
                        .amount(amount)
                        .clientTransferId(clientId));
    }

    public static EncodedMessage encodeTradingState(RiskLevel level, int targetId, TradingState state) {
        return encodeMessage(
                new SetTradingStateEncoder(),
                command -> command.level(level).targetId(targetId).state(state));
    }

    public static EncodedMessage encodeRiskLimits(
            RiskLevel level,
            int targetId,
            long maxOrderNotional,
            long maxPositionNotional,
            boolean preventsSelfTrades) {
        return encodeMessage(
                new SetRiskLimitsEncoder(),
                command -> command.level(level)
                        .targetId(targetId)
                        .maxOrderNotional(maxOrderNotional)
                        .maxPositionNotional(maxPositionNotional)
                        .preventsSelfTrades(Inputs.convertToFlag(preventsSelfTrades)));
    }

    /** Bits 0 to 2 of {@code keptBits} keep the three settings, in the order of the parameters. */
    public static EncodedMessage encodeRiskUpdate(
            RiskLevel level,
            int targetId,
            long maxOrderNotional,
            long maxPositionNotional,
            boolean preventsSelfTrades,
            int keptBits) {
        return encodeMessage(
                new UpdateRiskLimitsEncoder(),
                command -> command.level(level)
                        .targetId(targetId)
                        .maxOrderNotional(maxOrderNotional)
                        .maxPositionNotional(maxPositionNotional)
                        .preventsSelfTrades(Inputs.convertToFlag(preventsSelfTrades))
                        .keepsMaxOrderNotional(Inputs.convertToFlag((keptBits & 1) != 0))
                        .keepsMaxPositionNotional(Inputs.convertToFlag((keptBits & 2) != 0))
                        .keepsPreventsSelfTrades(Inputs.convertToFlag((keptBits & 4) != 0)));
    }

    public static EncodedMessage encodeSetFeeTier(int feeTier, int makerFeePpm, int takerFeePpm) {
        return encodeMessage(
                new SetFeeTierEncoder(),
                command -> command.feeTier(feeTier).makerFeePpm(makerFeePpm).takerFeePpm(takerFeePpm));
    }

    public static EncodedMessage encodeAssignFeeTier(int accountId, int feeTier) {
        return encodeMessage(
                new AssignFeeTierEncoder(),
                command -> command.accountId(accountId).feeTier(feeTier));
    }
}
