# review-05: a pipelined order gets the response to another request

State: fixed.

Found by a model's code review.

**How it showed.** An order that was followed by a request of over 64 KiB was answered 413, and executed. The other request got
its 200.

**Cause.** `HttpObjectAggregator` writes 100, 413 and 417 at once, past the queue of responses. The 101 of a WebSocket upgrade
overtook it in the same way, and requests after one with `Connection: close`, or after a malformed one, executed without a response.

**Fix.** `RequestAggregator` passes an oversized request to `RestHandler`, which answers it in turn. It ignores unknown
expectations, and sends 100 only when no response is due. An upgrade waits for the earlier responses. Nothing executes after a
request that ends the connection.

**Cost.** An unknown `Expect` header is ignored, where it was 417. A 413 now has a JSON body.

**Test.** `HttpPipelineTest`.
