// A trader goes from no account to a claimed withdrawal with a non-extractable key and only a gateway's HTTP API.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import ccxt from "ccxt";
import { Deployment, waitUntil } from "./deployment.js";

const SYMBOL = "BTC/USDT:USDT";
const RETRIABLE_CODES = [-1003, -1007, -1008];
const deployment = new Deployment(process.env.LUCERNA_DIR);
const { publicKey, privateKey } = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
const ownerKey = Buffer.from(await crypto.subtle.exportKey("raw", publicKey)).toString("hex");
let exchangeId, accountId, subAccountId, apiKey;
let gatewayIndex = 0;
let lastNonce = 0;

const getHost = () => `127.0.0.1:${deployment.listWebPorts()[gatewayIndex]}`;
const parseFields = (line) => Object.fromEntries(new URLSearchParams(line.trim().replaceAll(" ", "&")));
const signText = async (text) =>
  Buffer.from(await crypto.subtle.sign("Ed25519", privateKey, Buffer.from(text))).toString("base64");

/** Repeats the call, with a new timestamp and signature, until its outcome is known. */
const callApi = (route, parameters = {}, isSigned = false) =>
  waitUntil(`${route} has an outcome`, async () => {
    const [method, path] = route.split(" ");
    const query = new URLSearchParams(isSigned ? { ...parameters, timestamp: Date.now() } : parameters);
    if (isSigned) query.set("signature", await signText(query.toString()));
    const headers = { "X-MBX-APIKEY": apiKey ?? "" };
    const reply = await (await fetch(`https://${getHost()}${path}?${query}`, { method, headers })).json();
    return !RETRIABLE_CODES.includes(reply.code) && reply;
  });
const callSigned = (route, parameters) => callApi(route, parameters, true);

async function signAction(action) {
  const nonce = (lastNonce = Math.max(lastNonce + 1, Date.now()));
  return { nonce, ownerSignature: await signText(`lucerna-owner-v1 ${accountId} ${nonce} ${action} ${exchangeId}`) };
}

