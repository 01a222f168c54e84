// Binance's own SDK against a real cluster. web-clients.test.js runs it. Each scenario builds on the one before.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { buildBook, collectEvents, createClient } from "./binance-client.js";
import { Deployment, waitUntil } from "./deployment.js";

const symbol = "BTCUSDT";
const EVENT_TIMEOUT_MS = 60_000;
const deployment = new Deployment(process.env.LUCERNA_DIR);
let maker, makerElsewhere, taker, takerElsewhere, makerAccount, takerAccount, oracle, streams, userEvents;

const setPrice = (price) => deployment.run("price", symbol, price, "--key", oracle.key);
const pickFields = (object, names) => names.split(" ").map((name) => object[name]);
const placeLimit = (client, side, quantity, price, options) =>
  client.callRest("newOrder", { symbol, type: "LIMIT", timeInForce: "GTC", side, quantity, price, ...options });
const placeMarket = (client, side, quantity, options) =>
  client.callRest("newOrder", { symbol, type: "MARKET", side, quantity, ...options });
const readPosition = async (client) =>
  Number((await client.callRest("positionInformationV2", { symbol }))[0].positionAmt);
const waitForEvent = (events, isExpected) =>
  waitUntil(`an event matches ${isExpected}`, () => events.find(isExpected), EVENT_TIMEOUT_MS);
const waitForService = (client) =>
  waitUntil("the key is served", () => client.callRest("accountInformationV3").catch(() => false));

function createSignedOrder(client, account, parameters) {
  const query = new URLSearchParams({ symbol, ...parameters, timestamp: Date.now() }).toString();
  const signature = createHmac("sha256", account.secret).update(query).digest("hex");
  return new Request(`https://${client.host}/fapi/v1/order?${query}&signature=${signature}`, {
    method: "POST",
    headers: { "X-MBX-APIKEY": account.web_key },
  });
}

function openSocket(path) {
  const socket = new WebSocket(`wss://${maker.host}${path}`);
  const messages = [];
  socket.on("message", (text) => messages.push(JSON.parse(text)));
  return {
    socket,
    messages,
    opened: once(socket, "open"),
    closeReason: once(socket, "close").then(([, reason]) => String(reason)),
  };
}

async function createFundedAccount() {
  const created = await deployment.createAccount("read,trade");
  await deployment.run("wallet", "--account", created.account, "--fund", 10_000);
  await deployment.run("deposit", "--account", created.account, "--amount", 10_000);
  return created;
}

before(async () => {
  await deployment.run("cluster", "up");
  const steps = ["--tick=0.01", "--lot=0.001"];
  await deployment.run("admin", "set-market", symbol, ...steps, "index_timeout_ms=0", "max_basis_ppm=0");
  oracle = await deployment.createAccount("read,oracle");
  await setPrice(100);
  makerAccount = await createFundedAccount();
  takerAccount = await createFundedAccount();
  const ports = deployment.listWebPorts();
  [maker, makerElsewhere] = ports.map((port) => createClient(makerAccount, port));
  [taker, takerElsewhere] = ports.map((port) => createClient(takerAccount, port));
  await Promise.all([maker, taker, takerElsewhere].map(waitForService));
  await waitUntil(
    "the deposits are credited",
    async () => Number((await taker.callRest("futuresAccountBalanceV3"))[0].balance) === 10_000,
  );
  streams = await maker.sdk.websocketStreams.connect();
  const { listenKey } = await maker.callRest("startUserDataStream");
  const subscribed = new Promise((resolve) => streams.on("message", resolve));
  userEvents = collectEvents(streams.userData(listenKey));
  await subscribed;
});

