package com.lucerna.exchange.webapi.call;

import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** A failed call, with its HTTP status and Binance error code. */
public final class ApiException extends RuntimeException {
    public static final int UNKNOWN = -1000;
    public static final int TOO_MANY_REQUESTS = -1003;
    public static final int OUTCOME_UNKNOWN = -1007;
    public static final int REFUSED = -1008;
    public static final int UNSUPPORTED = -1020;
    public static final int BAD_TIMESTAMP = -1021;
    public static final int BAD_SIGNATURE = -1022;
    public static final int MISSING_PARAMETER = -1102;
    public static final int UNREAD_PARAMETER = -1104;
    public static final int BAD_SYMBOL = -1121;
    public static final int BAD_LISTEN_KEY = -1125;
    public static final int BAD_PERIOD = -1127;
    public static final int BAD_PARAMETER = -1130;
    public static final int UNKNOWN_ORDER = -2011;
    public static final int NO_SUCH_ORDER = -2013;
    public static final int BAD_API_KEY = -2015;
    public static final int WOULD_TRIGGER = -2021;
    public static final int TOO_MANY_ORDERS = -2025;
    public static final int BAD_LEVERAGE = -4028;
    public static final int INSUFFICIENT_CROSS_BALANCE = -4050;
    public static final int INSUFFICIENT_ISOLATED_BALANCE = -4051;
    public static final int DUPLICATE_CLIENT_ORDER_ID = -4116;
    public static final int LEVERAGE_NEEDS_MARGIN = -2028;
    public static final int ISOLATED_LEVERAGE_FIXED = -4161;

    private static final String UNKNOWN_OUTCOME_TEXT = "Unknown error, please check your request or try again later.";

    /** Clients such as Hummingbot recognize these errors only if {@code msg} also contains Binance's text. */
    private static final Map<Integer, String> MESSAGE_PREFIXES = Map.of(
            UNKNOWN,
            UNKNOWN_OUTCOME_TEXT,
            OUTCOME_UNKNOWN,
            UNKNOWN_OUTCOME_TEXT,
            BAD_TIMESTAMP,
            "Timestamp for this request is outside of the recvWindow.",
            UNKNOWN_ORDER,
            "Unknown order sent.",
            NO_SUCH_ORDER,
            "Order does not exist.");

    /**
     * On hosts other than Binance's, CCXT has no class for the keys. Each value is a code that has the class there which the key
     * has at Binance: OperationFailed (-1001), OperationRejected (-1004), InvalidOrder (-2010), InsufficientFunds (-4050) or
     * OrderImmediatelyFillable (-4142).
     */
    private static final Map<Integer, Integer> CCXT_CLASS_CODES = Map.ofEntries(
            Map.entry(REFUSED, -1001),
            Map.entry(-2018, INSUFFICIENT_CROSS_BALANCE),
            Map.entry(-2019, INSUFFICIENT_CROSS_BALANCE),
            Map.entry(WOULD_TRIGGER, -4142),
            Map.entry(-2022, -2010),
            Map.entry(-2023, -1001),
            Map.entry(TOO_MANY_ORDERS, -1004),
            Map.entry(-2027, -1004),
            Map.entry(LEVERAGE_NEEDS_MARGIN, -1004),
            Map.entry(DUPLICATE_CLIENT_ORDER_ID, -2010),
            Map.entry(-4131, -1004),
            Map.entry(ISOLATED_LEVERAGE_FIXED, -1004));

    private static final long serialVersionUID = 1L;
    private static final Logger LOGGER = LoggerFactory.getLogger(ApiException.class);

    private final int code;
    private final int retryAfterMs;

    public ApiException(int code, String message) {
        this(code, message, 0);
    }

    public ApiException(int code, String message, int retryAfterMs) {
        super(message, null, false, false);
        this.code = code;
        this.retryAfterMs = retryAfterMs;
    }

    public static ApiException fromFailure(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return switch (failure) {
            case CompletionException wrapper when wrapper.getCause() != null -> fromFailure(wrapper.getCause());
            case ApiException exception -> exception;
            case ExchangeException.Refused refused ->
                new ApiException(
                        refused.getRefusal() == Refusal.RATE_LIMITED ? TOO_MANY_REQUESTS : REFUSED,
                        message,
                        refused.getRetryAfterMs());
            case ExchangeException.OutcomeUnknown _ -> createUnknownOutcome();
            case ExchangeException.QueryRejected rejected -> fromResultCode(rejected.getCode());
            case ExchangeException.SessionFailed _ -> new ApiException(BAD_API_KEY, message);
            case IllegalArgumentException _ -> new ApiException(BAD_PARAMETER, message);
            case TimeoutException _ -> new ApiException(REFUSED, "refused: the exchange is unavailable");
            default -> {
                LOGGER.error("a web API call failed", failure);
                yield new ApiException(UNKNOWN, "Internal error; the outcome is unknown.");
            }
        };
    }

