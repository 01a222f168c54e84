package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.AppendStatus;
import com.lucerna.exchange.consensus.codec.Flag;
import com.lucerna.exchange.consensus.codec.RecoveryStatus;
import java.util.function.IntFunction;

/** Decodes the enum fields of a peer's message, and throws {@link MalformedMessageException} for an unknown code. */
final class MessageFields {
    private MessageFields() {}

    static boolean decodeFlag(short code) {
        return decodeEnum(code, value -> Flag.get((short) value)) == Flag.YES;
    }

    static AppendStatus decodeAppendStatus(short code) {
        return decodeEnum(code, value -> AppendStatus.get((short) value));
    }

    static RecoveryStatus decodeRecoveryStatus(short code) {
        return decodeEnum(code, value -> RecoveryStatus.get((short) value));
    }

    static EntryType decodeEntryType(int code) {
        return decodeEnum(code, EntryType::fromCode);
    }

    private static <E extends Enum<E>> E decodeEnum(int code, IntFunction<E> decoder) {
        try {
            return decoder.apply(code);
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(String.valueOf(e.getMessage()));
        }
    }
}
