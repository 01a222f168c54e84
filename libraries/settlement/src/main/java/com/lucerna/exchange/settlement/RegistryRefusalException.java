package com.lucerna.exchange.settlement;

/** The registry refused a request, which had no effect. */
public final class RegistryRefusalException extends RegistryException {
    private static final long serialVersionUID = 1L;

    private final RefusalCode code;
    private final String detail;

    public RegistryRefusalException(RefusalCode code, String detail) {
        super("the registry refused the request with code=" + code + ": " + detail);
        this.code = code;
        this.detail = detail;
    }

    public RefusalCode getCode() {
        return code;
    }

    public Refusal toRefusal() {
        return new Refusal(code, detail);
    }
}