    public static ApiException createUnknownOutcome() {
        return new ApiException(OUTCOME_UNKNOWN, "The outcome is unknown; the call may still take effect.");
    }

    public static ApiException fromResultCode(ResultCode resultCode) {
        int code = switch (resultCode) {
            case NOT_PERMITTED -> BAD_API_KEY;
            case EXPIRED -> REFUSED;
            case RESULT_DISCARDED -> OUTCOME_UNKNOWN;
            case UNKNOWN_MARKET -> BAD_SYMBOL;
            case MALFORMED, INVALID_EXPIRY -> BAD_PARAMETER;
            case ORDER_NOT_OPEN -> UNKNOWN_ORDER;
            case INSUFFICIENT_MARGIN -> -2019;
            case INVALID_TRIGGER -> WOULD_TRIGGER;
            case REDUCE_ONLY_WOULD_INCREASE -> -2022;
            case IN_LIQUIDATION -> -2023;
            case LIMIT_EXCEEDED -> TOO_MANY_ORDERS;
            case POSITION_LIMIT_EXCEEDED, POSITION_NOTIONAL_LIMIT -> -2027;
            case INSUFFICIENT_FUNDS -> -2018;
            case ORDERS_OPEN -> -4047;
            case POSITION_OPEN -> -4048;
            case MARGIN_MODE -> -4054;
            case INVALID_QUANTITY -> -4005;
            case INVALID_PRICE -> -4002;
            case INVALID_CLIENT_ORDER_ID -> -4015;
            case DUPLICATE_CLIENT_ORDER_ID -> DUPLICATE_CLIENT_ORDER_ID;
            case PRICE_BAND -> -4131;
            case FILL_OR_KILL_UNFILLED -> -5021;
            case POST_ONLY_WOULD_CROSS -> -5022;
            default -> -2010;
        };
        return new ApiException(code, resultCode.name());
    }

    public int getCode() {
        return code;
    }

    /**
     * Returns the status of the reply to a call with the HTTP {@code method}, which is empty for a WebSocket call. After an unknown
     * outcome, Hummingbot keeps tracking a new order only for status 503. Binance's SDK repeats a {@code DELETE} after that
     * status and reports the repetition's outcome, so the other methods get 408.
     */
    public int getHttpStatus(String method) {
        return switch (code) {
            case UNKNOWN, OUTCOME_UNKNOWN ->
                switch (method) {
                    case "GET" -> 500;
                    case "POST" -> 503;
                    default -> 408;
                };
            case TOO_MANY_REQUESTS -> 429;
            case REFUSED -> 503;
            case UNSUPPORTED -> 404;
            case BAD_API_KEY -> 401;
            default -> 400;
        };
    }

    /**
     * As {@link #toJson}, for the error of a whole call. With {@code success} false, CCXT selects the class by an object in {@code
     * msg}, and keeps the whole reply in the exception's text.
     */
    public ObjectNode formatReply() {
        ObjectNode reply = toJson();
        Integer classCode = CCXT_CLASS_CODES.get(code);
        return classCode == null
                ? reply
                : reply.put(
                                "msg",
                                Json.createObject()
                                        .put("msg", getMessage())
                                        .put("code", classCode)
                                        .toString())
                        .put("detail", getMessage())
                        .put("success", false);
    }

    public ObjectNode toJson() {
        return Json.createObject()
                .put("code", code)
                .put("msg", (MESSAGE_PREFIXES.getOrDefault(code, "") + " " + getMessage()).strip());
    }

    /** Returns whether the call had no effect and may succeed later. */
    public boolean isRefusal() {
        return code == REFUSED || code == TOO_MANY_REQUESTS;
    }

    /** Returns the value of a refusal's {@code Retry-After} header, which has whole seconds. */
    public int getRetryAfterSeconds() {
        return Math.max(1, Math.ceilDiv(retryAfterMs, 1_000));
    }
}
