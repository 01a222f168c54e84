package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static com.lucerna.exchange.registry.RegistryFixture.createAbort;
import static com.lucerna.exchange.registry.RegistryFixture.createAnnouncement;
import static com.lucerna.exchange.registry.RegistryFixture.createSubmission;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryRoutesTest {
    private final SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS);
    private final RegistryRoutes routes = new RegistryRoutes(registry);

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @ParameterizedTest(name = "{0} {1} {2}")
    @CsvSource(delimiter = '|', textBlock = """
            GET    | /                      | ''                                        | NOT_FOUND
            DELETE | /v1/checkpoints/1      | ''                                        | NOT_FOUND
            GET    | /v1/checkpoints/1      | ''                                        | NOT_FOUND
            GET    | /v1/wallets/x          | ''                                        | INVALID_REQUEST
            GET    | /v1/wallets/4294967303 | ''                                        | INVALID_REQUEST
            GET    | /v1/deposits?limit=0   | ''                                        | INVALID_REQUEST
            GET    | /v1/deposits?start=1   | ''                                        | INVALID_REQUEST
            POST   | /v1/claims             | ''                                        | INVALID_REQUEST
            POST   | /v1/claims             | null                                      | INVALID_REQUEST
            POST   | /v1/claims             | {"epoch":1}                               | INVALID_REQUEST
            POST   | /v1/checkpoints        | {"leaves":[]}                             | INVALID_REQUEST
            POST   | /v1/fundings           | {"requestId":1,"grants":[null]}           | INVALID_REQUEST
            POST   | /v1/fundings           | {"requestId":1,"grants":[{"accountId":1}]} | INVALID_REQUEST
            POST   | /v1/fundings           | {"requestId":1,"grants":[{"accountId":1,"walletAmount":1.5,"depositAmount":0}]} | INVALID_REQUEST
            POST   | /v1/deposits           | {"accountId":1,"requestId":1,"amount":1}  | INVALID_REQUEST
            POST   | /v1/deposits           | {"accountId":1,"requestId":1,"amount":1,"authenticator":"00"} | INVALID_REQUEST
            POST   | /v1/deposits           | {"accountId":1,"requestId":1,"amount":1,"authenticator":""} | INVALID_REQUEST
            """)
    void refusesMalformedRequest(String method, String uri, String body, RefusalCode expectedCode) {
        assertRefused(expectedCode, () -> sendRequest(method, uri, body));
    }

    @Test
    void fundsManyAccountsInOneRequest() {
        List<Grant> grants =
                IntStream.range(0, 100_000).mapToObj(id -> new Grant(id, 5, 10)).toList();
        assertThat(sendRequest("POST", "/v1/fundings", toJson(FundingRequest.createFaucetRequest(1, grants))))
                .isEqualTo("{\"lastDepositNumber\":100000}");
        assertThat(sendRequest("GET", "/v1/deposits?after=99999&limit=5", ""))
                .isEqualTo("[{\"number\":100000,\"accountId\":99999,\"amount\":10}]");
    }

    @Test
    void carriesSignedStatementsThroughJson() {
        sendRequest(
                "POST",
                "/v1/fundings",
                "{\"requestId\":1,\"grants\":[{\"accountId\":7,\"walletAmount\":0,\"depositAmount\":1000000}]}");
        sendRequest(
                "POST",
                "/v1/checkpoints",
                toJson(createSubmission(1, 1, new WithdrawalLeaf(3, 1), new WithdrawalLeaf(7, 9))));
        RegistryFixture.createApprovals(createAnnouncement(1, 2, 5), 1, 0, 1)
                .forEach(approval ->
                        sendRequest("POST", "/v1/approvals", RegistryJson.MAPPER.writeValueAsString(approval)));
        sendRequest("POST", "/v1/announcements", toJson(createAnnouncement(1, 2, 5)));
        sendRequest("POST", "/v1/aborts", toJson(createAbort(1, 1, 0, 1)));
        assertThat(sendRequest("POST", "/v1/claims", sendRequest("GET", "/v1/proofs/7", "")))
                .isEqualTo("{\"paidAmount\":9,\"wallet\":{\"accountId\":7,\"balance\":9,\"paidTotal\":9}}");
        assertThat(RegistryJson.MAPPER.readValue(sendRequest("GET", "/v1/clusters", ""), ClusterHistory.class))
                .isEqualTo(registry.getClusters());
        assertThat(RegistryJson.MAPPER.readValue(sendRequest("GET", "/v1/status", ""), RegistryStatus.class))
                .isEqualTo(registry.getStatus());
    }

    private String sendRequest(String method, String uri, String body) {
        return toJson(routes.handleRequest(
                method, URI.create(uri), new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8))));
    }

    private static String toJson(Object value) {
        return RegistryJson.MAPPER.writeValueAsString(value);
    }
}
