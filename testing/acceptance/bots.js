// The calls of freqtrade's default configuration and of Hummingbot's connector, in a market of their own. ccxt-scenarios.js runs the steps.
import assert from "node:assert/strict";
import ccxt from "ccxt";
import { waitUntil } from "./deployment.js";

const SYMBOL = "ETH/USDT:USDT";
const symbol = "ETHUSDT";
const hasCode = (code) => (error) => error.message.includes(`"code":${code}`);
export const hasClassAndCode = (errorClass, code) => (error) => error instanceof errorClass && hasCode(code)(error);

export class Bots {
  constructor(deployment, oracle, connectClient) {
    this.deployment = deployment;
    this.oracle = oracle;
    this.connectClient = connectClient;
  }

  async listMarket() {
    const parameters = ["--tick=0.01", "--lot=0.001", "index_timeout_ms=0", "max_basis_ppm=0", "funding_interval_ms=0"];
    await this.deployment.run(
      "admin",
      "set-market",
      symbol,
      "--tier=0=50",
      "max_index_move_ppm=1000000",
      ...parameters,
    );
    await this.reportPrice(100);
    [this.maker, this.freqtrade, this.hummingbot] = await Promise.all([
      this.fundTrader(await this.deployment.createAccount("read,trade"), 100_000),
      this.fundTrader((this.freqtradeKey = await this.deployment.createAccount("read,trade")), 1_000),
      this.fundTrader(await this.deployment.createAccount("read,trade"), 1_000),
    ]);
  }

  async fundTrader(key, amount) {
    await this.deployment.run("wallet", "--account", key.account, "--fund", amount);
    await this.deployment.run("deposit", "--account", key.account, "--amount", amount);
    const client = await this.connectClient(key, 0);
    await waitUntil("the deposit is credited", async () => (await client.fetchBalance()).USDT.total === amount);
    return client;
  }

  reportPrice(price) {
    return this.deployment.run("price", symbol, price, "--key", this.oracle.key);
  }

  async trade(client, side, amount, price, options = {}) {
    await this.maker.createOrder(SYMBOL, "limit", side === "buy" ? "sell" : "buy", amount, price);
    assert.equal((await client.createOrder(SYMBOL, "limit", side, amount, price, options)).filled, amount);
  }

  async runFreqtrade() {
    const bot = this.freqtrade;
    assert.equal((await bot.fapiPrivateGetPositionSideDual()).dualSidePosition, false);
    assert.equal((await bot.fapiPrivateGetMultiAssetsMargin()).multiAssetsMargin, false);
    assert.ok((await bot.fetchLeverageTiers([SYMBOL]))[SYMBOL][0].maxLeverage >= 20);
    for (let count = 0; count < 2; count++) {
      await bot.setMarginMode("isolated", SYMBOL);
      await bot.setLeverage(1, SYMBOL);
    }
    await this.trade(bot, "buy", 9, 100, { timeInForce: "GTC" });
    const [position] = await bot.fetchPositions([SYMBOL]);
    assert.deepEqual(
      [position.marginMode, position.contracts, position.collateral, position.initialMargin],
      ["isolated", 9, 900, 900],
    );
    assert.deepEqual((await bot.fetchBalance()).USDT, { free: 99.55, used: 900, total: 999.55 });
    const stopTerms = { stopPrice: 90, reduceOnly: true, workingType: "CONTRACT_PRICE" };
    const stop = await bot.createOrder(SYMBOL, "stop", "sell", 9, 89.1, stopTerms);
    assert.equal(stop.info.workingType, "CONTRACT_PRICE");
    assert.equal((await bot.fetchOrder(stop.id, SYMBOL, { stop: true })).status, "open");
    await bot.cancelOrder(stop.id, SYMBOL, { stop: true });
    await this.trade(bot, "sell", 9, 100, { reduceOnly: true });
    assert.deepEqual((await bot.fetchBalance()).USDT, { free: 999.1, used: 0, total: 999.1 });
  }

  /** freqtrade selects its emergency exit and its other reactions by the class of the error. */
  async checkErrorClasses() {
    const bot = this.freqtrade;
    const placeStop = bot.createOrder(SYMBOL, "stop_market", "sell", 1, undefined, { stopPrice: 101 });
    await assert.rejects(placeStop, hasClassAndCode(ccxt.OrderImmediatelyFillable, -2021));
    await assert.rejects(
      bot.createOrder(SYMBOL, "limit", "buy", 100, 100),
      hasClassAndCode(ccxt.InsufficientFunds, -2019),
    );
  }