test("answers the calls of a starting bot, and refuses the modes that do not exist", async () => {
  const info = await maker.callRest("exchangeInformation");
  assert.equal(info.rateLimits.find(({ rateLimitType }) => rateLimitType === "ORDERS").limit, 1_000);
  assert.equal(Number(info.symbols[0].filters.find(({ filterType }) => filterType === "MIN_NOTIONAL").notional), 1e-5);
  const [bracket] = (await maker.callRest("notionalAndLeverageBrackets", { symbol })).brackets;
  assert.equal(
    (await maker.callRest("changeInitialLeverage", { symbol, leverage: bracket.initialLeverage })).leverage,
    bracket.initialLeverage,
  );
  assert.equal((await maker.callRest("changeMarginType", { symbol, marginType: "CROSSED" })).code, 200);
  assert.equal((await maker.callRest("changePositionMode", { dualSidePosition: "false" })).code, 200);
  assert.equal((await maker.callRest("getCurrentPositionMode")).dualSidePosition, false);
  assert.equal((await maker.callRest("getCurrentMultiAssetsMode")).multiAssetsMargin, false);
  assert.equal((await maker.callRest("userCommissionRate", { symbol })).takerCommissionRate, "0.000500");
  const account = await maker.callRest("accountInformationV2");
  assert.deepEqual([Number(account.availableBalance), account.positions[0].positionAmt], [10_000, "0.000"]);

  await assert.rejects(maker.callRest("changeInitialLeverage", { symbol, leverage: 0 }), { code: -4028 });
  await assert.rejects(maker.callRest("changeInitialLeverage", { symbol, leverage: 1_001 }), { code: -4028 });
  await assert.rejects(maker.callRest("changeMarginType", { symbol, marginType: "PORTFOLIO" }), { code: -1130 });
  await assert.rejects(maker.callRest("changePositionMode", { dualSidePosition: "true" }), { code: -1130 });
  await assert.rejects(maker.callRest("changeMultiAssetsMode", { multiAssetsMargin: "true" }), { code: -1130 });
  await assert.rejects(placeMarket(maker, "BUY", 1, { price: 99 }), { code: -1104 });
});

test("keeps the book and every order's state from the streams", async () => {
  const bid = await placeLimit(maker, "BUY", 1, 99);
  // The book does not change before the subscription, so the first event is the first change after the snapshot.
  const snapshot = await maker.callRest("orderBook", { symbol });
  const depthEvents = collectEvents(streams.diffBookDepthStreams({ symbol, updateSpeed: "100ms" }));
  const topEvents = collectEvents(streams.partialBookDepthStreams({ symbol, levels: "5" }));
  const trades = collectEvents(streams.aggregateTradeStreams({ symbol }));
  const tickers = collectEvents(streams.individualSymbolTickerStreams({ symbol }));
  const marks = collectEvents(streams.markPriceStream({ symbol, updateSpeed: "1s" }));
  await waitUntil("a constant mark is repeated", () => marks.length >= 2, EVENT_TIMEOUT_MS);
  assert.equal(marks[1].p, "100.00");

  const asks = [];
  for (const price of [100, 100.5, 101]) asks.push(await placeLimit(maker, "SELL", 1, price));
  const taken = await placeMarket(taker, "BUY", 1.25);
  assert.deepEqual(pickFields(taken, "status avgPrice executedQty"), ["FILLED", "100.1", "1.250"]);
  await maker.callRest("modifyOrder", { symbol, orderId: asks[1].orderId, side: "SELL", quantity: 2, price: 100.7 });
  await placeMarket(taker, "BUY", 0.25);
  const cancelled = await maker.callRest("cancelOrder", { symbol, orderId: asks[2].orderId });
  await waitForEvent(userEvents, ({ o }) => o?.i === cancelled.orderId && o.X === "CANCELED");

  await waitForService(makerElsewhere);
  const states = [];
  for (const placed of [bid, ...asks]) {
    const order = await makerElsewhere.callRest("queryOrder", { symbol, orderId: placed.orderId });
    const event = userEvents.findLast(({ o }) => o?.i === placed.orderId).o;
    assert.deepEqual(
      pickFields(event, "X p q z ap T"),
      pickFields(order, "status price origQty executedQty avgPrice updateTime"),
    );
    assert.equal(order.time, placed.updateTime);
    states.push(`${order.status} ${order.avgPrice}`);
  }
  assert.deepEqual(states, ["NEW 0", "FILLED 100", "PARTIALLY_FILLED 100.6", "CANCELED 0"]);
  assert.ok(Math.abs(bid.updateTime - Date.now()) < 600_000 && bid.updateTime < cancelled.updateTime);

  const expectedBook = { bids: [["99.00", "1.000"]], asks: [["100.70", "1.500"]] };
  const { lastUpdateId } = await makerElsewhere.callRest("orderBook", { symbol });
  const top = await waitForEvent(topEvents, ({ u }) => u === lastUpdateId);
  assert.deepEqual({ bids: top.b, asks: top.a }, expectedBook);
  assert.deepEqual(buildBook(snapshot, depthEvents), { lastUpdateId, ...expectedBook });
  await waitForEvent(tickers, ({ v, c }) => v === "1.500" && c === "100.70");
  await waitForEvent(trades, ({ p }) => p === "100.70");
  assert.deepEqual(
    trades.map(({ q, p }) => `${q}@${p}`),
    ["1.000@100.00", "0.250@100.50", "0.250@100.70"],
  );

  const cut = await maker.callRest("modifyOrder", {
    symbol,
    orderId: asks[1].orderId,
    side: "SELL",
    quantity: 0.1,
    price: 102,
  });
  assert.deepEqual(pickFields(cut, "status price origQty executedQty"), ["CANCELED", "100.70", "2.000", "0.500"]);
});

