// Compares every reply, event and error with Binance's definitions. web-clients.test.js runs it.
// binance-differences.json lists the exceptions, in the notation of listDifferences. UPDATE_DIFFERENCES=1 rewrites it.
import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import ccxt from "ccxt";
import WebSocket from "ws";
import { collectEvents, createClient } from "./binance-client.js";
import { listDifferences, listPayloadTypes } from "./binance-definitions.js";
import { Deployment, ROOT, waitUntil } from "./deployment.js";

const DIFFERENCES_PATH = join(ROOT, "testing/acceptance/binance-differences.json");
const symbol = "BTCUSDT";
const bid = { symbol, side: "BUY", type: "LIMIT", timeInForce: "GTC", quantity: 1, price: 99 };
const stop = { algoType: "CONDITIONAL", symbol, side: "BUY", type: "STOP_MARKET", quantity: 1, triggerPrice: 110 };
const deployment = new Deployment(process.env.LUCERNA_DIR);
const differencesByMethod = {};
const calledRoutes = new Set();
const eventsByMethod = {};
let maker, taker, oracle;

const readSource = (name) =>
  readFileSync(join(ROOT, "servers/webapi/src/main/java/com/lucerna/exchange/webapi", `${name}.java`), "utf8");
const listMatches = (text, pattern) => [...text.matchAll(pattern)].map(([, group]) => group);

function compareValue(className, method, value, label = method) {
  const key = `${className}.${label}`;
  const differences = listDifferences(value, listPayloadTypes(className, method));
  differencesByMethod[key] = [...new Set([...(differencesByMethod[key] ?? []), ...differences])].sort();
  return value;
}

const compareCall = async (method, parameters, client = maker) =>
  compareValue("RestAPI", method, await client.callRest(method, parameters));

async function createTrader(amount) {
  const account = await deployment.createAccount("read,trade,withdraw");
  await deployment.run("wallet", "--account", account.account, "--fund", amount);
  await deployment.run("deposit", "--account", account.account, "--amount", amount);
  const client = createClient(account, deployment.listWebPorts()[0]);
  const readBalance = async () => Number((await client.callRest("futuresAccountBalanceV3"))[0].balance);
  await waitUntil("the deposit is credited", () => readBalance().catch(() => 0));
  return { ...client, keyId: account.key };
}

before(async () => {
  subscribe("http.client.request.start", ({ request }) =>
    calledRoutes.add(`${request.method} ${request.path.split("?")[0]}`),
  );
  await deployment.run("cluster", "up");
  const parameters = [
    "--tick=0.01",
    "--lot=0.001",
    "index_timeout_ms=0",
    "max_basis_ppm=0",
    "max_index_move_ppm=1000000",
    "funding_interval_ms=1000",
  ];
  await deployment.run("admin", "set-market", symbol, ...parameters);
  oracle = await deployment.createAccount("read,oracle");
  await deployment.run("price", symbol, 100, "--key", oracle.key);
  [maker, taker] = [await createTrader(10_000), await createTrader(15)];

  const streams = await maker.sdk.websocketStreams.connect();
  let replyCount = 0;
  streams.on("message", (text) => (replyCount += "id" in JSON.parse(text) ? 1 : 0));
  const subscriptions = {
    userData: (await compareCall("startUserDataStream")).listenKey,
    aggregateTradeStreams: { symbol },
    diffBookDepthStreams: { symbol },
    partialBookDepthStreams: { symbol, levels: "5" },
    individualSymbolBookTickerStreams: { symbol },
    individualSymbolMiniTickerStream: { symbol },
    individualSymbolTickerStreams: { symbol },
    markPriceStream: { symbol },
    markPriceStreamForAllMarket: {},
    allMarketMiniTickersStream: {},
    allMarketTickersStreams: {},
    klineCandlestickStreams: { symbol, interval: "1m" },
    liquidationOrderStreams: { symbol },
    allMarketLiquidationOrderStreams: {},
  };
  for (const [method, argument] of Object.entries(subscriptions)) {
    eventsByMethod[method] = collectEvents(streams[method](argument));
  }
  await waitUntil("every stream runs", () => replyCount >= Object.keys(subscriptions).length);
  await compareCall("newOrder", bid);
  await compareCall("newOrder", { ...bid, side: "SELL", quantity: 2, price: 100 });
  await compareCall("changeMarginType", { symbol, marginType: "ISOLATED" }, taker);
  await compareCall("newOrder", { symbol, side: "BUY", type: "MARKET", quantity: 1 }, taker);
});

