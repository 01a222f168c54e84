// A new user goes from no account to a claimed withdrawal in Chromium. The command line only sets up the market.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { launchBrowser, readText, saveScreenshot, waitForText } from "./browser.js";
import { Deployment, createTemporaryDirectory, waitUntil } from "./deployment.js";

const deployment = new Deployment(createTemporaryDirectory());
const problems = [];
let browser, page, pageUrl, keyFileText;

async function openPage(width) {
  const context = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width, height: 800 } });
  const opened = await context.newPage();
  opened.setDefaultTimeout(120_000);
  opened.on("pageerror", (error) => problems.push(error.message));
  opened.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
  await opened.goto(pageUrl);
  return opened;
}

async function submitForm(id, values = {}) {
  for (const [name, value] of Object.entries(values)) {
    const field = page.locator(`#${id} [name=${name}]`);
    if (value === true) await field.check();
    else if (await field.evaluate(({ tagName }) => tagName === "SELECT")) await field.selectOption(value);
    else await field.fill(String(value));
  }
  await page.locator(`#${id} button`).click();
}

/** A slow machine may refuse a request, which then has no effect, so a user repeats it. */
async function completeForm(id, values) {
  await waitUntil(`form=${id} is not refused`, async () => {
    await submitForm(id, values);
    await page.locator(`#${id} button:enabled`).waitFor({ state: "attached" });
    const failure = await readText(page, "#requests .failed");
    if (!failure) return true;
    assert.match(failure, /refused/i);
    await page.locator("#requests .failed button").click();
  });
}

async function importKeyText(text) {
  await page
    .locator("#import-key input")
    .setInputFiles({ name: "owner.pem", mimeType: "text/plain", buffer: Buffer.from(text) });
  await submitForm("import-key");
}

const countOrders = (price) => page.locator("#orders tr", { hasText: price }).count();

before(async () => {
  await deployment.run("init", "--base-port", 0, "--epoch-s", 3, "--faucet");
  await deployment.run("cluster", "up");
  await deployment.run(
    "admin",
    "set-market",
    "BTCUSDT",
    "--tick=0.01",
    "--lot=0.001",
    "index_timeout_ms=0",
    "max_basis_ppm=0",
  );
  const maker = await deployment.createAccount("read,trade,oracle");
  await deployment.run("price", "BTCUSDT", 100, "--key", maker.key);
  await deployment.run("wallet", "--account", maker.account, "--fund", 10_000);
  await deployment.run("deposit", "--account", maker.account, "--amount", 10_000);
  for (const [side, price] of [
    ["sell", 100.5],
    ["buy", 99.5],
  ]) {
    await deployment.run("order", "place", "BTCUSDT", side, 10, price, "--key", maker.key);
  }
  pageUrl = `https://127.0.0.1:${deployment.listWebPorts()[0]}/`;
  browser = await launchBrowser();
  page = await openPage(1280);
});

after(async () => {
  await browser?.close();
  await deployment.close();
});

test("opens an account by a deposit", async () => {
  await waitForText(page, "#book", /100\.50 10\.000 99\.50 10\.000/);
  const [download] = await Promise.all([page.waitForEvent("download"), submitForm("create-key")]);
  keyFileText = readFileSync(await download.path(), "utf8");
  await completeForm("faucet", { amount: 1000 });
  await completeForm("deposit", { amount: 600.5 });
  await waitForText(page, "#balances", /Equity 600\.500000/);
  await waitForText(page, "#wallet", /Wallet 399\.500000/);
});

test("opens a position with its leverage, and protects it", async () => {
  await completeForm("margin-type", { marginType: "ISOLATED" });
  await completeForm("leverage", { leverage: 3 });
  await waitForText(page, "#margin-terms", /isolated, 3×/);
  await completeForm("order", { type: "MARKET", quantity: 2 });
  await waitForText(page, "#positions", /BTCUSDT 2\.000 100\.5/);
  await waitForText(page, "#fills", /BUY 100\.50 2\.000/);
  await completeForm("order", { side: "SELL", type: "STOP_MARKET", stopPrice: 90, closePosition: true });
  await waitForText(page, "#orders", /STOP_MARKET 90\.00 position/);
  await page.locator("[data-source=candles]:not(.stale) canvas").waitFor();
  await saveScreenshot(page, "trading-page");
});