test("takes several streams in a URL, and reports those that do not exist", async () => {
  const raw = openSocket("/ws/btcusdt@markPrice/btcusdt@miniTicker");
  const combined = openSocket("/stream?streams=btcusdt@markPrice/btcusdt@ticker");
  await waitForEvent(raw.messages, ({ e }) => e === "markPriceUpdate");
  await waitForEvent(raw.messages, ({ e }) => e === "24hrMiniTicker");
  await waitForEvent(combined.messages, ({ stream, data }) => stream === "btcusdt@ticker" && data.n === 3);
  combined.socket.send(JSON.stringify({ id: 1, method: "SUBSCRIBE", params: ["btcusdt@depth@7ms"] }));
  assert.equal((await waitForEvent(combined.messages, ({ id }) => id === 1)).error.code, -1130);
  combined.socket.send(JSON.stringify({ id: 2, method: "UNSUBSCRIBE", params: ["btcusdt@ticker"] }));
  combined.socket.send(JSON.stringify({ id: 3, method: "LIST_SUBSCRIPTIONS" }));
  assert.deepEqual((await waitForEvent(combined.messages, ({ id }) => id === 3)).result, ["btcusdt@markPrice"]);
  assert.match(await openSocket("/ws-fapi/v1?streams=btcusdt@depth").closeReason, /not served/);
  assert.match(await openSocket("/ws/mistyped").closeReason, /mistyped is not supported/);
  assert.match(await openSocket("/stream?streams=none@depth").closeReason, /Invalid symbol/);
});

test("gives one key 16 user data streams", async () => {
  const { listenKey } = await taker.callRest("startUserDataStream");
  const connections = Array.from({ length: 20 }, () => openSocket("/ws"));
  const statuses = [];
  for (const { socket, messages, opened } of connections) {
    await opened;
    socket.send(JSON.stringify({ id: 1, method: "SUBSCRIBE", params: [listenKey] }));
    await once(socket, "message");
    statuses.push(messages[0].status);
  }
  assert.deepEqual(statuses, [...Array(16).fill(200), ...Array(4).fill(429)]);
  connections.forEach(({ socket }) => socket.close());
});

