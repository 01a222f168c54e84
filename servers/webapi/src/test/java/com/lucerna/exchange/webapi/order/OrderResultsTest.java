package com.lucerna.exchange.webapi.order;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** CCXT reports every item of a batch that has an error code as rejected. */
class OrderResultsTest {
    @ParameterizedTest
    @ValueSource(ints = {ApiException.OUTCOME_UNKNOWN, ApiException.UNKNOWN})
    void failsABatchWithAnItemWhoseOutcomeIsUnknown(int code) {
        ApiException error = ApiException.fromFailure(collectBatch(code).exceptionNow());

        assertThat(error.getHttpStatus("POST")).isEqualTo(503);
        assertThat(error.getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        assertThat(error.getMessage()).contains("\"clientOrderId\":\"a\"", "Retry with newClientOrderId=b");
    }

    @ParameterizedTest
    @ValueSource(ints = {ApiException.REFUSED, ApiException.UNKNOWN_ORDER})
    void listsTheErrorOfAnItemThatHadNoEffect(int code) {
        assertThat(collectBatch(code).join().findValuesAsString("code")).containsExactly(Integer.toString(code));
    }

    /** CCXT's {@code cancelOrders} drops the items that have an error, and would return normally. */
    @ParameterizedTest
    @ValueSource(ints = {ApiException.REFUSED, ApiException.TOO_MANY_REQUESTS})
    void refusesABatchOfCancelsOnlyIfAllWereRefused(int code) {
        CompletableFuture<JsonNode> item = CompletableFuture.failedFuture(new ApiException(code, "refused"));

        CompletableFuture<JsonNode> batch = OrderResults.collectCancels(List.of(item, item));

        assertThat(batch).isCompletedExceptionally();
        assertThat(ApiException.fromFailure(batch.exceptionNow()).getCode()).isEqualTo(code);
        assertThat(OrderResults.collectCancels(List.of(item, CompletableFuture.completedFuture(Json.createObject())))
                        .join()
                        .size())
                .isEqualTo(2);
    }

    private static CompletableFuture<JsonNode> collectBatch(int secondItemCode) {
        return OrderResults.collectBatch(Stream.of(
                CompletableFuture.completedFuture(Json.createObject().put("clientOrderId", "a")),
                CompletableFuture.failedFuture(new ApiException(secondItemCode, "Retry with newClientOrderId=b"))));
    }
}