  /** The loop is as fast as a consumer of watchPositions can be. Each order has five fills, in isolated mode. */
  async checkWatchedPosition() {
    const bot = await this.fundTrader(await this.deployment.createAccount("read,trade"), 1_000);
    await bot.setMarginMode("isolated", SYMBOL);
    let watchedSize;
    const watchPositions = async () => {
      for (;;) {
        for (const position of await bot.watchPositions()) watchedSize = Number(position.info.pa);
      }
    };
    watchPositions().catch(() => {});
    let leverage = 10;
    await waitUntil("the stream runs", async () => {
      await bot.setLeverage((leverage = 21 - leverage), SYMBOL);
      return watchedSize === 0;
    });
    for (const [side, makerSide, size] of [
      ["buy", "sell", 5],
      ["sell", "buy", 0],
      ["sell", "buy", -5],
      ["buy", "sell", 0],
    ]) {
      for (let count = 0; count < 5; count++) await this.maker.createOrder(SYMBOL, "limit", makerSide, 1, 100);
      await bot.createOrder(SYMBOL, "market", side, 5);
      await waitUntil(`watchPositions returns size=${size}`, () => watchedSize === size, 60_000);
    }
    await bot.close();
  }

  async runHummingbot() {
    const bot = this.hummingbot;
    assert.equal(Number((await bot.fapiPrivatePostPositionSideDual({ dualSidePosition: false })).code), 200);
    assert.equal(Number((await bot.fapiPrivatePostLeverage({ symbol, leverage: 20 })).leverage), 20);
    await this.maker.createOrder(SYMBOL, "limit", "buy", 50, 100);
    const entry = { symbol, side: "SELL", quantity: "50", type: "LIMIT", price: "100", timeInForce: "GTC" };
    await bot.fapiPrivatePostOrder({ ...entry, newClientOrderId: "entry" });
    const [position] = await bot.fapiPrivateV2GetPositionRisk({ symbol });
    assert.deepEqual([position.positionAmt, position.leverage, position.marginType], ["-50.000", "20", "cross"]);
    const [asset] = (await bot.fapiPrivateV2GetAccount()).assets;
    assert.deepEqual([Number(asset.walletBalance), Number(asset.availableBalance)], [997.5, 747.5]);
    await assert.rejects(bot.setLeverage(5, SYMBOL), hasClassAndCode(ccxt.OperationRejected, -2028));
    await assert.rejects(bot.fapiPrivatePostMarginType({ symbol, marginType: "ISOLATED" }), hasCode(-4048));
    // Its take-profit order rests, and its stop-loss is a market order that it sends itself.
    const exit = { symbol, side: "BUY", quantity: "50", reduceOnly: "true" };
    await bot.fapiPrivatePostOrder({ ...exit, type: "LIMIT", price: "98", timeInForce: "GTC" });
    await this.maker.createOrder(SYMBOL, "limit", "sell", 50, 100);
    await bot.fapiPrivatePostOrder({ ...exit, type: "MARKET" });
    assert.deepEqual(await bot.fetchOpenOrders(SYMBOL), []);
    assert.deepEqual((await bot.fetchBalance()).USDT, { free: 995, used: 0, total: 995 });
  }

  async runBracket() {
    const bot = this.hummingbot;
    const placeExit = (terms) =>
      bot.createOrder(SYMBOL, "market", "sell", undefined, undefined, { ...terms, closePosition: true });
    await assert.rejects(placeExit({ stopLossPrice: 95 }), hasClassAndCode(ccxt.InvalidOrder, -2022));
    await this.trade(bot, "buy", 1, 100);
    const exits = [
      await placeExit({ stopLossPrice: 95 }),
      await placeExit({ takeProfitPrice: 101, workingType: "CONTRACT_PRICE" }),
    ];
    const tiedTerms = { stopLossPrice: 94, timeInForce: "GTE_GTC" };
    exits.push(await bot.createOrder(SYMBOL, "limit", "sell", 1, 93, tiedTerms));
    await this.maker.createOrder(SYMBOL, "limit", "buy", 3, 100.5);
    await this.trade(bot, "buy", 2, 101);
    assert.deepEqual(await bot.fetchPositions([SYMBOL]), []);
    const orders = await Promise.all(exits.map(({ id }) => bot.fetchOrder(id, SYMBOL)));
    assert.deepEqual(
      orders.map(({ status, filled, info }) => [status, filled, info.cancelReason, info.closePosition]),
      [
        ["expired", 0, "POSITION_CLOSED", true],
        ["closed", 3, undefined, true],
        ["expired", 0, "POSITION_CLOSED", false],
      ],
    );
    assert.equal(new Set(orders.map(({ lastUpdateTimestamp }) => lastUpdateTimestamp)).size, 1);
  }

  async placeTrailingStop() {
    const bot = this.hummingbot;
    await this.trade(bot, "buy", 1, 100);
    const placeStop = (terms) =>
      bot.createOrder(SYMBOL, "market", "sell", 1, undefined, { ...terms, reduceOnly: true });
    await assert.rejects(
      placeStop({ trailingPercent: 5, trailingTriggerPrice: 99 }),
      hasClassAndCode(ccxt.OrderImmediatelyFillable, -2021),
    );
    this.trailingStop = await placeStop({ trailingPercent: 5 });
    assert.deepEqual([this.trailingStop.info.activatePrice, this.trailingStop.triggerPrice], ["100.00", 95]);
    await this.reportPrice(104);
    await this.reportPrice(100);
  }