test("ends a deleted listen key at every gateway", async () => {
  const { listenKey } = await taker.callRest("startUserDataStream");
  const stream = openSocket(`/ws/${listenKey}`);
  await stream.opened;
  await takerElsewhere.callRest("keepaliveUserDataStream");
  await takerElsewhere.callRest("closeUserDataStream");
  assert.match(await stream.closeReason, /deleted/);
  assert.deepEqual(pickFields(stream.messages.at(-1), "e listenKey"), ["listenKeyExpired", listenKey]);
  await assert.rejects(taker.callRest("keepaliveUserDataStream"), { code: -1125 });
  assert.notEqual((await taker.callRest("startUserDataStream")).listenKey, listenKey);
  assert.match(await openSocket(`/ws/${listenKey}`).closeReason, /does not exist/);
});

test("applies a lowered rate limit at every gateway without a login", async () => {
  const account = await deployment.createAccount("read,trade");
  const clients = deployment.listWebPorts().map((port) => createClient(account, port));
  await Promise.all(clients.map(waitForService));
  await deployment.run("admin", "set-limits", account.account, "--max-open-orders=10", "--requests-per-second=1");
  for (const client of clients) {
    // A read is linearizable, so the gateway has the change by its reply.
    await waitForService(client);
    const outcomes = await Promise.allSettled(Array.from({ length: 20 }, () => placeLimit(client, "BUY", 1, 96)));
    assert.ok(outcomes.some(({ reason }) => reason?.code === -1003));
  }
});

test("places a batch of 100 orders whose client order ids are null", async () => {
  const order = { symbol, side: "BUY", type: "LIMIT", timeInForce: "IOC", quantity: "0.001", price: "96" };
  const batchOrders = Array(100).fill({ ...order, newClientOrderId: null });
  const replies = await taker.callRest("placeMultipleOrders", { batchOrders });
  assert.equal(new Set(replies.map(({ orderId }) => orderId)).size, 100);
});

test("signs a client order id with any punctuation, over REST and WebSocket", async () => {
  const [restId, socketId] = ["r", "w"].map((prefix) => `${prefix}+&=%7E~*'(!)/:`);
  const terms = { symbol, side: "BUY", type: "LIMIT", timeInForce: "GTC", quantity: 0.1, price: 96 };
  const connection = await maker.sdk.websocketAPI.connect();
  try {
    assert.equal((await maker.callRest("newOrder", { ...terms, newClientOrderId: restId })).clientOrderId, restId);
    assert.equal((await connection.newOrder({ ...terms, newClientOrderId: socketId })).data.clientOrderId, socketId);
  } finally {
    await connection.disconnect();
  }
  for (const origClientOrderId of [restId, socketId]) {
    assert.equal((await maker.callRest("cancelOrder", { symbol, origClientOrderId })).status, "CANCELED");
  }
});

test("tells a retry from another order under the same client order id (P2)", async () => {
  const reduce = (quantity, newClientOrderId) =>
    placeMarket(taker, "SELL", quantity, { reduceOnly: "true", newClientOrderId });
  assert.equal((await reduce(0.1, "reduce")).status, "FILLED");
  await assert.rejects(reduce(0.4, "reduce"), { code: -4116 });
  const cut = await reduce(5, "cut");
  assert.deepEqual(pickFields(cut, "status origQty executedQty"), ["EXPIRED", "1.400", "0.900"]);
  assert.deepEqual(await reduce(5, "cut"), { ...cut, isRetry: true });
  await assert.rejects(reduce(1.4, "cut"), { code: -4116 });
  assert.equal(await readPosition(taker), 0.5);

  assert.equal(
    (await placeLimit(taker, "BUY", 1, 98, { timeInForce: "IOC", newClientOrderId: "ioc" })).status,
    "EXPIRED",
  );
  await assert.rejects(placeLimit(taker, "BUY", 1, 98, { newClientOrderId: "ioc" }), { code: -4116 });
});

