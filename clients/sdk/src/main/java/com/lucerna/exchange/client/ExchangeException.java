package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The reasons for which a call of the SDK ends without a result. */
public abstract sealed class ExchangeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private ExchangeException(String message) {
        super(message, null, false, false);
    }

    /** The request never takes effect. */
    public static final class Refused extends ExchangeException {
        private static final long serialVersionUID = 1L;

        private final Refusal refusal;
        private final int retryAfterMs;

        public Refused(Refusal refusal, int retryAfterMs) {
            super("refused: " + refusal + (retryAfterMs > 0 ? ", retryAfterMs=" + retryAfterMs : ""));
            this.refusal = refusal;
            this.retryAfterMs = retryAfterMs;
        }

        public Refusal getRefusal() {
            return refusal;
        }

        public int getRetryAfterMs() {
            return retryAfterMs;
        }
    }

    /** The request may or may not take effect. */
    public static final class OutcomeUnknown extends ExchangeException {
        private static final long serialVersionUID = 1L;

        private final transient CompletableFuture<CommandResult> finalOutcome;

        OutcomeUnknown(long sequence, CompletableFuture<CommandResult> finalOutcome) {
            super("the outcome of sequence=" + sequence + " is unknown; it may still take effect");
            this.finalOutcome = finalOutcome;
        }

        /** Returns the future that ends when the outcome is known, or when the session is closed before that. */
        public CompletableFuture<CommandResult> getFinalOutcome() {
            return finalOutcome;
        }
    }

    /** A batch has no result for some command, and others have or may have executed. Do not send it again as a whole. */
    public static final class IncompleteBatch extends ExchangeException {
        private static final long serialVersionUID = 1L;

        private final transient List<CompletableFuture<CommandResult>> outcomes;

        IncompleteBatch(List<CompletableFuture<CommandResult>> outcomes, List<ExchangeException> failures) {
            super("failureCount=" + failures.size() + " of commandCount=" + outcomes.size()
                    + " have no result; the first: " + failures.getFirst().getMessage());
            this.outcomes = outcomes;
        }

        /** Returns a completed future for each command, with its result, refusal or unknown outcome. */
        public List<CompletableFuture<CommandResult>> getOutcomes() {
            return outcomes;
        }
    }

    /** The engine rejected a query. */
    public static final class QueryRejected extends ExchangeException {
        private static final long serialVersionUID = 1L;

        private final ResultCode code;

        public QueryRejected(ResultCode code) {
            super("the query was rejected: " + code);
            this.code = code;
        }

        public ResultCode getCode() {
            return code;
        }
    }

    /** The session could not log in, or has ended. */
    public static final class SessionFailed extends ExchangeException {
        private static final long serialVersionUID = 1L;

        private final boolean isHistoryReplaced;

        SessionFailed(String reason) {
            this(reason, /* isHistoryReplaced= */ false);
        }

        SessionFailed(String reason, boolean isHistoryReplaced) {
            super(reason);
            this.isHistoryReplaced = isHistoryReplaced;
        }

        /** See {@link ExchangeSession#isHistoryReplaced()}. */
        public boolean isHistoryReplaced() {
            return isHistoryReplaced;
        }
    }
}