test("places an order once whose reply is lost, across a reload", async () => {
  await page.route("**/fapi/v1/order?*", (route) =>
    route.fetch().then(
      () => route.abort(),
      () => route.abort(),
    ),
  );
  await submitForm("order", { side: "BUY", type: "LIMIT", quantity: 1, price: 91 });
  await waitForText(page, "#requests .pending", /outcome not yet known/);
  await waitForText(page, "#orders", /91\.00/);
  await page.reload();
  await waitForText(page, "#requests .pending", /outcome not yet known/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.locator("#requests .pending").waitFor({ state: "detached" });
  await completeForm("order", { quantity: 1, price: 92 });
  await waitForText(page, "#orders", /92\.00/);
  assert.equal(await countOrders("91.00"), 1);
});

test("marks stale data while the gateways are frozen, and loses no order when its own then dies", async () => {
  const { servers } = JSON.parse(await deployment.run("cluster", "status", "--json"));
  const [ownPid, otherPid] = ["gateway-0", "gateway-1"].map((name) => servers[name].pid);
  await page.reload();
  await waitForText(page, "#orders", /92\.00/);
  [ownPid, otherPid].forEach((pid) => process.kill(pid, "SIGSTOP"));
  try {
    await submitForm("order", { quantity: 1, price: 93 });
    await waitForText(page, "#requests .pending", /outcome not yet known/);
    await page.locator("#prices.stale").waitFor();
    await page.locator("#balances.stale").waitFor();
  } finally {
    process.kill(ownPid, "SIGKILL");
    process.kill(otherPid, "SIGCONT");
  }
  await page.locator("#requests .pending").waitFor({ state: "detached" });
  await waitForText(page, "#orders", /93\.00/);
  await page.locator("#prices:not(.stale)").waitFor();
  assert.deepEqual(await Promise.all(["91.00", "92.00", "93.00"].map(countOrders)), [1, 1, 1]);
});

test("closes the position, manages a key, withdraws and claims", async () => {
  await page.locator("#orders tr", { hasText: "93.00" }).locator("button").click();
  await waitUntil("the order is cancelled", async () => (await countOrders("93.00")) === 0);
  await page.locator("#positions button").click();
  await waitForText(page, "#positions", /Margin$/);
  await waitUntil("the stop ends with its position", async () => (await countOrders("90.00")) === 0);

  await completeForm("add-key");
  await waitForText(page, "#new-key", /Secret: \S+/);
  await page.locator("#keys button").click();
  await waitForText(page, "#keys", /Scopes$/);

  await completeForm("withdraw", { amount: 25 });
  await waitUntil("the claim is paid", async () => {
    await completeForm("claim");
    return /Wallet 424\.500000/.test(await readText(page, "#wallet"));
  });
  await waitForText(page, "#income", /WITHDRAWAL -25\.000000/);
});

test("takes over the pending order of a tab that is closed", async () => {
  pageUrl = `https://127.0.0.1:${deployment.listWebPorts()[1]}/`;
  const context = page.context();
  const [remaining, closing] = [await context.newPage(), await context.newPage()];
  await remaining.goto(pageUrl);
  page = remaining;
  await importKeyText(keyFileText);
  await waitForText(remaining, "#orders", /91\.00/);
  page = closing;
  await closing.goto(pageUrl);
  await closing.route("**/fapi/v1/order?*", (route) => route.abort());
  await submitForm("order", { quantity: 1, price: 94 });
  await waitForText(closing, "#requests .pending", /outcome not yet known/);
  await closing.close();
  page = remaining;
  await waitForText(page, "#orders", /94\.00/);
  assert.equal(await countOrders("94.00"), 1);
});

test("takes the saved key on a phone, and names a file that is no key", async () => {
  page = await openPage(360);
  await importKeyText("<b>no key</b>");
  await waitForText(page, "#requests .failed", /no unencrypted Ed25519 private key/);
  await importKeyText(`\uFEFF${keyFileText.replaceAll("\n", "\r\n")}`);
  await waitForText(page, "#orders", /91\.00/);
  await saveScreenshot(page, "trading-page-phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  assert.deepEqual(problems, []);
});

test("withdraws and changes keys with a wrong clock, no registry and a pending deposit", async () => {
  const { servers } = JSON.parse(await deployment.run("cluster", "status", "--json").catch((error) => error.stdout));
  process.kill(servers.registry.pid, "SIGKILL");
  await submitForm("deposit", { amount: 10 });
  await waitForText(page, "#requests .pending", /outcome not yet known/);
  await page.addInitScript(() => {
    const getTimeMs = Date.now;
    Date.now = () => getTimeMs() + 3_600_000;
  });
  await page.reload();
  await waitForText(page, "#keys", /Scopes$/);
  await completeForm("add-key");
  await waitForText(page, "#new-key", /Secret: \S+/);
  await completeForm("withdraw", { amount: 3 });
  await waitForText(page, "#income", /WITHDRAWAL -3\.000000/);
  for (const amount of [-1, "0.0000001", "1e3"]) {
    await submitForm("withdraw", { amount });
    await waitForText(page, "#requests .failed", /must be positive, with at most 6 decimals/);
    await page.locator("#requests .failed button").click();
  }
  assert.deepEqual(problems, []);
});
