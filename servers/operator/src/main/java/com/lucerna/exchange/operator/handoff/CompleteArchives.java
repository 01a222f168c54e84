package com.lucerna.exchange.operator.handoff;

/**
 * The most complete archives that operators know of. Only an archive that is as complete counts.
 *
 * @param firstPosition they start at or before this position
 * @param continuousPosition they have no hole from this position on
 * @param idMask a bit for each one that has reported so, by its id modulo 64
 */
public record CompleteArchives(long firstPosition, long continuousPosition, long idMask) {
    /** While no archive has counted since a declaration, or in the exchange's life. */
    static final CompleteArchives ANY = new CompleteArchives(Long.MAX_VALUE, Long.MAX_VALUE, 0);

    static CompleteArchives fromReport(ArchivePin.Report report) {
        return new CompleteArchives(report.firstPosition(), report.continuousPosition(), 1L << report.archiveId());
    }

    boolean isMatchedBy(ArchivePin.Report report) {
        return report.firstPosition() <= firstPosition && report.continuousPosition() <= continuousPosition;
    }

    /** Forgets the archives outside {@code activeIdMask}, unless that leaves none. */
    CompleteArchives retainArchives(long activeIdMask) {
        long retainedMask = idMask & activeIdMask;
        return retainedMask == 0 ? this : new CompleteArchives(firstPosition, continuousPosition, retainedMask);
    }

    boolean hasSamePositions(CompleteArchives other) {
        return firstPosition == other.firstPosition && continuousPosition == other.continuousPosition;
    }

    /**
     * Returns what is known after {@code report}.
     *
     * @param isCurrent whether that archive is so recent that it gets no hole. Only then does it displace the others.
     * @param nextPosition the first position that is not released
     */
    CompleteArchives applyReport(ArchivePin.Report report, boolean isCurrent, long nextPosition) {
        long idBit = 1L << report.archiveId();
        if (isMatchedBy(report)) {
            // An earlier start with a hole in what the others hold is no improvement.
            long nextFirstPosition =
                    report.continuousPosition() <= firstPosition ? report.firstPosition() : firstPosition;
            boolean hasMore = nextFirstPosition < firstPosition || report.continuousPosition() < continuousPosition;
            return hasMore && isCurrent
                    ? new CompleteArchives(nextFirstPosition, report.continuousPosition(), idBit)
                    : new CompleteArchives(firstPosition, continuousPosition, idMask | idBit);
        }
        if (report.firstPosition() > firstPosition) {
            // It may run without its volume, which is then still complete.
            return this;
        }
        if (idMask != idBit) {
            return new CompleteArchives(firstPosition, continuousPosition, idMask & ~idBit);
        }
        // The only complete archive has lost a block. No other one is worth waiting for, unless the log still has that
        // block.
        return report.continuousPosition() <= nextPosition
                ? new CompleteArchives(firstPosition, report.continuousPosition(), idMask)
                : this;
    }
}
