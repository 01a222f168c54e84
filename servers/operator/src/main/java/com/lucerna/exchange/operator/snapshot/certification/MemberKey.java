package com.lucerna.exchange.operator.snapshot.certification;

import com.lucerna.exchange.checkpoint.SigningKey;

/** An operator's id in its cluster, and the key that it signs with. */
public record MemberKey(int operatorId, SigningKey signingKey) {}
