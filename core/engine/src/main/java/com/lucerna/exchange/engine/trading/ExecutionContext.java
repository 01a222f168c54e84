package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.IsolatedMargin;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.order.EntryChecks;
import com.lucerna.exchange.engine.trading.order.Matcher;
import com.lucerna.exchange.engine.trading.order.OrderCommands;
import com.lucerna.exchange.engine.trading.order.OrderRemover;
import com.lucerna.exchange.engine.trading.order.QuoteCommands;
import com.lucerna.exchange.engine.trading.order.StepBudget;
import com.lucerna.exchange.engine.trading.order.Trimmer;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.OutputBudget;

/**
 * The order logic with the scratch objects, output buffer, step budget and counters of one thread. It holds no replicated
 * state between batches.
 */
final class ExecutionContext {
    final ExecutionCounters counters;
    final InputBuffer input;
    final InputPrefetcher prefetcher;
    final OutputBudget outputBudget;
    final EventWriter events;
    final CommandResult result;
    final MarginCalculator margin;
    final GainHold hold;
    final StepBudget stepBudget;
    final Ledger ledger;
    final IsolatedMargin isolatedMargin;
    final OrderRemover remover;
    final Trimmer trimmer;
    final Matcher matcher;
    final EntryChecks entryChecks;
    final OrderCommands orders;
    final QuoteCommands quotes;

    ExecutionContext(ExchangeState state) {
        counters = new ExecutionCounters(state);
        input = new InputBuffer(state);
        prefetcher = new InputPrefetcher(state, input);
        outputBudget = new OutputBudget(state);
        events = new EventWriter(state, counters, outputBudget);
        result = new CommandResult(state);
        margin = new MarginCalculator(state);
        hold = new GainHold(state);
        stepBudget = new StepBudget(state);
        ledger = new Ledger(state, margin, hold, events, counters);
        isolatedMargin = new IsolatedMargin(state, margin, hold, ledger, outputBudget);
        remover = new OrderRemover(state, events);
        trimmer = new Trimmer(state, remover, result, outputBudget);
        matcher = new Matcher(state, margin, ledger, remover, trimmer, events, result, stepBudget);
        entryChecks = new EntryChecks(state, margin, result, stepBudget, isolatedMargin);
        orders = new OrderCommands(state, input, entryChecks, matcher, remover, events, result, counters);
        quotes = new QuoteCommands(state, margin, orders, matcher, remover, events, result, stepBudget, counters);
    }
}