  async checkTrailingStop() {
    const bot = this.hummingbot;
    await waitUntil("the bot is logged in", () => bot.fetchBalance().catch(() => false));
    const [stop] = await bot.fetchOpenOrders(SYMBOL, undefined, undefined, { trigger: true });
    assert.deepEqual([stop.id, stop.triggerPrice, stop.info.callbackRate], [this.trailingStop.id, 98.8, "5"]);
    await this.maker.createOrder(SYMBOL, "limit", "buy", 1, 98);
    await this.reportPrice(98.8);
    const order = (await bot.fetchOrders(SYMBOL)).at(-1);
    assert.deepEqual(
      [order.id, order.status, order.average, order.info.type],
      [stop.id, "closed", 98, "TRAILING_STOP_MARKET"],
    );
    await this.reportPrice(100);
  }

  async openIsolatedPosition() {
    const bot = this.freqtrade;
    const options = ["--key", this.freqtradeKey.key];
    await this.deployment.run("margin", "set-leverage", symbol, 3, ...options);
    await this.trade(bot, "buy", 6, 100);
    await assert.rejects(bot.setLeverage(2, SYMBOL), hasClassAndCode(ccxt.OperationRejected, -4161));
    await assert.rejects(bot.addMargin(SYMBOL, 800), hasCode(-4050));
    await assert.rejects(bot.reduceMargin(SYMBOL, 1), hasCode(-4051));
    assert.equal((await bot.addMargin(SYMBOL, 30)).status, "ok");
    const url = bot.last_request_url;
    const replay = { method: "POST", headers: bot.last_request_headers, body: bot.last_request_body };
    for (let count = 0; count < 2; count++) {
      assert.equal((await fetch(url, replay)).status, 200);
      assert.equal((await bot.reduceMargin(SYMBOL, 10, { clientTranId: "removal" })).status, "ok");
    }
    await assert.rejects(bot.addMargin(SYMBOL, 1, { clientTranId: "removal" }), hasCode(-1130));
    const reader = await this.connectClient(await this.deployment.createAccount("read"), 0);
    await reader.setLeverage(50, SYMBOL);
    await reader.fapiPrivatePostMarginType({ symbol, marginType: "CROSSED" });
    await assert.rejects(reader.setLeverage(2, SYMBOL), hasCode(-2015));
    assert.match(await this.deployment.run("account", ...options), /ETHUSDT +ISOLATED +3 +220\.0+ +220\.0+ +20\.0+/);
  }

  /** Call it at the mark price 50. */
  async checkLiquidationPenalty() {
    const bot = await this.fundTrader(await this.deployment.createAccount("read,trade"), 100);
    await this.maker.cancelAllOrders(SYMBOL);
    await bot.setMarginMode("isolated", SYMBOL);
    await bot.setLeverage(10, SYMBOL);
    await this.trade(bot, "buy", 1, 50);
    await this.maker.createOrder(SYMBOL, "limit", "buy", 1, 45.4);
    await this.reportPrice(45.4);
    await waitUntil("the position is liquidated", async () => (await bot.fetchPositions([SYMBOL])).length === 0);
    const fills = await bot.fapiPrivateGetUserTrades({ symbol });
    const commissions = await bot.fapiPrivateGetIncome({ incomeType: "COMMISSION" });
    assert.deepEqual(
      commissions.map(({ info }) => info),
      ["FEE", "LIQUIDATION_PENALTY"],
    );
    assert.deepEqual(
      commissions.map(({ income }) => -income),
      fills.map(({ commission }) => Number(commission)),
    );
  }

  async checkGap() {
    const bot = this.freqtrade;
    await waitUntil("the bot is logged in", () => bot.fetchBalance().catch(() => false));
    const setting = await bot.fetchLeverage(SYMBOL);
    assert.deepEqual([setting.marginMode, setting.longLeverage], ["isolated", 3]);
    assert.deepEqual(
      (await bot.fetchMarginAdjustmentHistory(SYMBOL)).map(({ type, amount }) => `${type} ${amount}`),
      ["add 30", "reduce 10"],
    );
    assert.deepEqual((await bot.fetchBalance()).USDT, { free: 778.8, used: 220, total: 998.8 });
    await this.reportPrice(50);
    await waitUntil("the deficit is paid", async () => (await bot.fetchBalance()).USDT.total === 778.8);
    assert.deepEqual(await bot.fetchPositions([SYMBOL]), []);
    assert.equal((await bot.fetchBalance()).USDT.free, 778.8);
    const statement = await this.deployment.run("statement", "--key", this.freqtradeKey.key);
    assert.match(statement, /,CLOSING,,,,778\.80+\s*$/);
  }
}
