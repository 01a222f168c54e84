// A new user goes from no account to a claimed withdrawal in Chromium. The command line only sets up the market.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, readText, saveScreenshot, waitForText } from "./browser.js";
import { Deployment, createTemporaryDirectory, waitUntil } from "./deployment.js";

const deployment = new Deployment(createTemporaryDirectory());
const problems = [];
/** Exceeds the interval in which the page takes two clicks for a double click. */
const CLICK_INTERVAL_MS = 750;
let browser, page, firstUserPage, pageUrl, keyFileText, maker, pausedEntries;
let lastClickTimeMs = 0;

async function openPage(width) {
  const context = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width, height: 800 } });
  const opened = await context.newPage();
  opened.setDefaultTimeout(120_000);
  opened.on("pageerror", (error) => problems.push(error.message));
  opened.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
  await opened.goto(pageUrl);
  return opened;
}

const waitForClickInterval = () => sleep(Math.max(0, lastClickTimeMs + CLICK_INTERVAL_MS - Date.now()));

async function clickButton(button) {
  await waitForClickInterval();
  await button.click();
  lastClickTimeMs = Date.now();
}

async function fillForm(id, values = {}) {
  for (const [name, value] of Object.entries(values)) {
    const field = page.locator(`#${id} [name=${name}]`);
    if (value === true) await clickButton(field);
    else if (await field.evaluate(({ tagName }) => tagName === "SELECT")) await field.selectOption(value);
    else await field.fill(String(value));
  }
}

async function submitForm(id, values) {
  await fillForm(id, values);
  await clickButton(page.locator(`#${id} button`));
}

/** A slow machine may refuse a request, which then has no effect, so a user repeats it. */
async function completeForm(id, values) {
  await waitUntil(`form=${id} is not refused`, async () => {
    await submitForm(id, values);
    await page.locator(`#${id} button:enabled`).waitFor({ state: "attached" });
    const failure = await readText(page, "#requests .failed");
    if (!failure) return true;
    assert.match(failure, /refused/i);
    await clickButton(page.locator("#requests .failed button"));
  });
}

async function importKeyText(text) {
  await page
    .locator("#import-key input")
    .setInputFiles({ name: "owner.pem", mimeType: "text/plain", buffer: Buffer.from(text) });
  await submitForm("import-key");
}

async function createKeyFile() {
  const [download] = await Promise.all([page.waitForEvent("download"), submitForm("create-key")]);
  return readFileSync(await download.path(), "utf8");
}

async function dismissFailure(pattern) {
  await waitForText(page, "#requests .failed", pattern);
  await clickButton(page.locator("#requests .failed button"));
}

/** Lets the calls that match `pattern` reach the exchange, and drops their replies. */
const dropReplies = (pattern, method) =>
  page.route(pattern, async (route) => {
    if (route.request().method() !== method) return route.fallback();
    await route.fetch().catch(() => {});
    await route.abort();
  });

const countOrders = (price) => page.locator("#orders tr", { hasText: price }).count();

