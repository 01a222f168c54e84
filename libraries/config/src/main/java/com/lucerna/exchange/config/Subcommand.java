package com.lucerna.exchange.config;

/**
 * Marks a picocli command as a top-level subcommand of {@code lucerna}. A module lists its implementations in
 * {@code META-INF/services/com.lucerna.exchange.config.Subcommand}.
 */
public interface Subcommand {}
