# review-06: a long pipeline is closed, and its orders execute without a response

State: fixed.

Found by a model's code review.

**How it showed.** 200 pipelined orders got no response, and 128 of them were open.

**Cause.** Netty's codec fails at 128 unanswered requests. Our own limits of 256 requests, and of 4,096 WebSocket calls, also closed the
connection without the pending responses.

**Fix.** At its limit a connection is not read until a call is answered (`PendingCalls`). `InputGate` suppresses the reads that
Netty's decoders request while `autoRead` is off. They had also defeated the pause after an anonymous call over the limit.

**Cost.** A request that waits in the socket for longer than its `recvWindow` is error -1021.

**Tests.** `HttpPipelineTest.answersEveryOrderOfALongPipeline` and `answersEveryCallOfALongWebSocketBurst`.
