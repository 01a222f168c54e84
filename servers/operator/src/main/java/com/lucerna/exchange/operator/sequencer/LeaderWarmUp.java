package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.replication.link.Watermark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;

/** Compiles the code that only a leader runs for each request. A new leader would interpret it for its whole backlog. */
public final class LeaderWarmUp {
    /** Enough calls for C1, and too few for C2, which must compile from the profile of real inputs. */
    private static final int LIST_COUNT = 500;

    private static final int REQUESTS_PER_LIST = 3;

    /** The JVM drops a queued compilation if its method is idle for 50 ms, and the queue is long during the start. */
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private LeaderWarmUp() {}

    /** Blocks for about 10 s. */
    public static void processSyntheticRequests() {
        var inputs = new MessageListWriter();
        inputs.end(inputs.begin(new SourceInputEncoder()).shardId(0));
        var outputs = new OutputBuffer(0);
        for (int count = 0; count < REQUESTS_PER_LIST; count++) {
            outputs.appendRecord(OutputRecord.ROUTE_GATEWAY, /* key= */ 0, /* messageLength= */ 0);
            inputs.end(inputs.begin(new RequestsInputEncoder()).putCommands(new byte[0], 0, 0));
        }
        var records = new UnsafeBuffer(outputs.getArray(), 0, outputs.getLength());
        var validator = new InputValidator();
        var queue = new InputQueue(/* maxBatchBytes= */ Integer.MAX_VALUE);
        var router = new OutputRouter(
                new ShardTable(List.of(0), /* leaseDurationMs= */ 0), new Watermark(/* generation= */ 0), () -> 0);
        for (int count = 0; count < LIST_COUNT; count++) {
            validator.checkInputs(/* shardId= */ 0, inputs.getBuffer(), 0, inputs.getLength());
            queue.addInputs(inputs.getBuffer(), 0, inputs.getLength());
            queue.clear();
            router.routeOutputs(records, /* entryPosition= */ 0, /* entryTimeMs= */ 0);
            LockSupport.parkNanos(INTERVAL_NS);
        }
    }
}
