package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.Registry;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** The registry, the executor that runs its blocking calls one at a time, and {@link ReceiptFile#renewReceipt}. */
public record RegistryAccess(Registry registry, Executor executor, BooleanSupplier receiptRenewal) {}
