// Unmodified CCXT against a real cluster, with every URL pointed at a loopback gateway. ccxt.test.js runs it.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import ccxt from "ccxt";
import { Bots, hasClassAndCode } from "./bots.js";
import { Deployment, waitUntil } from "./deployment.js";
import { Firm } from "./firm.js";

const SYMBOL = "BTC/USDT:USDT";
const deployment = new Deployment(process.env.LUCERNA_DIR);
const clients = [];
let maker, makerElsewhere, taker, takerElsewhere, makerAccount, oracle, firm, bots;

function createClient(account, gatewayIndex, clientClass = ccxt.pro.binanceusdm) {
  const host = `127.0.0.1:${deployment.listWebPorts()[gatewayIndex]}`;
  const client = new clientClass({
    apiKey: account.web_key,
    secret: account.secret,
    enableRateLimit: false,
  });
  client.urls.api = JSON.parse(JSON.stringify(client.urls.api).replace(/(https|wss):\/\/[^/"]+/g, `$1://${host}`));
  clients.push(client);
  return client;
}

const hasCode = (code) => (error) => error.message.includes(`"code":${code}`);
const listOpenPrices = async (client) => (await client.fetchOpenOrders(SYMBOL)).map((order) => order.price).sort();

/** Retries a refused or unknown order under one client order id, as a trading program would. */
async function placeWithRetries(client, side, amount, price, clientOrderId) {
  return waitUntil(`order ${clientOrderId} is acknowledged`, () =>
    client.createOrder(SYMBOL, "limit", side, amount, price, { clientOrderId }).catch((error) => {
      if (!(error instanceof ccxt.NetworkError) && !hasCode(-1008)(error)) throw error;
    }),
  );
}

/** A slow machine can take longer for a login than a call waits for it, and then refuses the call. */
const waitForLogin = (client) =>
  waitUntil("the key is logged in", () =>
    client.fapiPrivateV3GetAccount().catch((error) => (hasCode(-1008)(error) ? false : error)),
  );

async function connectClient(key, gatewayIndex) {
  const client = createClient(key, gatewayIndex);
  await waitForLogin(client);
  return client;
}

before(async () => {
  await deployment.run("cluster", "up");
  const steps = ["--tick=0.01", "--lot=0.001"];
  const parameters = ["index_timeout_ms=0", "max_basis_ppm=0", "max_index_move_ppm=1000000"];
  await deployment.run("admin", "set-market", "BTCUSDT", ...steps, ...parameters);
  oracle = await deployment.createAccount("read,oracle");
  await deployment.run("price", "BTCUSDT", 100, "--key", oracle.key);
  makerAccount = await deployment.createAccount("read,trade");
  const takerAccount = await deployment.createAccount("read,trade");
  for (const { account } of [makerAccount, takerAccount]) {
    await deployment.run("wallet", "--account", account, "--fund", 10_000);
    await deployment.run("deposit", "--account", account, "--amount", 10_000);
  }
  [maker, makerElsewhere, taker, takerElsewhere] = [
    createClient(makerAccount, 0),
    createClient(makerAccount, 1),
    createClient(takerAccount, 1),
    createClient(takerAccount, 0),
  ];
  await Promise.all(clients.map(waitForLogin));
  await takerElsewhere.loadMarkets();
  await waitUntil("the deposits are credited", async () => (await taker.fetchBalance()).USDT.total === 10_000);
});

after(() => Promise.all(clients.map((client) => client.close())));

test("loads markets, tickers and funding", async () => {
  const market = (await maker.loadMarkets())[SYMBOL];
  assert.deepEqual(
    [market.swap, market.active, market.precision.price, market.precision.amount],
    [true, true, 0.01, 0.001],
  );
  assert.equal((await maker.fetchFundingRate(SYMBOL)).markPrice, 100);
  assert.equal((await maker.fetchTicker(SYMBOL)).baseVolume, 0);
  assert.ok(Math.abs((await maker.fetchTime()) - Date.now()) < 60_000);
});

test("loads the markets with the class binance, as freqtrade's generated configuration does", async () => {
  const client = createClient(makerAccount, 0, ccxt.pro.binance);
  client.options.defaultType = "swap";
  assert.deepEqual(Object.keys(await client.loadMarkets()), [SYMBOL]);
  assert.equal((await client.fetchBalance()).USDT.total, 10_000);
});

test("places, amends, batches and cancels, and another gateway shows each step (P4)", async () => {
  const order = await maker.createOrder(SYMBOL, "limit", "buy", 1, 97, { postOnly: true });
  assert.deepEqual([order.status, order.postOnly, order.amount], ["open", true, 1]);
  assert.deepEqual(await listOpenPrices(makerElsewhere), [97]);
  assert.deepEqual((await makerElsewhere.fetchOrderBook(SYMBOL)).bids, [[97, 1]]);

  assert.equal((await maker.editOrder(order.id, SYMBOL, "limit", "buy", 2, 96.5)).price, 96.5);
  assert.equal((await makerElsewhere.fetchOrder(order.id, SYMBOL)).amount, 2);

  const batch = await maker.createOrders(
    [95, 94].map((price) => ({ symbol: SYMBOL, type: "limit", side: "buy", amount: 1, price })),
  );
  assert.deepEqual(await listOpenPrices(makerElsewhere), [94, 95, 96.5]);
  assert.deepEqual(
    (
      await maker.cancelOrders(
        batch.map(({ id }) => id),
        SYMBOL,
      )
    ).map(({ status }) => status),
    ["canceled", "canceled"],
  );
  assert.equal((await maker.cancelOrder(order.id, SYMBOL)).status, "canceled");
  assert.deepEqual(await listOpenPrices(makerElsewhere), []);
  await assert.rejects(maker.cancelOrder(order.id, SYMBOL), ccxt.OrderNotFound);
});

test("executes an order once that is retried at either gateway, and shows its fill at once", async () => {
  await maker.createOrder(SYMBOL, "limit", "sell", 20, 100);
  const first = await taker.createOrder(SYMBOL, "market", "buy", 5, undefined, { clientOrderId: "once" });
  const [fill, ...otherFills] = await makerElsewhere.fetchMyTrades(SYMBOL);
  for (const client of [taker, takerElsewhere]) {
    const retry = await client.createOrder(SYMBOL, "market", "buy", 5, undefined, { clientOrderId: "once" });
    assert.deepEqual([first.status, first.average, retry.id, retry.filled], ["closed", 100, first.id, 5]);
  }
  assert.deepEqual(
    [fill.amount, fill.side, fill.takerOrMaker, fill.fee.cost, otherFills],
    [5, "sell", "maker", 0.05, []],
  );
  const [position] = await taker.fetchPositions([SYMBOL]);
  assert.deepEqual([position.side, position.contracts, position.entryPrice], ["long", 5, 100]);
  assert.equal((await taker.fetchBalance()).USDT.total, 9_999.75);
  assert.equal((await taker.fetchTicker(SYMBOL)).baseVolume, 5);
  await assert.rejects(
    taker.createOrder(SYMBOL, "market", "buy", 6, undefined, { clientOrderId: "once" }),
    hasClassAndCode(ccxt.InvalidOrder, -4116),
  );
  await maker.cancelAllOrders(SYMBOL);
  assert.deepEqual(await listOpenPrices(maker), []);
});

test("reads and watches candles, prices and the exchange's terms", async () => {
  await deployment.run("price", "BTCUSDT", 100, "--key", oracle.key);
  assert.equal((await maker.fetchStatus()).status, "ok");
  assert.deepEqual(Object.keys(await maker.fetchCurrencies()), ["USDT"]);
  assert.equal((await maker.fetchFundingIntervals())[SYMBOL].interval, "1h");
  for (const [method, close] of Object.entries({ OHLCV: 100, MarkOHLCV: 100, IndexOHLCV: 100, PremiumIndexOHLCV: 0 })) {
    assert.equal((await maker[`fetch${method}`](SYMBOL)).at(-1)[4], close, method);
  }
  assert.equal((await maker.fetchOpenInterestHistory(SYMBOL))[0].openInterestAmount, 0);
  assert.equal((await maker.watchOHLCV(SYMBOL)).at(-1)[4], 100);
  assert.equal((await maker.watchOHLCVForSymbols([[SYMBOL, "1h"]]))[SYMBOL]["1h"].at(-1)[4], 100);
  assert.equal((await maker.watchMarkPrices())[SYMBOL].markPrice, 100);
  assert.equal((await maker.watchTickers())[SYMBOL].last, 100);
});

test("amends a batch, in which each item has its own outcome", async () => {
  const { id } = await maker.createOrder(SYMBOL, "limit", "buy", 1, 90);
  const terms = { symbol: SYMBOL, type: "limit", side: "buy", amount: 1 };
  const replies = await maker.editOrders([
    { ...terms, id, price: 91 },
    { ...terms, id: "999999", price: 92 },
    { ...terms, id, price: 93 },
  ]);
  assert.deepEqual(replies.map(({ info }) => Number(info.price ?? info.code)).sort(), [-2013, 91, 93]);
  assert.equal((await makerElsewhere.fetchOpenOrder(id, SYMBOL)).price, 93);
  await maker.cancelOrder(id, SYMBOL);
  await assert.rejects(makerElsewhere.fetchOpenOrder(id, SYMBOL), ccxt.OrderNotFound);
});

test("enters orders over WebSocket", async () => {
  const order = await maker.createOrderWs(SYMBOL, "limit", "buy", 1, 96);
  assert.equal((await maker.editOrderWs(order.id, SYMBOL, "limit", "buy", 1, 95)).price, 95);
  assert.equal((await maker.cancelOrderWs(order.id, SYMBOL)).status, "canceled");
});

test("takes CCXT's own order parameters over WebSocket, and lists all best prices", async () => {
  const options = { clientOrderId: "unified", postOnly: true, marginMode: "cross" };
  const order = await maker.createOrderWs(SYMBOL, "limit", "buy", 1, 96, options);
  assert.deepEqual([order.clientOrderId, order.postOnly], ["unified", true]);
  const stop = await maker.createOrderWs(SYMBOL, "market", "sell", 1, undefined, { stopLossPrice: 90 });
  assert.equal(stop.triggerPrice, 90);
  assert.equal((await maker.fetchBidsAsks())[SYMBOL].bid, 96);
  await maker.cancelAllOrders(SYMBOL);
});

test("runs the start-up calls of a bot, and places and cancels a stop", async () => {
  await assert.rejects(taker.setLeverage(125, SYMBOL), hasCode(-4028));
  await taker.setLeverage((await taker.fetchLeverage(SYMBOL)).longLeverage, SYMBOL);
  await taker.setMarginMode("cross", SYMBOL);
  assert.equal((await taker.fetchPositionMode(SYMBOL)).hedged, false);
  assert.equal((await taker.fetchTradingFee(SYMBOL)).taker, 0.0005);
  const stop = await taker.createOrder(SYMBOL, "market", "sell", 1, undefined, { stopLossPrice: 90 });
  const [listed] = await takerElsewhere.fetchOpenOrders(SYMBOL, undefined, undefined, { trigger: true });
  assert.deepEqual([listed.id, listed.status, listed.triggerPrice], [stop.id, "open", 90]);
  await taker.cancelOrder(stop.id, SYMBOL, { trigger: true });
  assert.deepEqual(await listOpenPrices(taker), []);
});

test("cancels by the dead-man switch", async () => {
  await maker.createOrder(SYMBOL, "limit", "buy", 1, 96);
  await maker.fapiPrivatePostCountdownCancelAll({ symbol: "BTCUSDT", countdownTime: 200 });
  await waitUntil("the order is cancelled", async () => (await listOpenPrices(maker)).length === 0, 60_000);
});

test("spares stops in a mass cancel and a dead-man switch on request", async () => {
  const stop = await maker.createOrder(SYMBOL, "market", "sell", 1, undefined, { stopLossPrice: 90 });
  const listOpenIds = async () => (await maker.fetchOpenOrders(SYMBOL)).map((order) => order.id);
  const first = await maker.createOrder(SYMBOL, "limit", "buy", 1, 96);
  await maker.cancelAllOrders(SYMBOL, { spareStops: true });
  assert.ok(!(await listOpenIds()).includes(first.id));
  const second = await maker.createOrder(SYMBOL, "limit", "buy", 1, 96);
  await maker.fapiPrivatePostCountdownCancelAll({ symbol: "BTCUSDT", countdownTime: 200, spareStops: true });
  await waitUntil("the order is cancelled", async () => !(await listOpenIds()).includes(second.id), 60_000);
  const [listed] = await maker.fetchOpenOrders(SYMBOL, undefined, undefined, { trigger: true });
  assert.equal(listed.id, stop.id);
  await maker.cancelAllOrders(SYMBOL);
});

test("names each mistake and changes nothing", async () => {
  const order = { symbol: "BTCUSDT", side: "BUY", type: "LIMIT", quantity: "1", price: "99" };
  await assert.rejects(
    createClient({ ...makerAccount, secret: "wrong" }, 0).fapiPrivatePostOrder(order),
    hasCode(-1022),
  );
  await assert.rejects(
    createClient({ ...makerAccount, web_key: makerAccount.key + "-00" }, 0).fapiPrivatePostListenKey(),
    hasCode(-2015),
  );
  await assert.rejects(maker.fapiPrivatePostOrder({ ...order, timestamp: Date.now() - 60_000 }), hasCode(-1021));
  await assert.rejects(maker.fapiPrivatePostOrder({ ...order, price: "99.001" }), /not a multiple of 0.01/);
  await assert.rejects(maker.fapiPrivatePostOrder({ ...order, price: "1e999999999" }), hasCode(-1130));
  await assert.rejects(maker.fapiPrivatePostOrder({ ...order, stopPrice: "98" }), hasCode(-1104));
  await assert.rejects(maker.fapiPrivatePostOrder({ ...order, symbol: "NONE" }), hasCode(-1121));
  await assert.rejects(
    taker.fapiPrivatePostOrder({ ...order, quantity: "1000", price: "105" }),
    hasClassAndCode(ccxt.InsufficientFunds, -2019),
  );
  const tradeOnly = await deployment.run("admin", "issue-key", makerAccount.account, "--scopes", "trade");
  const [, web_key, secret] = tradeOnly.match(/web_key=(\S+) secret=(\S+)/);
  const tradeOnlyClient = createClient({ web_key, secret }, 0);
  await waitForLogin(tradeOnlyClient);
  await assert.rejects(tradeOnlyClient.fapiPrivateGetUserTrades({ symbol: "BTCUSDT" }), hasCode(-2015));
  assert.deepEqual(await listOpenPrices(maker), []);
});

test("reports no success and no missing order for cancels without a majority", async () => {
  const { id } = await maker.createOrder(SYMBOL, "limit", "buy", 1, 91);
  const { id: otherId } = await maker.createOrder(SYMBOL, "limit", "buy", 1, 92);
  const { servers } = JSON.parse(await deployment.run("cluster", "status", "--json"));
  const operators = Object.keys(servers).filter((name) => name.startsWith("operator"));
  const signalOperators = (signal) => operators.forEach((name) => process.kill(servers[name].pid, signal));
  signalOperators("SIGSTOP");
  try {
    // The outcome is unknown until the gateway has noticed the outage.
    await waitUntil("the batch is refused", () =>
      maker.cancelOrders([id, otherId], SYMBOL).then(
        (orders) => assert.fail(`cancelOrders returned orders=${JSON.stringify(orders)}`),
        (error) =>
          hasClassAndCode(ccxt.OperationFailed, -1008)(error) || assert.ok(error instanceof ccxt.RequestTimeout, error),
      ),
    );
  } finally {
    signalOperators("SIGCONT");
  }
  await Promise.all(clients.map(waitForLogin));
  await maker.cancelAllOrders(SYMBOL);
});

test("an owner funds two sub-accounts, blocks one, and pays the rates of its fee tier", async () => {
  firm = await Firm.createFirm(deployment, connectClient);
  await firm.checkFeeTierChange();
  const riskClient = await connectClient(await firm.changeLimitWithoutReadScope(), 0);
  await assert.rejects(riskClient.sapiGetSubAccountList(), /-2015/);
  await firm.blockRunningBot();
  await firm.checkState();
});

test("the calls of freqtrade and Hummingbot open, protect and close a position", async () => {
  bots = new Bots(deployment, oracle, connectClient);
  await bots.listMarket();
  await bots.runFreqtrade();
  await bots.checkErrorClasses();
  await bots.runHummingbot();
  await bots.openIsolatedPosition();
});

test("watchPositions returns the size after an order with several fills", () => bots.checkWatchedPosition());

test("one exit closes a position, and the others end with it", async () => {
  await bots.runBracket();
  await bots.placeTrailingStop();
});

test("keeps watching the book, trades and orders through a leader kill and an upgrade", async () => {
  const failures = [];
  const [closedOrderIds, tradeIds] = [new Set(), new Set()];
  let book;
  let isWatching = true;
  const watchForever = async (watch) => {
    while (isWatching) await watch().catch((error) => sleep(100, isWatching && failures.push(error)));
  };
  watchForever(async () => (book = await maker.watchOrderBook(SYMBOL)));
  watchForever(async () => (await maker.watchTrades(SYMBOL)).forEach(({ id }) => tradeIds.add(id)));
  watchForever(async () =>
    (await maker.watchOrders(SYMBOL)).forEach(({ id, status }) => status === "closed" && closedOrderIds.add(id)),
  );

  const askIds = [];
  const tradeOnce = async () => {
    const clientOrderId = `trade-${askIds.length}`;
    askIds.push((await placeWithRetries(maker, "sell", 0.001, 100, clientOrderId)).id);
    await placeWithRetries(taker, "buy", 0.001, 100, clientOrderId);
    await sleep(50);
  };
  const tradeUntilWatched = () =>
    waitUntil("both streams show a new trade", async () => {
      const tradeCount = tradeIds.size;
      await tradeOnce();
      return closedOrderIds.has(askIds.at(-1)) && tradeIds.size > tradeCount;
    });
  const tradeDuring = async (operation) => {
    let isDone = false;
    const finished = operation().finally(() => (isDone = true));
    finished.catch(() => {});
    while (!isDone) await tradeOnce();
    await finished;
    await tradeUntilWatched();
  };
  try {
    await tradeUntilWatched();
    const firstWatchedIndex = askIds.length;
    await tradeDuring(async () => {
      const status = JSON.parse(await deployment.run("cluster", "status", "--json"));
      process.kill(status.servers[status.leader].pid, "SIGKILL");
      await waitUntil("the leader is restarted", () => deployment.run("cluster", "up").catch(() => false));
    });
    assert.deepEqual([failures, askIds.slice(firstWatchedIndex).filter((id) => !closedOrderIds.has(id))], [[], []]);

    // An upgrade ends by restarting each gateway, which closes its web connections; CCXT opens them again.
    await tradeDuring(() => deployment.run("upgrade", "run"));
    assert.match(JSON.parse(await deployment.run("cluster", "status", "--json")).leader, /^operator-2-/);
    await maker.createOrder(SYMBOL, "limit", "buy", 3, 98);
    await waitUntil("the book shows the bid", () => `${book.bids}|${book.asks}` === "98,3|", 60_000);
    assert.deepEqual(
      failures.filter((error) => !(error instanceof ccxt.NetworkError) || error instanceof ccxt.ChecksumError),
      [],
    );
    assert.equal(
      (await maker.fetchMyTrades(SYMBOL, Date.now() - 3_600_000, 1))[0].amount,
      5,
      "the first fill outlasts the restarts",
    );
    assert.equal((await taker.fetchPositions([SYMBOL]))[0].contracts, (5_000 + askIds.length) / 1_000);
  } finally {
    isWatching = false;
  }
});

test("the owner's transfers, block and fee tier outlast the leader kill and the upgrade", () => firm.checkState());

test("a trailing stop keeps its extreme through them", () => bots.checkTrailingStop());

test("an isolated position outlasts them too, and a gap then costs only its margin", () => bots.checkGap());

test("a liquidation penalty is a commission in both the trades and the income", () => bots.checkLiquidationPenalty());

test("watches both sides of a deleveraging among the accounts' trades", async () => {
  const account = await deployment.createAccount("read,trade");
  await deployment.run("wallet", "--account", account.account, "--fund", 20);
  await deployment.run("deposit", "--account", account.account, "--amount", 20);
  const [loser, winner] = [createClient(account, 0), createClient(makerAccount, 1)];
  await Promise.all([loser, winner].map(waitForLogin));
  await waitUntil("the deposit is credited", async () => (await loser.fetchBalance()).USDT.total === 20);
  await winner.cancelAllOrders(SYMBOL);
  const [loserTrades, winnerTrades] = [loser, winner].map((client) => {
    const trades = [];
    const watchNext = () => client.watchMyTrades(SYMBOL).then((next) => trades.push(...next) && watchNext());
    watchNext().catch(() => {});
    return trades;
  });
  let lotCount = 0;
  const trade = async (amount) => {
    await placeWithRetries(winner, "sell", amount, 100, `forced-${lotCount}`);
    await placeWithRetries(loser, "buy", amount, 100, `forced-${lotCount}`);
    lotCount += amount * 1_000;
  };
  await waitUntil("both streams run", () => trade(0.001).then(() => loserTrades.length && winnerTrades.length));
  await trade(1);
  await deployment.run("price", "BTCUSDT", 50, "--key", oracle.key);

  const countLots = (trades, side) =>
    trades.reduce((sum, next) => sum + (next.side === side ? Math.round(next.amount * 1_000) : 0), 0);
  await waitUntil(
    "both streams show the deleveraging",
    () => countLots(loserTrades, "sell") === lotCount && countLots(winnerTrades, "buy") === lotCount,
  );
});
