package com.lucerna.exchange.operator;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.registry.RegistryAccess;
import com.lucerna.exchange.volume.Volume;

/** What an operator needs to save, sign and register its snapshots. */
public record CheckpointResources(
        Volume volume, SnapshotSettings settings, SigningKey signingKey, RegistryAccess registryAccess) {}