function createClient(webKey, secret) {
  const options = { fetchCurrencies: false };
  const client = new ccxt.pro.binanceusdm({ apiKey: webKey, secret, enableRateLimit: false, options });
  client.urls.api = JSON.parse(JSON.stringify(client.urls.api).replace(/(https|wss):\/\/[^/"]+/g, `$1://${getHost()}`));
  return client;
}

async function generateKeyFile(name) {
  const file = join(deployment.directory, name);
  return { file, hex: parseFields(await deployment.run("api-key", "generate", file)).public_key };
}

before(async () => {
  await deployment.run("cluster", "up");
  await deployment.run("admin", "set-market", "BTCUSDT", "--tick=0.01", "--lot=0.001", "index_timeout_ms=0");
  await deployment.run("price", "BTCUSDT", 100, "--key", (await deployment.createAccount("oracle")).key);
  await waitUntil("a checkpoint is registered", async () => {
    const settlement = await callApi("GET /lucerna/v1/settlement");
    exchangeId = settlement.exchangeId;
    return settlement.latestEpoch >= 0;
  });
});

test("a first deposit opens the account, and its repeat has no effect", async () => {
  assert.equal((await callApi("GET /lucerna/v1/wallet", { ownerKey })).accountId, null);
  ({ accountId } = await callApi("POST /lucerna/v1/faucet", { ownerKey, amount: 1000, requestId: 1 }));
  assert.equal((await callSigned("POST /lucerna/v1/apiKey", { keyId: accountId })).code, -2015);
  const deposit = { accountId, amount: 600, ...(await signAction("deposit 600000000")) };
  assert.equal((await callApi("POST /lucerna/v1/deposit", { ...deposit, amount: 601 })).code, -1022);
  const receipt = await callApi("POST /lucerna/v1/deposit", deposit);
  assert.deepEqual(await callApi("POST /lucerna/v1/deposit", deposit), receipt);
  apiKey = await waitUntil(
    "the account exists",
    async () => (await callSigned("POST /lucerna/v1/apiKey", { keyId: accountId })).apiKey,
  );
  assert.equal((await callSigned("GET /fapi/v3/account")).totalWalletBalance, "600.000000");
  assert.equal((await callApi("GET /lucerna/v1/wallet", { ownerKey })).balance, "400.000000");
});

test("CCXT trades with a key that was generated locally, until the owner revokes it", async () => {
  const { file, hex } = await generateKeyFile("bot.pem");
  const terms = { accountId, scopes: "read,trade", publicKey: hex };
  const signature = await signAction(`create-key ${accountId} read,trade ${hex}`);
  const key = await callSigned("POST /lucerna/v1/keys", { ...terms, ...signature });
  assert.deepEqual(await callSigned("GET /lucerna/v1/keys"), [{ ...terms, keyId: key.keyId }]);
  assert.equal((await callSigned("POST /lucerna/v1/apiKey", { keyId: key.keyId })).code, -1022);

  const bot = createClient(key.apiKey, readFileSync(file, "utf8"));
  await waitUntil("the bot is logged in", () => bot.fetchBalance().catch(() => false));
  assert.equal((await bot.createOrder(SYMBOL, "limit", "buy", 0.1, 99)).status, "open");
  assert.equal((await bot.createOrderWs(SYMBOL, "limit", "buy", 0.1, 98)).status, "open");
  await bot.cancelAllOrders(SYMBOL);
  await assert.rejects(bot.sapiPostCapitalWithdrawApply({ coin: "USDT", amount: 1 }), /NOT_PERMITTED/);
  assert.match(await deployment.run("account", "--key", key.keyId, "--private-key", file), /600/);
  const forger = createClient(key.apiKey.replace(hex, ownerKey), readFileSync(file, "utf8"));
  await assert.rejects(forger.fapiPrivateV3GetAccount(), /-2015/);

  await callSigned("DELETE /lucerna/v1/keys", { keyId: key.keyId, ...(await signAction(`revoke-key ${key.keyId}`)) });
  await assert.rejects(bot.createOrder(SYMBOL, "limit", "buy", 0.1, 99), /-2015|-1008/);
  assert.deepEqual(await callSigned("GET /lucerna/v1/keys"), []);
  await bot.close();
});

test("a transfer needs the owner's signature", async () => {
  const { email } = await callSigned("POST /sapi/v1/sub-account/virtualSubAccount", { subAccountString: "a" });
  [{ subUserId: subAccountId }] = (await callSigned("GET /sapi/v1/sub-account/list")).subAccounts;
  const route = "POST /sapi/v1/sub-account/futures/internalTransfer";
  const terms = { toEmail: email, futuresType: 1, asset: "USDT", amount: 100 };
  assert.equal((await callSigned(route, terms)).code, -1102);
  const signature = await signAction(`transfer ${accountId} ${subAccountId} 100000000`);
  assert.equal((await callSigned(route, { ...terms, ...signature })).txnId, "1");
});

test("a withdrawal executes once across a leader's death, and is claimed", async () => {
  const route = "POST /sapi/v1/capital/withdraw/apply";
  const withdrawal = { coin: "USDT", amount: 25, ...(await signAction("withdraw 25000000")) };
  assert.equal((await callSigned(route, { ...withdrawal, amount: 26 })).code, -1022);
  assert.deepEqual(await callSigned(route, withdrawal), { id: "25000000" });
  const status = JSON.parse(await deployment.run("cluster", "status", "--json"));
  process.kill(status.servers[status.leader].pid, "SIGKILL");
  gatewayIndex = 1;
  assert.deepEqual(await callSigned(route, withdrawal), { id: "25000000" });
  await waitUntil("the withdrawal is claimable", async () => {
    return (await callApi("GET /lucerna/v1/wallet", { accountId })).claimable === "25.000000";
  });
  assert.equal((await callApi("POST /lucerna/v1/claim", { accountId })).balance, "425.000000");
  await callSigned(route, { coin: "USDT", amount: 5, ...(await signAction("withdraw 5000000")) });
  assert.deepEqual(await callSigned(route, withdrawal), { id: "25000000" });
  const staleNonce = withdrawal.nonce - 1;
  const staleSignature = await signText(`lucerna-owner-v1 ${accountId} ${staleNonce} withdraw 25000000 ${exchangeId}`);
  const staleWithdrawal = { ...withdrawal, nonce: staleNonce, ownerSignature: staleSignature };
  assert.equal((await callSigned(route, staleWithdrawal)).code, -1021);

  const history = await callSigned("GET /sapi/v1/capital/withdraw/history");
  assert.deepEqual(
    history.map(({ id, amount, status }) => [id, amount, status]),
    [
      ["30000000", "5.000000", 4],
      ["25000000", "25.000000", 6],
    ],
  );
  const deposits = await callSigned("GET /sapi/v1/capital/deposit/hisrec");
  assert.deepEqual(
    deposits.map(({ amount }) => amount),
    ["600.000000"],
  );
});

test("the command line needs only the key's file", async () => {
  const { file } = await generateKeyFile("owner.pem");
  const runAsOwner = (...args) => deployment.run(...args, "--private-key", file);
  const { account } = parseFields(await runAsOwner("wallet", "--fund", 100));
  await runAsOwner("deposit", "--amount", 60);
  const key = parseFields(await runAsOwner("api-key", "create", "owner"));
  assert.equal((await createClient(key.web_key, key.secret).fetchBalance()).USDT.total, 60);
  await runAsOwner("withdraw", 25);
  await assert.rejects(deployment.run("withdraw", 1, "--key", account), /SIGNATURE_REQUIRED/);
  await assert.rejects(deployment.run("account", "--key", accountId, "--private-key", file), /BAD_SIGNATURE/);
  const output = await waitUntil("the claim is paid", () => runAsOwner("claim").catch(() => false));
  assert.equal(parseFields(output).wallet_balance, "65.000000");
});

test("CCXT withdraws from an issued account once for each withdrawOrderId", async () => {
  const key = await deployment.createAccount("read,withdraw");
  await deployment.run("wallet", "--account", key.account, "--fund", 50);
  await deployment.run("deposit", "--account", key.account, "--amount", 50);
  const client = createClient(key.web_key, key.secret);
  await waitUntil("the deposit is credited", async () => (await client.fetchBalance()).USDT.total === 50);
  const { address } = await client.fetchDepositAddress("USDT");
  const withdrawCash = () => client.withdraw("USDT", 20, address, { withdrawOrderId: "w1" });
  assert.deepEqual([(await withdrawCash()).id, (await withdrawCash()).id], ["20000000", "20000000"]);
  await assert.rejects(client.withdraw("USDT", 1, "12345678"), /own wallet/);
  const summarize = (rows) => rows.map(({ type, amount, status }) => [type, amount, status]);
  assert.deepEqual(summarize(await client.fetchWithdrawals("USDT")), [["withdrawal", 20, "pending"]]);
  assert.deepEqual(summarize(await client.fetchDeposits("USDT")), [["deposit", 50, "ok"]]);
});

test("a balance proof verifies with every operator stopped, and an altered one fails", async () => {
  await waitUntil("a checkpoint has the last withdrawal", async () => {
    return (await callSigned("GET /lucerna/v1/balanceProof")).equity === 470_000_000;
  });
  const { servers } = JSON.parse(await deployment.run("cluster", "status", "--json").catch((error) => error.stdout));
  for (const [name, { pid }] of Object.entries(servers)) {
    if (name.startsWith("operator") && pid) process.kill(pid, "SIGKILL");
  }
  const proof = JSON.parse(await deployment.run("proof", "--balance", "--public-key", ownerKey));
  assert.equal(proof.equity, 470_000_000);
  const proveAsOwner = (...args) =>
    deployment.run("proof", "--balance", "--private-key", join(deployment.directory, "owner.pem"), ...args);
  assert.equal(JSON.parse(await proveAsOwner()).equity, 35_000_000);
  await assert.rejects(proveAsOwner("--sub-account", accountId), /no balance/);
  const subAccount = await deployment.run("proof", "--balance", "--account", accountId, "--sub-account", subAccountId);
  assert.equal(JSON.parse(subAccount).equity, 100_000_000);
  const file = join(deployment.directory, "proof.json");
  const verifyProof = (saved) => {
    writeFileSync(file, JSON.stringify(saved));
    return deployment.run("proof", "--balance", "--account", accountId, "--file", file);
  };
  await verifyProof(proof);
  await assert.rejects(verifyProof({ ...proof, equity: proof.equity + 1 }), /does not verify/);
});
