package com.lucerna.exchange.checker;

import java.util.Arrays;

/**
 * Evenly spaced samples of one session's accepted orders, in bounded memory. They locate a disputed order in the
 * session and in the operators' log. Not thread-safe.
 */
final class AcceptedOrderSamples {
    private static final int MAX_SAMPLE_COUNT = 16;
    private static final int FIELD_COUNT = 3;

    /** The order id, sequence number and input position of each sample. */
    private long[] fields = {};

    private int sampleCount;
    private long orderCount;
    /** A power of two. Sample {@code i} is the accepted order with index {@code i * stride}. */
    private long stride = 1;

    void addOrder(long orderId, long sequence, long position) {
        if ((orderCount++ & (stride - 1)) != 0) {
            return;
        }
        if (sampleCount == MAX_SAMPLE_COUNT) {
            sampleCount /= 2;
            stride *= 2;
            for (int index = 1; index < sampleCount; index++) {
                System.arraycopy(fields, 2 * index * FIELD_COUNT, fields, index * FIELD_COUNT, FIELD_COUNT);
            }
        }
        int offset = sampleCount++ * FIELD_COUNT;
        if (offset == fields.length) {
            fields = Arrays.copyOf(fields, Math.max(FIELD_COUNT, 2 * fields.length));
        }
        fields[offset] = orderId;
        fields[offset + 1] = sequence;
        fields[offset + 2] = position;
    }

    /** States whether {@code orderId} was acknowledged, or else the samples between which it would have been. */
    String describeOrder(long orderId) {
        int index = 0;
        while (index < sampleCount && fields[index * FIELD_COUNT] < orderId) {
            index++;
        }
        if (index < sampleCount && fields[index * FIELD_COUNT] == orderId) {
            return "it was acknowledged at " + describeSample(index);
        }
        boolean hasUnsampledOrders = index > 0 && Math.min(index * stride, orderCount) > (index - 1) * stride + 1;
        if (!hasUnsampledOrders) {
            return "it is none of the session's acceptedCount=" + orderCount + " orders";
        }
        return "it executed after " + describeSample(index - 1)
                + (index < sampleCount ? " and before " + describeSample(index) : "");
    }

    private String describeSample(int index) {
        return "sequence=" + fields[index * FIELD_COUNT + 1] + " position=" + fields[index * FIELD_COUNT + 2];
    }
}
