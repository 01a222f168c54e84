package com.lucerna.exchange.webapi.order;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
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

    private static CompletableFuture<JsonNode> collectBatch(int secondItemCode) {
        return OrderResults.collectBatch(Stream.of(
                CompletableFuture.completedFuture(Json.createObject().put("clientOrderId", "a")),
                CompletableFuture.failedFuture(new ApiException(secondItemCode, "Retry with newClientOrderId=b"))));
    }
}