test("compares the replies to REST calls", async () => {
  const { orderId } = await compareCall("newOrder", bid);
  await compareCall("modifyOrder", { symbol, orderId, side: "BUY", quantity: 2, price: 98 });
  await compareCall("queryOrder", { symbol, orderId });
  await compareCall("queryCurrentOpenOrder", { symbol, orderId });
  await compareCall("modifyMultipleOrders", {
    batchOrders: [{ symbol, orderId, side: "BUY", quantity: 3, price: 97 }],
  });
  await compareCall("cancelOrder", { symbol, orderId });
  await compareCall("getOrderModifyHistory", { symbol, orderId });
  assert.deepEqual(await maker.callRest("testOrder", bid), {});
  const [item] = await compareCall("placeMultipleOrders", { batchOrders: [bid] });
  await compareCall("cancelMultipleOrders", { symbol, orderIdList: [item.orderId] });
  const { algoId } = await compareCall("newAlgoOrder", stop);
  await compareCall("currentAllAlgoOpenOrders");
  await compareCall("queryAlgoOrder", { algoId });
  await compareCall("cancelAlgoOrder", { algoId });
  await compareCall("autoCancelAllOpenOrders", { symbol, countdownTime: 0 });
  const { brackets } = await compareCall("notionalAndLeverageBrackets", { symbol });
  await compareCall("changeInitialLeverage", { symbol, leverage: brackets[0].initialLeverage });
  await compareCall("changeMarginType", { symbol, marginType: "CROSSED" });
  await compareCall("modifyIsolatedPositionMargin", { symbol, amount: 1, type: 1 }, taker);
  await compareCall("getPositionMarginChangeHistory", { symbol }, taker);
  await compareCall("changePositionMode", { dualSidePosition: "false" });
  await compareCall("changeMultiAssetsMode", { multiAssetsMargin: "false" });
  const candleMethods = `klineCandlestickData continuousContractKlineCandlestickData markPriceKlineCandlestickData
    indexPriceKlineCandlestickData premiumIndexKlineData openInterestStatistics`;
  for (const method of candleMethods.split(/\s+/)) {
    await compareCall(method, { symbol, pair: symbol, contractType: "PERPETUAL", interval: "1m", period: "5m" });
  }
  assert.deepEqual(await maker.callRest("testConnectivity"), {});
  const methods = `checkServerTime exchangeInformation orderBook ticker24hrPriceChangeStatistics symbolOrderBookTicker
    symbolPriceTicker symbolPriceTickerV2 markPrice openInterest recentTradesList oldTradesLookup
    compressedAggregateTradesList getFundingRateHistory accountInformationV2 accountInformationV3 futuresAccountBalanceV2
    futuresAccountBalanceV3 positionInformationV2 positionInformationV3 futuresAccountConfiguration symbolConfiguration
    userCommissionRate getCurrentPositionMode getCurrentMultiAssetsMode currentAllOpenOrders allOrders accountTradeList
    getIncomeHistory cancelAllAlgoOpenOrders keepaliveUserDataStream getFundingRateInfo queryAllAlgoOrders
    queryInsuranceFundBalanceSnapshot`;
  for (const method of methods.split(/\s+/)) await compareCall(method, { symbol });
});

test("compares the replies to WebSocket calls", async () => {
  const connection = await maker.sdk.websocketAPI.connect();
  const compareSocketCall = async (method, parameters) =>
    compareValue("WebsocketAPIConnection", method, (await connection[method]({ ...parameters })).data);
  const { orderId } = await compareSocketCall("newOrder", bid);
  await compareSocketCall("modifyOrder", { symbol, orderId, side: "BUY", quantity: 2, price: 98 });
  await compareSocketCall("queryOrder", { symbol, orderId });
  await compareSocketCall("cancelOrder", { symbol, orderId });
  await compareSocketCall("cancelAlgoOrder", { algoId: (await compareSocketCall("newAlgoOrder", stop)).algoId });
  const methods = `accountInformation accountInformationV2 futuresAccountBalance futuresAccountBalanceV2
    positionInformation positionInformationV2 orderBook symbolOrderBookTicker symbolPriceTicker startUserDataStream
    keepaliveUserDataStream closeUserDataStream`;
  for (const method of methods.split(/\s+/)) await compareSocketCall(method, { symbol });
});

