package com.lucerna.exchange.checker;

import java.util.List;

/** How often a promise was broken, with the first descriptions. */
public record Violation(Promise promise, long count, List<String> examples) {}
