# A long pipeline of cancels of all stops is refused

State: fixed.

**Found by** a model tester, after the fix of [r6-web2-01](r6-web2-01-resent-cancel-all-executes-twice.md).

**How it showed.** Without a fault, the last of 120 pipelined `DELETE v1/algoOpenOrders` and a cancel of all orders behind them were -1008.

**Cause.** That fix added a command to each call, which the next call waits for. The waits time out after 900 ms without progress, and only a completed read counted as progress.

**Fix.** A submission counts too.

**Cost.** A call can wait for longer behind a pipeline that advances. Its receive window still applies.

**Test.** `CancelAllTest.answersALongPipeline`.
