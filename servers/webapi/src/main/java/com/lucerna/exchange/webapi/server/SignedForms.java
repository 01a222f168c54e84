package com.lucerna.exchange.webapi.server;

import java.util.List;

/** The spellings of one form that a signature may cover. All of them decode to the same parameters. */
final class SignedForms {
    private SignedForms() {}

    /** Returns {@code form}, and its spelling by JavaScript's {@code encodeURIComponent}, which Binance's SDK signs, if that differs. */
    static List<String> listSpellings(String form) {
        String spelling = form.replace("+", "%20")
                .replace("%21", "!")
                .replace("%27", "'")
                .replace("%28", "(")
                .replace("%29", ")")
                .replace("%7E", "~");
        return spelling.equals(form) ? List.of(form) : List.of(form, spelling);
    }
}
