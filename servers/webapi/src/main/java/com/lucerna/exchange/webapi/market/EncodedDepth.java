package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Depth;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The JSON of a book's levels, from which a reply or an event of any depth is cut. */
final class EncodedDepth {
    private static final int OVERHEAD_BYTES = 256;

    final long sequence;

    private final Side bids;
    private final Side asks;

    private static final class Side {
        final String levelsJson;

        /** The length of the JSON of each number of levels. */
        final int[] lengthsByCount;

        Side(Market market, List<Depth.Level> levels) {
            var json = new StringBuilder("[");
            lengthsByCount = new int[levels.size() + 1];
            lengthsByCount[0] = json.length();
            for (int index = 0; index < levels.size(); index++) {
                json.append(index == 0 ? "[\"" : ",[\"")
                        .append(market.formatPrice(levels.get(index).priceTicks()))
                        .append("\",\"")
                        .append(market.formatQuantity(levels.get(index).lots()))
                        .append("\"]");
                lengthsByCount[index + 1] = json.length();
            }
            levelsJson = json.toString();
        }

        RawValue formatLevels(int maxCount) {
            return new RawValue(levelsJson.substring(0, lengthsByCount[Math.min(maxCount, lengthsByCount.length - 1)])
                    + "]");
        }

        int getByteCount() {
            return levelsJson.length() + Integer.BYTES * lengthsByCount.length;
        }
    }

    EncodedDepth(Market market, Depth depth) {
        sequence = depth.sequence();
        bids = new Side(market, depth.bids());
        asks = new Side(market, depth.asks());
    }

    /** Sets two fields of {@code target} to the first {@code maxCount} levels of each side. */
    ObjectNode addLevels(ObjectNode target, String bidsName, String asksName, int maxCount) {
        return target.putRawValue(bidsName, bids.formatLevels(maxCount))
                .putRawValue(asksName, asks.formatLevels(maxCount));
    }

    int getByteCount() {
        return OVERHEAD_BYTES + bids.getByteCount() + asks.getByteCount();
    }
}
