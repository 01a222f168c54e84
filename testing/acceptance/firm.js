// An owner with two sub-accounts, each with a CCXT client at both gateways. ccxt-scenarios.js runs its steps.
import assert from "node:assert/strict";
import { waitUntil } from "./deployment.js";

const SYMBOL = "BTC/USDT:USDT";
const isBlocked = (error) => error.message.includes("TRADING_BLOCKED");

export class Firm {
  bots = [];

  constructor(deployment, key, client) {
    this.deployment = deployment;
    this.key = key;
    this.client = client;
  }

  static async createFirm(deployment, connectClient) {
    const key = await deployment.createAccount("read,trade,risk,manage");
    await deployment.run("wallet", "--account", key.account, "--fund", 1_000);
    await deployment.run("deposit", "--account", key.account, "--amount", 1_000);
    const firm = new Firm(deployment, key, await connectClient(key, 0));
    await waitUntil("the deposit is credited", async () => (await firm.client.fetchBalance()).USDT.total === 1_000);
    for (const name of ["first", "second"]) {
      const { email } = await firm.client.sapiPostSubAccountVirtualSubAccount({ subAccountString: name });
      const line = await deployment.run("api-key", "create", name, "--key", key.key);
      const botKey = Object.fromEntries(new URLSearchParams(line.trim().replaceAll(" ", "&")));
      firm.bots.push({ email, clients: [await connectClient(botKey, 0), await connectClient(botKey, 1)] });
    }
    await firm.fundFirstBot();
    const [fromEmail, toEmail] = firm.bots.map(({ email }) => email);
    await firm.client.sapiPostSubAccountFuturesInternalTransfer({
      fromEmail,
      toEmail,
      futuresType: 1,
      asset: "USDT",
      amount: 100,
    });
    assert.equal((await firm.bots[1].clients[1].fetchBalance()).USDT.total, 100);
    return firm;
  }

  async fundFirstBot() {
    const accountTypes = { fromAccountType: "USDT_FUTURE", toAccountType: "USDT_FUTURE" };
    const terms = { ...accountTypes, toEmail: this.bots[0].email, asset: "USDT", amount: 300, clientTranId: "t1" };
    assert.equal(Number((await this.client.sapiPostSubAccountUniversalTransfer(terms)).tranId), 1);
  }

  async checkFeeTierChange() {
    const [maker, taker] = this.bots.map(({ clients }) => clients[0]);
    const tradeAtReportedRates = async (makerSide, takerSide) => {
      await maker.createOrder(SYMBOL, "limit", makerSide, 1, 100);
      await taker.createOrder(SYMBOL, "limit", takerSide, 1, 100);
      const rates = [(await maker.fetchTradingFee(SYMBOL)).maker, (await taker.fetchTradingFee(SYMBOL)).taker];
      const fills = [(await maker.fetchMyTrades(SYMBOL)).at(-1), (await taker.fetchMyTrades(SYMBOL)).at(-1)];
      assert.deepEqual(
        fills.map(({ fee }) => fee.cost.toFixed(6)),
        rates.map((rate) => (100 * rate).toFixed(6)),
      );
      return rates;
    };
    assert.notDeepEqual(await tradeAtReportedRates("sell", "buy"), [-0.00003, 0.00024]);
    await this.deployment.run("admin", "set-fee-tier", 1, "--maker-fee-ppm=-30", "--taker-fee-ppm=240");
    await this.deployment.run("admin", "assign-fee-tier", 1, this.key.account);
    assert.deepEqual(await tradeAtReportedRates("buy", "sell"), [-0.00003, 0.00024]);
    const volumes = await this.deployment.run("admin", "list-volumes");
    assert.match(volumes, new RegExp(`^${this.key.account},200.0+,200.0+\\s`, "m"));
  }

  async changeLimitWithoutReadScope() {
    const { deployment } = this;
    const line = await deployment.run("api-key", "create", "owner", "--scopes", "risk", "--key", this.key.key);
    const riskKey = Object.fromEntries(new URLSearchParams(line.trim().replaceAll(" ", "&")));
    await deployment.run("risk", "set-limits", "--max-position-notional", 500_000, "--key", this.key.key);
    await deployment.run("risk", "set-limits", "--max-order-notional", 400_000, "--key", riskKey.key);
    assert.match(await deployment.run("risk", "list", "--key", this.key.key), /OWNER .* 400000[.0]* +500000/);
    await assert.rejects(deployment.run("risk", "list", "--key", riskKey.key), /needs a key with the read scope/);
    return riskKey;
  }

  async blockRunningBot() {
    await this.bots[1].clients[0].createOrder(SYMBOL, "market", "sell", 0.1, undefined, { triggerPrice: 1 });
    let isAcknowledged = false;
    const quoteUntilBlocked = async (client) => {
      for (let wasAcknowledged = false; ; wasAcknowledged = isAcknowledged) {
        await client.createOrder(SYMBOL, "limit", "buy", 0.001, 50);
        assert.ok(!wasAcknowledged, "an order was accepted after the block");
      }
    };
    const loops = this.bots[0].clients.map((client) => assert.rejects(quoteUntilBlocked(client), isBlocked));
    const output = await this.deployment.run("risk", "set-state", "blocked", "--account=first", "--key", this.key.key);
    isAcknowledged = true;
    assert.match(output, /cancelled_order_count=[1-9]/);
    await Promise.all(loops);
  }

  async checkState() {
    await waitUntil("the owner is logged in", () => this.client.fetchBalance().catch(() => false));
    await this.fundFirstBot();
    assert.equal((await this.client.fetchBalance()).USDT.total, 700);
    const { subAccounts } = await this.client.sapiGetSubAccountList();
    assert.deepEqual(
      subAccounts.map(({ isFreeze }) => isFreeze),
      [true, false],
    );
    for (const [index, { clients }] of this.bots.entries()) {
      for (const client of clients) {
        await waitUntil("the bot is logged in", () => client.fetchBalance().catch(() => false));
        assert.equal((await client.fetchTradingFee(SYMBOL)).maker, -0.00003);
        assert.equal(
          (await client.fetchOpenOrders(SYMBOL, undefined, undefined, { trigger: index === 1 })).length,
          index,
        );
      }
    }
    for (const client of this.bots[0].clients) {
      await assert.rejects(client.createOrder(SYMBOL, "limit", "buy", 0.001, 50), isBlocked);
    }
  }
}
