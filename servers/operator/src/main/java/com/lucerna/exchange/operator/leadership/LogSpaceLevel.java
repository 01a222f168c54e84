package com.lucerna.exchange.operator.leadership;

/** The last threshold that a log's free space has fallen below. */
public enum LogSpaceLevel {
    AMPLE,
    CLOSED_TO_PINS,
    CLOSED_TO_NEW_ORDERS,
    CLOSED_TO_REQUESTS
}
