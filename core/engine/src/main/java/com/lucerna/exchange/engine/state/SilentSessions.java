package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputDecoder;

/** The sessions whose gateways have been silent for the grace period. Each batch names those anew, so no snapshot needs this. */
public final class SilentSessions {
    private final byte[] gatewayMask = new byte[SilentGatewaysInputDecoder.gatewayMaskLength()];
    private boolean hasGateways;

    public void setGateways(ExchangeState state, SilentGatewaysInputDecoder input) {
        hasGateways = input.durationMs() >= GlobalRecord.DISCONNECT_GRACE_MS.get(state.global);
        input.getGatewayMask(gatewayMask, 0, gatewayMask.length);
    }

    public void clearGateways() {
        hasGateways = false;
    }

    /** Returns whether the cancel-on-disconnect of such a session covers an open order. A reducing stop goes on protecting its position. */
    public boolean coversOrder(ExchangeState state, long order) {
        if (!hasGateways) {
            return false;
        }
        int holderId = state.knownOrders.getHolderId(order);
        boolean isStop = state.stopSides.findSideOf(order) != NO_RECORD;
        if (isStop && OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY)) {
            return false;
        }
        for (long session = state.sessions.connected.findFirstOfAccount(holderId);
                session != NO_RECORD;
                session = state.sessions.connected.findNextOfAccount(session)) {
            boolean isInScope = SessionRecord.HAS_SESSION_SCOPE.get(session) != 0
                    ? state.ownedOrders.getSessionId(order) == SessionRecord.SESSION_ID.get(session)
                    : !isStop || SessionRecord.SPARES_STOPS.get(session) == 0;
            if (isInScope && SessionRecord.CANCEL_ON_DISCONNECT.get(session) != 0 && isSilent(session)) {
                return true;
            }
        }
        return false;
    }

    private boolean isSilent(long session) {
        int gatewayIndex = SessionRecord.SHARD_ID.get(session) / Limits.MAX_SHARDS_PER_GATEWAY;
        int byteIndex = gatewayIndex / Byte.SIZE;
        return byteIndex < gatewayMask.length && (gatewayMask[byteIndex] >> (gatewayIndex % Byte.SIZE) & 1) != 0;
    }
}
