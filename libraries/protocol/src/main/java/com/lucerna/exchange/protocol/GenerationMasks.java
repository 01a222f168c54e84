package com.lucerna.exchange.protocol;

/** A set of cluster generations, as in {@code ProbeReply.unusableMask}: generation G has the bit G modulo 32. */
public final class GenerationMasks {
    private GenerationMasks() {}

    public static int toMask(int generation) {
        return 1 << Math.floorMod(generation, Integer.SIZE);
    }

    public static boolean containsGeneration(int mask, int generation) {
        return (mask & toMask(generation)) != 0;
    }
}
