package com.lucerna.exchange.protocol;

/** Where a request may appear. The schemas reserve a range of template ids for each role. */
public enum MessageRole {
    COMMAND(1, 19),
    ADMIN_COMMAND(20, 39),
    QUERY(70, 79),
    INPUT(100, 119),
    /** Its enum values are not validated, because the gateway has a specific answer to each undefined one. */
    CLIENT_FRAME(130, 149);

    private static final int FIRST_EXTRA_COMMAND_ID = 41;
    private static final int LAST_EXTRA_COMMAND_ID = 49;
    private static final int FIRST_LATER_COMMAND_ID = 65;
    private static final int LAST_LATER_COMMAND_ID = 69;
    private static final int FIRST_LATER_QUERY_ID = 96;
    private static final int LAST_LATER_QUERY_ID = 99;

    private final int firstTemplateId;
    private final int lastTemplateId;

    MessageRole(int firstTemplateId, int lastTemplateId) {
        this.firstTemplateId = firstTemplateId;
        this.lastTemplateId = lastTemplateId;
    }

    boolean includesTemplate(int templateId) {
        return (templateId >= firstTemplateId && templateId <= lastTemplateId)
                || (this == COMMAND && templateId >= FIRST_EXTRA_COMMAND_ID && templateId <= LAST_EXTRA_COMMAND_ID)
                || (this == COMMAND && templateId >= FIRST_LATER_COMMAND_ID && templateId <= LAST_LATER_COMMAND_ID)
                || (this == QUERY && templateId >= FIRST_LATER_QUERY_ID && templateId <= LAST_LATER_QUERY_ID);
    }
}