before(async () => {
  await deployment.run("init", "--base-port", 0, "--epoch-s", 3, "--faucet", "--gateways=127.0.0.1,127.0.0.1");
  await deployment.run("cluster", "up");
  maker = await deployment.createAccount("read,trade,oracle");
  await deployment.run("wallet", "--account", maker.account, "--fund", 10_000);
  await deployment.run("deposit", "--account", maker.account, "--amount", 10_000);
  for (const symbol of ["BTCUSDT", "ETHUSDT"]) {
    await deployment.run(
      "admin",
      "set-market",
      symbol,
      "--tick=0.01",
      "--lot=0.001",
      "index_timeout_ms=0",
      "max_basis_ppm=0",
      "max_index_move_ppm=1000000",
    );
    await deployment.run("price", symbol, 100, "--key", maker.key);
    await deployment.run("order", "place", symbol, "sell", 10, 100.5, "--key", maker.key);
    await deployment.run("order", "place", symbol, "buy", 10, 99.5, "--key", maker.key);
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
  keyFileText = await createKeyFile();
  await importKeyText(keyFileText);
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
  await dropReplies("**/fapi/v1/order?*", "POST");
  await submitForm("order", { side: "BUY", type: "LIMIT", quantity: 1, price: 91 });
  await waitForText(page, "#requests .pending", /outcome not yet known/);
  await waitForText(page, "#orders", /91\.00/);
  await page.reload();
  await waitForText(page, "#requests .done", /LIMIT BUY 1 BTCUSDT: done/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.locator("#requests .pending").waitFor({ state: "detached" });
  await completeForm("order", { quantity: 1, price: 92 });
  await waitForText(page, "#orders", /92\.00/);
  assert.equal(await countOrders("91.00"), 1);
});

describe("a second user", () => {
  let firstPage;
  const listRequests = () => page.evaluate(() => window.storedRequests.splice(0));
  const waitForOutcomes = () => page.locator("#requests .pending").waitFor({ state: "detached" });
  const waitForRowCount = (id, count) =>
    waitUntil(`table=${id} has ${count} rows`, async () => (await page.locator(`#${id} button`).count()) === count);

  /**
   * Clicks or presses Enter once, waits for the effect, and then repeats that with event times 100, 250 and 400 ms after the
   * first. So the repeats always meet the page after its update, however slow the machine is.
   */
  async function repeatInput(selector, waitForEffect, { isKeyboard = false, requestCount = 1 } = {}) {
    const target = page.locator(selector).first();
    await waitUntil(`selector=${selector} is usable`, async () => (await target.isVisible()) && target.isEnabled());
    await target.evaluate((element) => element.scrollIntoView({ block: "center" }));
    await waitForClickInterval();
    const devTools = await page.context().newCDPSession(page);
    const box = await target.boundingBox();
    const point = { x: box.x + box.width / 2, y: box.y + box.height / 2 };
    const startTimeMs = Date.now();
    const sendInput = async (delayMs) => {
      const timestamp = (startTimeMs + delayMs) / 1_000;
      if (isKeyboard) {
        await target.focus();
        const key = { key: "Enter", windowsVirtualKeyCode: 13, timestamp };
        await devTools.send("Input.dispatchKeyEvent", { type: "keyDown", text: "\r", ...key });
        await devTools.send("Input.dispatchKeyEvent", { type: "keyUp", ...key });
        return;
      }
      for (const type of ["mousePressed", "mouseReleased"]) {
        await devTools.send("Input.dispatchMouseEvent", { type, ...point, button: "left", clickCount: 1, timestamp });
      }
    };
    await listRequests();
    await sendInput(0);
    await waitForEffect();
    await waitForOutcomes();
    await sleep(Math.max(0, startTimeMs + 400 - Date.now()));
    for (const delayMs of [100, 250, 400]) await sendInput(delayMs);
    lastClickTimeMs = Date.now();
    await waitForClickInterval();
    await devTools.detach();
    assert.equal((await listRequests()).length, requestCount, `requests of selector=${selector}`);
  }

  /** The exchange may refuse a call on a slow machine. This repeats it, so that each click has an effect. */
  const retryRefusals = () =>
    page
      .context()
      .route(
        /\/v1\/(order|keys|leverage|marginType|faucet|deposit|claim|capital\/withdraw\/apply)\?/,
        async (route) => {
          const response = await route.fetch().catch(() => undefined);
          const isAnswered = response && ![429, 503].includes(response.status());
          await (isAnswered ? route.fulfill({ response }) : route.abort()).catch(() => {});
        },
      );

  before(async () => {
    firstPage = page;
    page = await openPage(1280);
    await retryRefusals();
    await page.addInitScript(() => {
      const { setItem } = Storage.prototype;
      window.storedRequests = [];
      Storage.prototype.setItem = function (key, value) {
        if (key.startsWith("request:")) window.storedRequests.push(JSON.parse(value));
        setItem.call(this, key, value);
      };
    });
  });

  after(async () => {
    await page.context().close();
    page = firstPage;
  });

  test("uses a new key only from its saved file, and opens it in each welcome tab", async () => {
    await createKeyFile();
    await page.reload();
    await page.locator("#welcome").waitFor();
    const otherTab = await page.context().newPage();
    await otherTab.goto(pageUrl);
    await otherTab.locator("#welcome").waitFor();
    const downloads = [];
    page.on("download", (download) => downloads.push(download));
    await repeatInput("#create-key button", () => waitUntil("the download starts", () => downloads[0]), {
      requestCount: 0,
    });
    assert.equal(downloads.length, 1);
    await importKeyText(readFileSync(await downloads[0].path(), "utf8"));
    await waitForText(otherTab, "#owner-key", /^[0-9a-f]{64}$/);
    await fillForm("faucet", { amount: 2000 });
    await repeatInput("#faucet button", () => waitForText(page, "#wallet", /Wallet 2000\.0/));
    await waitForText(otherTab, "#wallet", /Wallet 2000\.0/);
    await otherTab.close();
  });

  test("moves money once for a double click or a double Enter, and shows where it is", async () => {
    await submitForm("deposit", { amount: 5 });
    await dismissFailure(/below the minimum of 10 /);
    await fillForm("deposit", { amount: "1000,50" });
    await repeatInput("#deposit button", () => waitForText(page, "#balances", /Equity 1000\.50/));
    assert.equal(await page.inputValue("#deposit input"), "");
    await waitForText(page, "#withdrawable", /At most 1000\.50/);
    await repeatInput("#claim button", () => waitForText(page, "#requests .failed", /Nothing (is left )?to claim/));
    await repeatInput("#requests .failed button", () => waitForText(page, "#requests .failed", /^$/), {
      requestCount: 0,
    });

    // The wallet as it is before the next checkpoint.
    await page.route("**/lucerna/v1/wallet?*", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, json: { ...(await response.json()), claimable: "0.000000" } });
    });
    await fillForm("withdraw", { amount: 100 });
    await repeatInput("#withdraw button", () => waitForText(page, "#balances", /Equity 900\.50/));
    await fillForm("withdraw", { amount: 0.5 });
    const withdrawAndRefill = async () => {
      await waitForText(page, "#balances", /Equity 900\.00/);
      await page.locator("#withdraw button:enabled").waitFor();
      await fillForm("withdraw", { amount: 0.5 });
    };
    await repeatInput("#withdraw input", withdrawAndRefill, { isKeyboard: true });
    await waitForText(page, "#pending-amount", /checkpoint: 100\.500000/);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("sends the number that was typed, to the market that the form names", async () => {
    await page.selectOption("#market", "ETHUSDT");
    await fillForm("margin-type", { marginType: "ISOLATED" });
    await repeatInput("#margin-type button", () => waitForText(page, "#margin-terms", /isolated/));
    await fillForm("leverage", { leverage: 5 });
    await repeatInput("#leverage button", () => waitForText(page, "#margin-terms", /isolated, 5×/));
    await submitForm("order", { type: "MARKET", quantity: "1,500" });
    await dismissFailure(/ambiguous/);
    const quantity = page.locator("#order [name=quantity]");
    await quantity.clear();
    await quantity.pressSequentially("1,5");
    await quantity.hover();
    await page.mouse.wheel(0, -100);
    await repeatInput("#order button", () => waitForText(page, "#positions", /ETHUSDT 1\.500/));
    await waitForText(page, "#fills", /ETHUSDT BUY/);

    await fillForm("order", { quantity: 2 });
    await page.goto(`${pageUrl}fapi/v1/time`);
    await page.goBack();
    await waitForText(page, "#order button", /Place ETHUSDT order/);
    await waitForText(page, "#margin-terms", /isolated, 5×/);
    assert.equal(await quantity.inputValue(), "");
    assert.equal(await page.inputValue("#margin-type select"), "ISOLATED");
    await waitForText(page, "#fills", /ETHUSDT BUY/);

    await fillForm("order", { quantity: 2 });
    await page.selectOption("#market", "BTCUSDT");
    assert.doesNotMatch(await readText(page, "#fills"), /ETHUSDT/);
    assert.equal(await quantity.inputValue(), "");
    await waitForText(page, "#margin-terms", /cross/);
    assert.equal(await page.inputValue("#margin-type select"), "CROSSED");
    assert.equal(await page.inputValue("#leverage input"), "10");
  });

  test("closes one position for a double click, and its default exits end with it", async () => {
    await completeForm("order", { type: "MARKET", quantity: 1 });
    await submitForm("order", { side: "SELL", type: "STOP_MARKET", quantity: 1, stopPrice: 110 });
    await dismissFailure(/has reached the trigger price already/);
    await completeForm("order", { stopPrice: 90 });
    await completeForm("order", { type: "TAKE_PROFIT_MARKET", quantity: 1, stopPrice: 110 });
    await waitForText(page, "#orders", /(ends with position.*){2}/);
    await waitForText(page, "#positions", /BTCUSDT.*ETHUSDT/);
    await saveScreenshot(page, "trading-page-exits");
    await repeatInput("#positions button", () => waitForRowCount("positions", 1));
    await waitForRowCount("orders", 0);
  });

  test("cancels one order for a double click, and reports a cancel whose reply is lost", async () => {
    for (const price of [95, 96]) await completeForm("order", { side: "BUY", type: "LIMIT", quantity: 1, price });
    await waitForRowCount("orders", 2);
    await repeatInput("#orders button", () => waitForRowCount("orders", 1));
    await dropReplies("**/fapi/v1/order?*", "DELETE");
    await clickButton(page.locator("#orders button"));
    await waitForRowCount("orders", 0);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForOutcomes();
    assert.equal(await readText(page, "#requests .failed"), "");
  });

  test("cancels the orders of two adjacent rows for two quick clicks", async () => {
    for (const price of [95, 96, 97]) await completeForm("order", { side: "BUY", type: "LIMIT", quantity: 1, price });
    await waitForRowCount("orders", 3);
    const lastRowText = await page.locator("#orders tr").last().textContent();
    await page.locator("#orders").evaluate((element) => element.scrollIntoView({ block: "center" }));
    const boxes = await Promise.all([0, 1].map((index) => page.locator("#orders button").nth(index).boundingBox()));
    const devTools = await page.context().newCDPSession(page);
    await waitForClickInterval();
    await listRequests();
    // The clicks are near the rows' common edge, and the page handles the second after the first cancel's reply.
    await page.evaluate(() => {
      const { setTimeout } = window;
      window.setTimeout = (action, delayMs) => setTimeout(action, delayMs === 700 ? 10_000 : delayMs);
      window.restoreTimers = () => (window.setTimeout = setTimeout);
    });
    const startTimeMs = Date.now();
    for (const [index, y] of [boxes[0].y + boxes[0].height - 3, boxes[1].y + 3].entries()) {
      const event = {
        x: boxes[0].x + 10,
        y,
        button: "left",
        clickCount: 1,
        timestamp: (startTimeMs + 200 * index) / 1e3,
      };
      for (const type of ["mousePressed", "mouseReleased"])
        await devTools.send("Input.dispatchMouseEvent", { type, ...event });
      await waitForOutcomes();
      await page.evaluate(() => window.restoreTimers());
      await sleep(500);
    }
    await devTools.detach();

    assert.equal((await listRequests()).length, 2);
    await waitForRowCount("orders", 1);
    assert.equal(await page.locator("#orders tr").last().textContent(), lastRowText);
    await clickButton(page.locator("#orders button"));
    await waitForRowCount("orders", 0);
  });

  test("shows each key's secret until it is revoked, and revokes one key for a double click", async () => {
    await dropReplies("**/lucerna/v1/keys?*", "POST");
    await submitForm("add-key");
    await waitForText(page, "#requests .pending", /outcome not yet known/);
    await page.reload();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await clickButton(page.getByRole("button", { name: "Send again" }));
    await waitForText(page, "#new-key", /Secret: \S+/);
    await waitForRowCount("keys", 1);
    await repeatInput("#add-key button", () => waitForRowCount("keys", 2));
    assert.equal(await page.locator("#new-key pre").count(), 2);
    await repeatInput("#keys button", () => waitForRowCount("keys", 1));
    assert.equal(await page.locator("#new-key pre").count(), 1);
  });

  test("asks before it sends an old request", async () => {
    await page.route(/\/v1\/(order|deposit)\?/, (route) => route.abort());
    await submitForm("order", { type: "MARKET", quantity: 0.25 });
    await submitForm("deposit", { amount: 50 });
    await waitForText(page, "#requests .pending", /(outcome not yet known.*){2}/);
    await page.evaluate(() => {
      for (const key of Object.keys(localStorage).filter((name) => name.startsWith("request:"))) {
        const request = JSON.parse(localStorage[key]);
        localStorage[key] = JSON.stringify({ ...request, createTimeMs: request.createTimeMs - 2 * 60_000 });
      }
    });
    await page.reload();
    await waitForText(page, "#requests .pending", /(Paused.*){2}/);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.setViewportSize({ width: 360, height: 800 });
    await saveScreenshot(page, "trading-page-paused");
    await page.setViewportSize({ width: 1280, height: 800 });
    await clickButton(page.locator(".pending", { hasText: "MARKET" }).getByText("Discard"));
    await dismissFailure(/no longer sent, but it may have executed/);
    await clickButton(page.getByRole("button", { name: "Send again" }));
    await waitForText(page, "#transfers", /DEPOSIT 50\.0/);
    await page.reload();
    await waitForText(page, "#positions", /ETHUSDT/);
    assert.doesNotMatch(await readText(page, "#positions, #requests"), /BTCUSDT/);
  });

  test("marks a liquidation and a cut history", async () => {
    await page.selectOption("#market", "ETHUSDT");
    await deployment.run("price", "ETHUSDT", 82, "--key", maker.key);
    await waitForText(page, "#fills", /SELL .*liquidation or deleveraging/);
    await page.selectOption("#market", "BTCUSDT");
    while ((await page.locator("#income tr").count()) <= 20) {
      await completeForm("order", { type: "MARKET", quantity: 0.1 });
    }
    await completeForm("order", { type: "MARKET", quantity: 0.1 });
    await waitForText(page, "#income-note", /older ones are not shown/);
    await waitForText(page, "#transfers", /DEPOSIT 1000\.50/);
  });

  test("shows the transfers and the income while the fills cannot be read", async () => {
    await page.route(/userTrades/, (route) => route.fulfill({ status: 400, json: { code: -1127, msg: "A gap." } }));
    await page.reload();
    await waitForText(page, "#transfers", /DEPOSIT 1000\.50/);
    await waitForText(page, "#income-note", /older ones are not shown/);
    await page.unroute(/userTrades/);
  });

  test("says that a list ends at a gap in the archive", async () => {
    const row = { time: Date.now(), info: "WITHDRAWAL", symbol: "", income: "-3", completeFromTime: Date.now() };
    await page.route(/incomeType=TRANSFER/, (route) => route.fulfill({ json: [row] }));
    await page.reload();
    await waitForText(page, "#transfers-note", /history before that is incomplete/);
    await page.unroute(/incomeType=TRANSFER/);
  });

  test("leaves most of a phone's screen free of errors", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    for (let index = 0; index < 6; index++) await submitForm("withdraw", { amount: "1,000" });
    assert.equal(await page.locator("#requests .failed").count(), 6);
    assert.ok((await page.locator("#requests").boundingBox()).height <= 160);
  });
});

