package com.lucerna.exchange.engine.trading.market;

/** Ends an administration command before it has changed anything. */
public final class InvalidParameterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The field's id in the schema of its command. */
    public final int fieldId;

    private InvalidParameterException(int fieldId) {
        super(null, null, false, false);
        this.fieldId = fieldId;
    }

    public static void checkField(long fieldId, boolean isValid) {
        if (!isValid) {
            throw new InvalidParameterException((int) fieldId);
        }
    }

    public static void checkRange(long fieldId, long value, long minValue, long maxValue) {
        checkField(fieldId, value >= minValue && value <= maxValue);
    }
}