test("compares the events of every stream", async () => {
  const { userData, ...marketStreams } = eventsByMethod;
  for (const [method, events] of Object.entries(marketStreams).filter(([name]) => !/liquidation/i.test(name))) {
    // A ticker has all its fields after the first trade.
    const isComplete = (event) => [event].flat().some(({ v }) => Number(v) !== 0);
    await waitUntil(`${method} has a complete event`, () => events.some(isComplete));
    // An update of the book may have the levels of only one side.
    const event = events.findLast(isComplete);
    const levels = Array.isArray(event.b) && { b: events.flatMap(({ b }) => b), a: events.flatMap(({ a }) => a) };
    compareValue("WebsocketStreamsConnection", method, levels ? { ...event, ...levels } : event);
  }
  await waitUntil("the deleted listen key expires", () => userData.some(({ e }) => e === "listenKeyExpired"));
  for (const event of userData.filter(({ a }) => a?.m !== "FUNDING_FEE")) {
    compareValue("WebsocketStreamsConnection", "userData", event, event.e);
  }
});

test("sends a margin call from 80% of the equity, in cross and in isolated margin", async () => {
  const crossTaker = await createTrader(15);
  const eventLists = [];
  for (const client of [crossTaker, taker]) {
    const socket = new WebSocket(`wss://${client.host}/ws/${(await client.callRest("startUserDataStream")).listenKey}`);
    const events = [];
    socket.on("message", (text) => events.push(...[JSON.parse(text)].filter(({ e }) => e === "MARGIN_CALL")));
    await once(socket, "open");
    eventLists.push(events);
  }
  const [crossEvents, isolatedEvents] = eventLists;
  await crossTaker.callRest("newOrder", { symbol, side: "BUY", type: "MARKET", quantity: 1 });
  const moveNearLiquidation = async (client, events) => {
    const [{ liquidationPrice }] = await client.callRest("positionInformationV3");
    const price = (Number(liquidationPrice) + 0.3).toFixed(2);
    await deployment.run("price", symbol, price, "--key", oracle.key);
    const event = await waitUntil("a margin call arrives", () => events[0]);
    const [position] = await client.callRest("positionInformationV3");
    const { positionAmt: pa, unRealizedProfit: up, maintMargin: mm } = position;
    // Funding changes the wallet by a few units each second.
    const [{ iw }] = event.p;
    assert.equal(Number(iw).toFixed(2), Number(position.isolatedWallet).toFixed(2));
    const mt = position.isolated ? "ISOLATED" : "CROSSED";
    assert.deepEqual(event.p, [{ s: symbol, ps: "BOTH", mp: price, pa, up, mm, iw, mt }]);
    return compareValue("WebsocketStreamsConnection", "userData", event, event.e);
  };
  await moveNearLiquidation(taker, isolatedEvents);
  assert.deepEqual(crossEvents, []);
  await taker.callRest("modifyIsolatedPositionMargin", { symbol, amount: 3, type: 1 });
  await deployment.run("price", symbol, 100, "--key", oracle.key);
  await deployment.run("withdraw", 4.5, "--key", crossTaker.keyId);
  const { cw } = await moveNearLiquidation(crossTaker, crossEvents);
  assert.equal(Number(cw).toFixed(2), "10.45");
  assert.deepEqual([crossEvents.length, isolatedEvents.length], [1, 1]);
  await deployment.run("price", symbol, 100, "--key", oracle.key);
  await crossTaker.callRest("newOrder", { symbol, side: "SELL", type: "MARKET", quantity: 1 });
});

test("compares the orders of a liquidation", async () => {
  await compareCall("cancelAllOpenOrders", { symbol });
  await maker.callRest("newOrder", { ...bid, price: 90 });
  await deployment.run("price", symbol, 80, "--key", oracle.key);
  await waitUntil("the taker is liquidated", async () => (await taker.callRest("usersForceOrders")).length > 0);
  await compareCall("usersForceOrders", {}, taker);
  assert.deepEqual(await taker.callRest("closeUserDataStream"), {});
  for (const method of ["liquidationOrderStreams", "allMarketLiquidationOrderStreams"]) {
    const { o } = compareValue(
      "WebsocketStreamsConnection",
      method,
      await waitUntil(method, () => eventsByMethod[method][0]),
    );
    assert.deepEqual([o.S, Number(o.p)], ["SELL", 90]);
  }
});