test("opens one order for each success when orders have no client order id (P2)", async () => {
  const order = { symbol, side: "BUY", type: "LIMIT", timeInForce: "GTC", quantity: 0.1, price: 97 };
  const connection = await maker.sdk.websocketAPI.connect();
  const replies = await Promise.all(Array.from({ length: 10 }, () => connection.newOrder({ ...order })));
  replies.push(await connection.newOrder({ ...order, newClientOrderId: "bot:1/a" }));
  const request = createSignedOrder(maker, makerAccount, order);
  const first = await (await fetch(request.clone())).json();
  assert.equal((await (await fetch(request)).json()).code, -4116);
  assert.deepEqual(
    (await maker.callRest("currentAllOpenOrders")).map(({ orderId }) => orderId),
    [...replies.map(({ data }) => data.orderId), first.orderId],
  );
});

test("fires a stop, and cancels a take-profit order", async () => {
  const order = { algoType: "CONDITIONAL", symbol, side: "BUY", quantity: 0.2 };
  const stop = await maker.callRest("newAlgoOrder", { ...order, type: "STOP_MARKET", triggerPrice: 101 });
  const profit = await maker.callRest("newAlgoOrder", { ...order, type: "TAKE_PROFIT", triggerPrice: 96, price: 96 });
  await assert.rejects(maker.callRest("newAlgoOrder", { ...order, type: "STOP_MARKET", triggerPrice: 99 }), {
    code: -2021,
  });
  await assert.rejects(maker.callRest("newAlgoOrder", { ...order, type: "TRAILING_STOP_MARKET" }), { code: -1102 });
  assert.deepEqual(await makerElsewhere.callRest("currentAllAlgoOpenOrders"), [stop, profit]);

  await placeLimit(taker, "SELL", 0.2, 101);
  await setPrice(101);
  await waitForEvent(userEvents, ({ o }) => o?.aid === stop.algoId && o.X === "FINISHED");
  assert.equal(
    (await waitForEvent(userEvents, ({ o }) => o?.i === stop.algoId && o.X === "FILLED")).o.ot,
    "STOP_MARKET",
  );
  await maker.callRest("cancelAllAlgoOpenOrders", { symbol });
  const readState = async ({ algoId }) =>
    pickFields(await maker.callRest("queryAlgoOrder", { algoId }), "orderType algoStatus actualPrice");
  assert.deepEqual(await readState(stop), ["STOP_MARKET", "FINISHED", "101"]);
  assert.deepEqual(await readState(profit), ["TAKE_PROFIT", "CANCELED", "0"]);
  assert.equal((await maker.callRest("currentAllOpenOrders")).length, 12);
});

test("executes an order once that is retried after 12 s without a majority (P2)", async () => {
  await placeLimit(maker, "SELL", 5, 101);
  const { orderId } = await placeLimit(maker, "SELL", 1, 102);
  const { leader, servers } = JSON.parse(await deployment.run("cluster", "status", "--json"));
  const followers = Object.keys(servers).filter((name) => name.startsWith("operator") && name !== leader);
  const signalFollowers = (signal) => followers.forEach((name) => process.kill(servers[name].pid, signal));
  const order = { side: "BUY", type: "MARKET", quantity: 1, newClientOrderId: "once" };
  signalFollowers("SIGSTOP");
  try {
    const pause = sleep(12_000);
    // A repetition by the SDK would be refused, and would hide the unknown outcome of its first attempt.
    const cancel = assert.rejects(maker.callRest("cancelOrder", { symbol, orderId }), { code: -1007 });
    assert.equal((await (await fetch(createSignedOrder(taker, takerAccount, order))).json()).code, -1007);
    await cancel;
    await pause;
    assert.equal((await (await fetch(createSignedOrder(taker, takerAccount, order))).json()).code, -1007);
    const refusal = await fetch(createSignedOrder(taker, takerAccount, { ...order, newClientOrderId: "refused" }));
    assert.deepEqual([refusal.status, refusal.headers.get("Retry-After")], [503, "1"]);
  } finally {
    signalFollowers("SIGCONT");
  }
  const orderIds = new Set();
  for (const client of [takerElsewhere, taker]) {
    await waitForService(client);
    orderIds.add(
      (
        await waitUntil("the retry is answered", () =>
          client.callRest("newOrder", { symbol, ...order }).catch((error) => {
            if (error.name !== "ServerError") throw error;
          }),
        )
      ).orderId,
    );
  }
  assert.deepEqual([orderIds.size, await readPosition(taker)], [1, 1.3]);
});

