package com.lucerna.exchange.client.history;

import java.util.List;
import java.util.stream.Collectors;

/** The archive lacks a part of the requested history. Narrow the period, or read the pages, which list the gaps. */
public final class IncompleteHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<HistoryPage.Gap> gaps;

    IncompleteHistoryException(List<HistoryPage.Gap> gaps) {
        super("the archive has no history "
                + gaps.stream().map(Object::toString).collect(Collectors.joining(", ")));
        this.gaps = gaps;
    }

    public List<HistoryPage.Gap> getGaps() {
        return gaps;
    }
}
