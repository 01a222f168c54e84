package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.Registry;
import java.util.concurrent.Executor;

/** The registry, and the executor that runs its blocking calls one at a time. */
public record RegistryAccess(Registry registry, Executor executor) {}