test("describes an order whose fills began before the session alike at every gateway", async () => {
  const account = await createFundedAccount();
  const clients = deployment.listWebPorts().map((port) => createClient(account, port));
  // The engine forgets an order without a client order id as soon as it closes.
  const placeOrder = () => deployment.run("order", "place", symbol, "sell", 2, 100, "--key", account.key);
  await waitUntil("the deposit covers the order", () => placeOrder().catch((error) => assert.equal(error.code, 3)));
  const firstFill = await placeMarket(taker, "BUY", 1);
  await waitForService(clients[0]);
  const stream = openSocket("/ws");
  await stream.opened;
  const { listenKey } = await clients[0].callRest("startUserDataStream");
  stream.socket.send(JSON.stringify({ id: 1, method: "SUBSCRIBE", params: [listenKey] }));
  await waitForEvent(stream.messages, ({ id }) => id === 1);
  const lastFill = await placeMarket(taker, "BUY", 1);
  const event = (await waitForEvent(stream.messages, ({ o }) => o?.X === "FILLED")).o;
  for (const client of clients) {
    await waitForService(client);
    const order = await client.callRest("queryOrder", { symbol, orderId: event.i });
    assert.deepEqual(pickFields(order, "status avgPrice cumQuote"), ["FILLED", "100", "200.000000"]);
    assert.equal(order.updateTime, lastFill.updateTime);
    assert.ok(order.time > 0 && order.time <= firstFill.updateTime, `time=${order.time}`);
  }
  assert.equal(event.ap, "100");
});

test("lists an order's amends, also one that fills it, and splits the initial margin", async () => {
  await Promise.all([maker, taker].map((client) => client.callRest("cancelAllOpenOrders", { symbol })));
  const readMargins = async () =>
    pickFields(
      await taker.callRest("accountInformationV3"),
      "totalInitialMargin totalPositionInitialMargin totalOpenOrderInitialMargin",
    ).map(Number);
  const [positionMargin] = await readMargins();
  const { orderId } = await placeLimit(taker, "BUY", 100, 97, { newClientOrderId: "amended" });
  const [totalMargin, ...parts] = await readMargins();
  assert.ok(totalMargin > positionMargin);
  assert.deepEqual(parts, [positionMargin, Number((totalMargin - positionMargin).toFixed(6))]);
  const listAmendments = async (parameters) =>
    (await takerElsewhere.callRest("getOrderModifyHistory", { symbol, ...parameters })).map(
      ({ amendment: { count, price, origQty } }) =>
        [count, price.before, price.after, origQty.before, origQty.after].map(Number).join(" "),
    );
  assert.deepEqual(await listAmendments({ orderId }), []);
  await placeLimit(maker, "SELL", 1, 100);
  for (const [quantity, price] of [
    [2, 97],
    [1, 98],
    [1, 100],
  ]) {
    await taker.callRest("modifyOrder", { symbol, orderId, side: "BUY", quantity, price });
  }
  const expected = ["1 97 97 100 2", "2 97 98 2 1", "3 98 100 1 1"];
  assert.deepEqual(await listAmendments({ origClientOrderId: "amended" }), expected);
  assert.deepEqual(await listAmendments({ orderId, limit: 1 }), expected.slice(2));
  assert.deepEqual(await listAmendments({ orderId, limit: 1, startTime: 1 }), expected.slice(0, 1));
  await assert.rejects(maker.callRest("getOrderModifyHistory", { symbol, orderId }), /Order does not exist/);
});