test("ends a period with the candle that REST returns", async () => {
  const listFinalCandles = () => eventsByMethod.klineCandlestickStreams.map(({ k }) => k).filter(({ x }) => x);
  await waitUntil("a minute ends", () => listFinalCandles().length > 0, 120_000);
  const streamed = listFinalCandles().map((k) => [k.t, k.o, k.h, k.l, k.c, k.v, k.T, k.q, k.n, k.V, k.Q, k.B]);
  const query = { symbol, interval: "1m", startTime: 0, limit: streamed.length };
  assert.deepEqual(await maker.callRest("klineCandlestickData", query), streamed);
});

test("has called every route", () => {
  const sources = [
    "server/WebApi",
    "server/KeyRoutes",
    "history/AccountHistoryEndpoints",
    "history/MarketHistoryEndpoints",
    "history/CandleEndpoints",
  ].map(readSource);
  const routes = listMatches(sources.join(), /"([A-Z]+ \/fapi\/v\d\/[^"]+)"/g);
  assert.ok(routes.length > 40, `routeCount=${routes.length}`);
  assert.deepEqual(
    routes.filter((route) => !calledRoutes.has(route)),
    [],
  );
});

test("differs from Binance's definitions only by the listed exceptions", () => {
  const entries = Object.entries(differencesByMethod).map(([key, differences]) => [key, differences.join(" ")]);
  const actual = Object.fromEntries(entries.sort());
  if (process.env.UPDATE_DIFFERENCES) writeFileSync(DIFFERENCES_PATH, `${JSON.stringify(actual, null, 2)}\n`);
  assert.deepEqual(actual, JSON.parse(readFileSync(DIFFERENCES_PATH, "utf8")));
});

// Binance's SDK defines no error codes, so CCXT's table of them is the reference. CCXT applies the futures table
// only to Binance's hosts, so this says nothing about the classes that it throws: bots.js checks those.
test("uses only Binance's error codes, each with its meaning", () => {
  const { exceptions } = new ccxt.binanceusdm();
  const codes = [...new Set(listMatches(readSource("call/ApiException"), /[=>] (-\d{4});/g))].sort();
  // CCXT lists -4161 of the futures API only for accounts with portfolio margin.
  const tables = [exceptions.linear.exact, exceptions.exact, { "-4161": exceptions.portfolioMargin.exact[-4161] }];
  const getClassName = (code) => tables.find((table) => table[code])?.[code].name;
  const codesByClass = {};
  codes.forEach((code) => (codesByClass[getClassName(code)] ??= []).push(Number(code)));
  assert.deepEqual(codesByClass, {
    OperationFailed: [-1000, -1008, -2023],
    RateLimitExceeded: [-1003],
    RequestTimeout: [-1007],
    BadRequest: [-1020, -1102, -1104, -1127, -1130, -4002, -4005, -4015, -4028],
    InvalidNonce: [-1021],
    AuthenticationError: [-1022, -1125, -2015],
    BadSymbol: [-1121],
    InvalidOrder: [-2010, -2022, -4116],
    OrderNotFound: [-2011, -2013],
    InsufficientFunds: [-2018, -2019, -4050, -4051],
    OrderImmediatelyFillable: [-2021],
    OperationRejected: [-2025, -2027, -2028, -4047, -4048, -4054, -4131, -4161],
    OrderNotFillable: [-5021, -5022],
  });
});

test("gives each code that CCXT lacks here a class code with the same class", () => {
  const { exact, linear, portfolioMargin } = new ccxt.binanceusdm().exceptions;
  const source = readSource("call/ApiException");
  const getCode = (text) => (text.startsWith("-") ? text : source.match(` ${text} = (-\\d+);`)[1]);
  const entries = [...source.matchAll(/Map\.entry\(([\w-]+), ([\w-]+)\)/g)].map(([, ...texts]) => texts.map(getCode));
  const classCodes = Object.fromEntries(entries);
  for (const code of listMatches(source, /[=>] (-\d{4});/g).filter((code) => !exact[code])) {
    assert.equal(exact[classCodes[code]], linear.exact[code] ?? portfolioMargin.exact[code], `code=${code}`);
  }
});
