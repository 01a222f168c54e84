package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsDecoder;

/** The record that passes a command from its account's owner to the worker of its market. */
final class Ticket {
    static final int BYTES = 32;

    /** From {@link Window#inputAddress}. */
    static final Field.Int32 MESSAGE_OFFSET = new Field.Int32("messageOffset", 0);

    static final Field.Int32 SESSION_ID = new Field.Int32("sessionId", 4);
    static final Field.Int32 ACCOUNT_ID = new Field.Int32("accountId", 8);
    /** A placement's position index. For a cancel or an amend: an order index, the complement of an id slot, or 0 for no order. */
    static final Field.Int32 TARGET = new Field.Int32("target", 12);
    /** The number of order ids that earlier commands of the window take. */
    static final Field.Int32 FIRST_SLOT = new Field.Int32("firstSlot", 16);

    static final Field.Uint16 COMMAND_INDEX = new Field.Uint16("commandIndex", 20);
    static final Field.Uint16 BATCH = new Field.Uint16("batch", 22);
    /** For an ordered sender: 1 more than the index of its previous command, or 0. */
    static final Field.Uint16 PREDECESSOR_END = new Field.Uint16("predecessorEnd", 24);

    static final Field.Uint8 PREDECESSOR_WORKER = new Field.Uint8("predecessorWorker", 26);
    static final Field.Uint8 FLAGS = new Field.Uint8("flags", 27);
    static final Field.Uint8 KIND = new Field.Uint8("kind", 28);
    static final Field.Uint8 SHARD_INDEX = new Field.Uint8("shardIndex", 29);
    /** For the planner: 1 more than the rank of the account's previous ticket, or 0. */
    static final Field.Uint16 PREVIOUS_RANK_END = new Field.Uint16("previousRankEnd", 30);

    // The flags.
    /** The command can trade, and so touch any account. */
    static final int MAY_TRADE = 1;
    /** Its sender is not certified. */
    static final int IS_ORDERED = 2;
    /** It can use the step budget without trading. */
    static final int USES_BUDGET = 4;
    /** It concerns an isolated account of its sender, which is ordered. */
    static final int IS_ISOLATED = 8;

    // The kinds.
    static final int UNSUPPORTED = 0;
    static final int PLACEMENT = 1;
    static final int CANCEL = 2;
    static final int AMEND = 3;
    static final int MASS_QUOTE = 4;
    static final int DEAD_MAN_SWITCH = 5;

    private static final byte[] KIND_BY_TEMPLATE_ID = new byte[1 << Byte.SIZE];

    static {
        // Every other command is executed serially.
        KIND_BY_TEMPLATE_ID[PlaceOrderDecoder.TEMPLATE_ID] = PLACEMENT;
        KIND_BY_TEMPLATE_ID[PlaceConditionalOrderDecoder.TEMPLATE_ID] = PLACEMENT;
        KIND_BY_TEMPLATE_ID[CancelOrderDecoder.TEMPLATE_ID] = CANCEL;
        KIND_BY_TEMPLATE_ID[CancelMatchingOrderDecoder.TEMPLATE_ID] = CANCEL;
        KIND_BY_TEMPLATE_ID[AmendOrderDecoder.TEMPLATE_ID] = AMEND;
        KIND_BY_TEMPLATE_ID[AmendMatchingOrderDecoder.TEMPLATE_ID] = AMEND;
        KIND_BY_TEMPLATE_ID[MassQuoteDecoder.TEMPLATE_ID] = MASS_QUOTE;
        KIND_BY_TEMPLATE_ID[SetDeadManSwitchDecoder.TEMPLATE_ID] = DEAD_MAN_SWITCH;
        KIND_BY_TEMPLATE_ID[SetDeadManSwitchSparingStopsDecoder.TEMPLATE_ID] = DEAD_MAN_SWITCH;
    }

    private Ticket() {}

    static void addFlag(long ticket, int flag) {
        FLAGS.set(ticket, FLAGS.get(ticket) | flag);
    }

    static int getKind(long message) {
        return KIND_BY_TEMPLATE_ID[WireFields.TEMPLATE_ID.get(message)];
    }
}
