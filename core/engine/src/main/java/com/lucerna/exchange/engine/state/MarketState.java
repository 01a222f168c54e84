package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.ListSeekIndex;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/**
 * The indexes, allocator and counts that the orders of one shard of the markets write. Shards share none of them, and no
 * result depends on the number of shards.
 */
final class MarketState {
    /** For each open order a trigger or a live-order entry, and the level pages. */
    private static final int MAX_TREE_NODE_COUNT = EngineLimits.MAX_OPEN_ORDERS + EngineLimits.MAX_PRICE_LEVELS;

    final Table treeNodes;
    final LevelPages levelPages;
    /** Over the orders of each side of a position. The list id is the address of the side block. */
    final ListSeekIndex sideSeekIndex;

    int openOrderCount;
    int untriggeredOrderCount;

    MarketState(Store store, Table orders, LevelPages.Storage levelStorage) {
        treeNodes = SortedIndex.createNodeTable(store, MAX_TREE_NODE_COUNT);
        levelPages = new LevelPages(store, orders, levelStorage);
        sideSeekIndex = new ListSeekIndex(
                store,
                orders,
                PositionRecord.ORDERS,
                OrderRecord.ORDER_ID,
                OrderRecord.ORDER_ID,
                EngineLimits.MAX_OPEN_ORDERS);
    }

    long getLiveBytes() {
        return treeNodes.getLiveBytes() + levelPages.getLiveBytes();
    }
}
