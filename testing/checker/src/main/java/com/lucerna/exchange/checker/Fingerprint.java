package com.lucerna.exchange.checker;

/**
 * A digest of a multiset of orders. It is additive, so the parts that separate machines compute sum to the digest of
 * the union. Sums wrap around. Two different multisets collide with a probability of about 2^-64.
 */
public record Fingerprint(long count, long orderIdSum, long hashSum) {
    static final Fingerprint EMPTY = new Fingerprint(0, 0, 0);

    /** The SplitMix64 step, a bijection in which each input bit affects every output bit. */
    static long mixBits(long value) {
        long mixed = value + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    Fingerprint add(Fingerprint other) {
        return new Fingerprint(count + other.count, orderIdSum + other.orderIdSum, hashSum + other.hashSum);
    }

    /** Describes the difference, and names the order if the multisets differ in size by one. */
    String describeDifference(Fingerprint feed) {
        String counts = "clientCount=" + count + " feedCount=" + feed.count;
        return Math.abs(count - feed.count) == 1
                ? counts + " probableOrderId=" + Math.abs(orderIdSum - feed.orderIdSum)
                : counts;
    }
}