test("leaves a gateway that refuses a call", async () => {
  firstUserPage = page;
  page = await openPage(1280);
  await importKeyText(await createKeyFile());
  await completeForm("faucet", { amount: 100 });
  await completeForm("deposit", { amount: 100 });
  await waitForText(page, "#balances", /Equity 100\.00/);
  const origins = new Set();
  let refusingOrigin;
  await page.route("**/fapi/v1/leverage?*", (route) => {
    const { origin } = new URL(route.request().url());
    origins.add(origin);
    if (origin !== (refusingOrigin ??= origin)) return route.fallback();
    const json = { code: -1008, msg: "refused: the exchange is unavailable" };
    return route.fulfill({ status: 503, json, headers: { "access-control-allow-origin": "*" } });
  });
  await completeForm("leverage", { leverage: 10 });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.ok(origins.size > 1);
});

test("stays at a refusing gateway if no other reaches the operators", async () => {
  const origins = new Set();
  const headers = { "access-control-allow-origin": "*" };
  await page.route("**/v1/system/status", (route) => route.fulfill({ json: { status: 1 }, headers }));
  await page.route("**/fapi/v1/leverage?*", (route) => {
    origins.add(new URL(route.request().url()).origin);
    return route.fulfill({ status: 503, json: { code: -1008, msg: "refused: the exchange is unavailable" }, headers });
  });
  // The reload discards any probe that started before these routes.
  await page.reload();
  await waitForText(page, "#balances", /Equity 100\.00/);
  for (let attempt = 0; attempt < 3; attempt++) {
    await submitForm("leverage", { leverage: 5 });
    await dismissFailure(/refused/i);
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.equal(origins.size, 1);
});

test("offers no Discard for a withdrawal that has executed, and finds its outcome", async () => {
  // The nonce is 45 s old when it is made, so it soon expires.
  await dropReplies("**/withdraw/apply?*", "POST");
  await page.evaluate(() => {
    const getTimeMs = Date.now;
    const form = document.getElementById("withdraw");
    form.addEventListener("submit", () => (Date.now = () => getTimeMs() - 45_000), { capture: true });
    const { setItem } = Storage.prototype;
    Storage.prototype.setItem = function (key, value) {
      if (key.startsWith("request:")) Date.now = getTimeMs;
      setItem.call(this, key, value);
    };
  });
  await submitForm("withdraw", { amount: 2 });
  await waitForText(page, "#transfers", /WITHDRAWAL -2\.000000/);
  await waitForText(page, "#requests .pending", /Paused, outcome not known: Withdraw 2/);
  assert.equal(await page.getByRole("button", { name: "Discard" }).count(), 0);

  await page.unrouteAll({ behavior: "ignoreErrors" });

  await waitForText(page, "#requests .done", /Withdraw 2: done/);
  assert.equal(await page.locator("#transfers tr", { hasText: "-2.000000" }).count(), 1);
  await page.reload();
});

test("shows a paused withdrawal in each tab, and executes it once if the user sends it again", async () => {
  const otherTab = await page.context().newPage();
  await otherTab.goto(pageUrl);
  await waitForText(otherTab, "#balances", /Equity 98\.00/);
  // The request is 65 s old when it is made, and no attempt arrives.
  await page.route(/\/v1\/(time|capital\/withdraw\/apply)\?/, (route) => route.abort());
  await page.evaluate(() => {
    const getTimeMs = Date.now;
    Date.now = () => getTimeMs() - 65_000;
  });
  await submitForm("withdraw", { amount: 7 });
  await waitForText(otherTab, "#requests .pending", /Paused.*Withdraw 7/);
  await page.goto("about:blank");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(pageUrl);
  await waitForText(page, "#requests .pending", /Paused, not executed: Withdraw 7/);
  pausedEntries = await page.evaluate(() => Object.entries(localStorage));

  await clickButton(page.getByRole("button", { name: "Send again" }));

  await page.locator("#requests .pending").waitFor({ state: "detached" });
  await waitForText(page, "#transfers", /WITHDRAWAL -7\.000000/);
  assert.equal(await page.locator("#transfers tr", { hasText: "-7.000000" }).count(), 1);
  assert.equal(await readText(otherTab, "#requests .failed"), "");
  await otherTab.close();
});

test("repeats the renewed withdrawal if a crash has restored the paused one in localStorage", async () => {
  await page.evaluate((entries) => entries.forEach(([key, text]) => localStorage.setItem(key, text)), pausedEntries);
  await page.reload();
  await waitForText(page, "#requests .pending", /Paused.*Withdraw 7/);
  const success = page.waitForResponse((response) => response.url().includes("/withdraw/apply?") && response.ok());

  await clickButton(page.getByRole("button", { name: "Send again" }));

  // The id is the account's withdrawn total.
  assert.equal((await (await success).json()).id, "9000000");
  await page.locator("#requests .pending").waitFor({ state: "detached" });
  await page.context().close();
  page = firstUserPage;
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
  await clickButton(page.locator("#orders tr", { hasText: "93.00" }).locator("button"));
  await waitUntil("the order is cancelled", async () => (await countOrders("93.00")) === 0);
  await clickButton(page.locator("#positions button"));
  await waitForText(page, "#positions", /Margin$/);
  await waitUntil("the stop ends with its position", async () => (await countOrders("90.00")) === 0);

  await completeForm("add-key");
  await waitForText(page, "#new-key", /Secret: \S+/);
  await clickButton(page.locator("#keys button"));
  await waitForText(page, "#keys", /Scopes$/);

  await completeForm("withdraw", { amount: 25 });
  await waitUntil("the claim is paid", async () => {
    await submitForm("claim");
    await page.locator("#claim button:enabled").waitFor();
    if (!(await readText(page, "#requests .failed"))) return true;
    await dismissFailure(/Nothing (is left )?to claim|refused/i);
    return /Wallet 424\.500000/.test(await readText(page, "#wallet"));
  });
  await waitForText(page, "#wallet", /Wallet 424\.500000/);
  await waitForText(page, "#income", /WITHDRAWAL -25\.000000/);
});

test("asks before it sends the pending order of a tab that is closed", async () => {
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
  await waitForText(page, "#requests .pending", /Paused, outcome not known: LIMIT BUY 1/);
  await page.reload();
  await page.waitForResponse(/v1\/order\?.*origClientOrderId/);
  await waitForText(page, "#orders", /91\.00/);
  assert.equal(await countOrders("94.00"), 0);

  await clickButton(page.getByRole("button", { name: "Send again" }));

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

test("learns of the gateways that are added while it is open", async () => {
  const visitor = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
  await visitor.clock.install();
  await visitor.goto(pageUrl);
  await visitor.locator("#welcome").waitFor({ timeout: 120_000 });
  await Promise.all([visitor.waitForRequest(/v1\/gateways/, { timeout: 120_000 }), visitor.clock.fastForward(60_000)]);
  await visitor.close();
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
    await waitForText(page, "#requests .failed", /must be a positive number|with at most 6 decimals/);
    await clickButton(page.locator("#requests .failed button"));
  }
  assert.deepEqual(problems, []);
});

let settlementText;

test("opens an account by its number in a new browser while the registry is down", async () => {
  settlementText = await page.evaluate(() => localStorage.getItem("settlement"));
  const accountId = await page.evaluate(() => localStorage.getItem("accountId"));
  page = await openPage(1280);
  await importKeyText(keyFileText);
  await submitForm("open-account", { accountId: 999_999 });
  await dismissFailure(/not an unrevoked key/);
  await completeForm("open-account", { accountId });
  await waitForText(page, "#orders", /91\.00/);
  assert.equal(await page.locator("[data-source=keys].stale").count(), 1, "the key list is marked as not current");
  for (const id of ["add-key", "withdraw", "claim"]) assert.ok(await page.locator(`#${id} button`).isDisabled(), id);
  assert.deepEqual(problems, []);
});

test("asks for the account's number in a browser that has seen only the registry's settings", async () => {
  const accountId = await page.evaluate(() => localStorage.getItem("accountId"));
  await page.evaluate((text) => {
    localStorage.removeItem("accountId");
    localStorage.setItem("settlement", text);
  }, settlementText);
  await page.reload();
  await completeForm("open-account", { accountId });
  await waitForText(page, "#keys", /Revoke/);
  assert.deepEqual(problems, []);
});
