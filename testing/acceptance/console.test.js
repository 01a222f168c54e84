// The console in a browser, during faults and upgrades of one real exchange. The tests run in order. Each holds a
// state until the page shows it, so none depends on timing.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { launchBrowser, openConsole, readText, saveScreenshot, waitForText } from "./browser.js";
import { Deployment, createTemporaryDirectory, removeDirectory, waitUntil } from "./deployment.js";
import { Servers } from "./servers.js";

const PRICES = { BTCUSDT: 100, ETHUSDT: 20 };
const DISTANT_EPOCH = 100_000;
const deployment = new Deployment(createTemporaryDirectory());
const servers = new Servers(deployment);
process.env.LUCERNA_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC";
const problems = [];
let browser, page, url, maker, taker, unfinishedScenario;

const expectText = (selector, pattern) => waitForText(page, selector, pattern);
const expectRow = (table, key, pattern) => expectText(`#${table} [data-key="${key}"]`, pattern);
const expectRunning = () => expectText("#headline", /^Trading is running/);
const listOperators = (generation) => [0, 1, 2].map((id) => `operator-${generation}-${id}`);
const startServers = (names, options) => Promise.all(names.map((name) => servers.startServer(name, options)));
const createCluster = () => deployment.run("upgrade", "start", "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1");
const waitForLeader = () =>
  waitUntil("the page names a leader", async () => (await readText(page, "#reason")).match(/(\S+) leads/)?.[1]);

async function executeTrade(symbol) {
  await deployment.run("order", "place", symbol, "buy", 1, PRICES[symbol], "--key", taker.key);
}

async function createTrader() {
  const trader = await deployment.createAccount("read,trade");
  await deployment.run("wallet", "--account", trader.account, "--fund", 100_000);
  await deployment.run("deposit", "--account", trader.account, "--amount", 100_000);
  await waitUntil("the deposit is credited", async () =>
    (await deployment.run("account", "--key", trader.key)).includes("100000"),
  );
  return trader;
}

async function createMarkets() {
  const oracle = deployment.createAccount("read,oracle");
  for (const symbol of Object.keys(PRICES)) {
    await deployment.run("admin", "set-market", symbol, "--tick=0.01", "--lot=0.001", "index_timeout_ms=0");
  }
  const { key } = await oracle;
  await Promise.all(
    Object.entries(PRICES).map(([symbol, price]) => deployment.run("price", symbol, price, "--key", key)),
  );
}

/** Adds a test that fails at once after an earlier failure, which leaves the exchange in an unknown state. */
function addScenario(name, runScenario) {
  test(name, async () => {
    assert.equal(unfinishedScenario, undefined, "an earlier scenario has failed");
    unfinishedScenario = name;
    await runScenario();
    unfinishedScenario = undefined;
  });
}

describe("the console", () => {
  before(async () => {
    await deployment.run(
      "init",
      "--base-port=0",
      "--epoch-s=2",
      "--election-timeout-ms=300",
      "--faucet",
      "--gateways=127.0.0.1",
    );
    await startServers(servers.listNames());
    [browser, url] = await Promise.all([launchBrowser(), servers.startConsole()]);
    page = await openConsole(browser, url, problems);
    await expectText("#banner", /Trading has stopped No market is listed/);
    await expectRow("servers", "registry", / READY/);
    [maker, taker] = await Promise.all([createTrader(), createTrader(), createMarkets()]);
    await Promise.all(
      Object.entries(PRICES).map(([symbol, price]) =>
        deployment.run("order", "place", symbol, "sell", 500, price, "--key", maker.key),
      ),
    );
  });

  after(async () => {
    await browser?.close();
    await servers.close();
    removeDirectory(deployment.directory);
  });

  addScenario("shows every kind of server, and each is a scrape target", async () => {
    await expectText("#banner.good", /Trading is running Cluster 1 is active, .* 2 of 2 markets are open/);
    await expectText("#servers", /registry READY .* gateway-0 READY .* archive-0 READY position/);
    for (const { targets } of JSON.parse(deployment.readFile("prometheus-targets.json"))) {
      assert.match(await (await fetch(`http://${targets[0]}/metrics`)).text(), /# TYPE lucerna_/);
    }
  });

  addScenario("gives each tab its market's trades, and clears the panel on a switch", async () => {
    const secondPage = await openConsole(browser, url, problems);
    await waitForText(secondPage, "#book", /ask 100\.00/);
    await secondPage.route("**/api/markets/2", (route) => route.abort());
    await secondPage.locator("#market").selectOption({ label: "ETHUSDT" });
    assert.equal(await readText(secondPage, "#mark, #book, #trades"), "");
    await secondPage.unrouteAll();
    await waitForText(secondPage, "#book", /ask 20\.00/);

    await Promise.all(Object.keys(PRICES).map(executeTrade));
    await waitForText(secondPage, "#trades", /^\S+ buy 20\.00 1\.000$/);
    await expectText("#trades", /^\S+ buy 100\.00 1\.000$/);
    await secondPage.close();
  });

  addScenario("says where the list of trades starts", () => expectText("#trades-start", /^Trades since \S+$/));

  addScenario("keeps a whole digest selected while checkpoints arrive", async () => {
    const secondPage = await openConsole(browser, url, problems);
    const json = await waitUntil("two checkpoints are registered", async () => {
      const body = await (await fetch(`${url}api/cluster`)).json();
      return body.registry?.checkpoints.length > 1 && body;
    });
    const [newer, older] = json.registry.checkpoints;
    json.registry.checkpoints = [older];
    await secondPage.route("**/api/cluster", (route) => route.fulfill({ json }));
    await secondPage.reload();
    await secondPage.getByText(older.checkpoint.stateDigest).click();
    json.registry.checkpoints = [newer, older];
    await secondPage.getByText(newer.checkpoint.stateDigest).waitFor();
    assert.equal((await secondPage.evaluate(() => String(getSelection()))).trim(), older.checkpoint.stateDigest);
    await secondPage.close();
  });

  addScenario("names the market of a stale index, as the metrics do", async () => {
    await deployment.run("admin", "set-market", "ETHUSDT", "index_timeout_ms=1");
    await expectText("#alarms", /ETHUSDT The index is stale/);
    const gateway = JSON.parse(deployment.readFile("prometheus-targets.json")).find(
      ({ labels }) => labels.job === "lucerna-gateway",
    );
    await waitUntil("the metrics name the market", async () =>
      /is_index_stale\{market="BTCUSDT"} 0.*is_index_stale\{market="ETHUSDT"} 1/s.test(
        await (await fetch(`http://${gateway.targets[0]}/metrics`)).text(),
      ),
    );
    await deployment.run("admin", "set-market", "ETHUSDT", "index_timeout_ms=0");
  });

  addScenario("reports halted markets, as the command does", async () => {
    await deployment.run("admin", "set-mode", "halted");
    await expectText("#banner.bad", /Trading has stopped Every market is HALTED/);
    assert.match(await deployment.run("cluster", "status"), /Trading: STOPPED\. Every market is HALTED/);
    await deployment.run("admin", "set-mode", "open");
    await expectRunning();
  });

  addScenario("reports one halted market and paused withdrawals", async () => {
    await deployment.run("admin", "set-mode", "halted", "ETHUSDT");
    await expectText("#banner.warning", /Trading is restricted .* 1 of 2 markets are open/);
    await deployment.run("admin", "set-withdrawals", "paused");
    await expectText("#alarms", /withdrawals They are paused/);
    await saveScreenshot(page, "restricted");
    await deployment.run("admin", "set-mode", "open", "ETHUSDT");
    await deployment.run("admin", "set-withdrawals", "open");
    await expectText("#banner.good", /Trading is running/);
  });

  addScenario("shows no mark for a market without a price, and drops a market that no longer exists", async () => {
    await deployment.run("admin", "set-market", "SOLUSDT", "--tick=0.01", "--lot=0.001", "index_timeout_ms=0");
    const secondPage = await openConsole(browser, url, problems);
    await secondPage.locator("#market").selectOption({ label: "SOLUSDT" });
    await waitForText(secondPage, "#mark", /^no price, OPEN$/);
    const json = await (await fetch(`${url}api/cluster`)).json();
    json.markets.pop();
    await secondPage.route("**/api/cluster", (route) => route.fulfill({ json }));
    await waitForText(secondPage, "#market", /^BTCUSDT\s*ETHUSDT$/);
    await waitForText(secondPage, "#mark", /^mark 100\.00, OPEN$/);
    await secondPage.close();
    await deployment.run("price", "SOLUSDT", 5, "--key", (await deployment.createAccount("read,oracle")).key);
  });

  addScenario("does not call the active cluster's handoff pending", async () => {
    const secondPage = await openConsole(browser, url, problems);
    const json = await (await fetch(`${url}api/cluster`)).json();
    json.status.exchange.clusters[0].announcements = [{ handoffEpoch: 7, state: "PENDING" }];
    await secondPage.route("**/api/cluster", (route) => route.fulfill({ json }));
    await waitForText(secondPage, "#clusters", /^1 ACTIVE epoch 7: done, no checkpoint yet$/);
    await secondPage.close();
  });

  addScenario("reports an isolated leader, and a partition without a majority", async () => {
    const leader = await waitForLeader();
    servers.setPartition((names) => names.includes(leader));
    await expectText("#alarms", new RegExp(`${leader} \\(active cluster 1\\) This operator has had no leader`));
    await expectText("#banner.warning", new RegExp(`Trading is running, .* (?!${leader})\\S+ leads`));
    servers.setPartition(() => true);
    await expectText("#banner.bad", /Trading has stopped Cluster 1 has no leader, although 3 of 3 operators can vote/);
    await expectText("[data-source=registry]:not(.stale) #checkpoint-age", /^none new for ([4-9]|\d\d+) s$/);
    await saveScreenshot(page, "partition");
    servers.setPartition(() => false);
    await expectRunning();
  });

  addScenario("updates the other panels while the registry is frozen, and keeps its last data", async () => {
    servers.sendSignal("registry", "SIGSTOP");
    const leader = await waitForLeader();
    await servers.killProcesses(leader);
    await expectText("[data-source=registry].stale", /STALE, \d+ s ago .* [0-9a-f]{64}/);
    await expectText(`section:not(.stale) [data-key="${leader}"]`, /UNREACHABLE/);
    await expectRunning();
    await servers.killProcesses("registry");
    await expectText("#alarms", /registry It does not answer\. Deposits, claims and checkpoints wait/);
    await expectText("#headline", /^Trading is running, but deposits and claims wait$/);
    await expectRow("clusters", 1, /^1 ACTIVE$/);
    assert.doesNotMatch(await readText(page, "body"), /Exception|NaN|undefined/);
    await saveScreenshot(page, "registry-down");
    await startServers(["registry", leader]);
    await expectRow("operators", leader, /FOLLOWER|LEADER/);
  });

  addScenario("shows no lag for an archive that does not answer", async () => {
    await servers.killProcesses("archive-0");
    await expectRow("servers", "archive-0", /^archive-0 UNREACHABLE position [\d,]+ (< )?\d+ s ago$/);
    await startServers(["archive-0"]);
    await expectRow("servers", "archive-0", /READY position [\d,]+, lag /);
  });

  addScenario("reports a lost majority, a loading operator and lost gateways", async () => {
    await servers.killProcesses("operator-1-1", "operator-1-2");
    await expectText("#banner.bad", /Trading has stopped Cluster 1 has no majority: 1 of 3 operators can vote/);
    await expectText("#p99", /^p99: none$/);

    // With an empty disk and no peer, the operator cannot finish loading.
    await servers.killProcesses("operator-1-0");
    ["data", "snapshots"].forEach((name) => removeDirectory(join(deployment.directory, name, "operator-1-1")));
    await startServers(["operator-1-1"]);
    await expectRow("operators", "operator-1-1", /^operator-1-1 LOADING active (< )?\d s ago$/);
    await saveScreenshot(page, "majority-lost");

    await servers.killProcesses("gateway-0");
    await startServers(["operator-1-0", "operator-1-2"]);
    // Without the third disk and the gateway, the two operators cannot rule out a rollback of their disks.
    await expectText("#alarms", /Orders are refused, .* Start either operator-1-1 or gateway-0/);
    await expectText("#banner.bad", /Trading has stopped Cluster 1 has no majority: 0 of 3 operators can vote/);
    await startServers(["gateway-0"]);
    await expectRunning();

    await servers.killProcesses("gateway-0");
    await expectText("#banner.bad", /Trading has stopped No gateway answers/);
    await expectText("#rate", /^unknown$/);
    await expectText("[data-source=market].stale", /STALE.* ask 100\.00/);
    await startServers(["gateway-0"]);
    await expectRunning();
  });

  addScenario("starts the list of trades again after it may have missed some", async () => {
    await expectText("[data-source=market]:not(.stale)", /ask 100\.00/);
    await executeTrade("BTCUSDT");
    await expectText("#trades", /100\.00 1\.000/);
    await servers.killProcesses("gateway-0");
    await expectText("[data-source=market].stale", /STALE.* 100\.00 1\.000/);
    await startServers(["gateway-0"]);
    await expectText("[data-source=market]:not(.stale)", /ask 100\.00/);
    assert.equal(await readText(page, "#trades"), "");
  });

  addScenario("marks the load as stale while no gateway answers", async () => {
    await servers.killProcesses("gateway-0");
    await expectText("[data-source=load].stale", /STALE/);
    await startServers(["gateway-0"]);
    await expectRunning();
  });

  addScenario("follows an upgrade, and names the standby in its alarms", async () => {
    await createCluster();
    assert.ok(servers.listNames().includes("operator-2-0"));
    await expectText("#clusters", /^2 STANDBY UNREACHABLE 1 ACTIVE$/);
    await startServers(listOperators(2));
    await expectRow("clusters", 2, /^2 STANDBY READY$/);
    await expectText("#operators", /(operator-2-\d STANDBY .*){3}/);

    await servers.killProcesses("operator-2-2");
    await expectText("#alarms .warning", /operator-2-2 \(standby cluster 2\) It does not answer/);
    await expectText("#alarms .warning", /\(standby cluster 2\) One more failure loses the majority/);
    await saveScreenshot(page, "standby-down");
    await startServers(["operator-2-2"]);

    // On a slow machine the old cluster can abort a handoff. It is then announced again, as `upgrade run` does.
    await waitUntil("the handoff is complete", async () => {
      const { stage } = JSON.parse(await deployment.run("upgrade", "status", "--json"));
      if (["READY", "ABORTED"].includes(stage)) await deployment.run("upgrade", "announce").catch(console.error);
      return stage === "COMPLETE";
    });
    await expectText("#clusters", /^2 ACTIVE COMPLETE .*epoch \d+: confirmed 1 SUPERSEDED$/);
  });

  addScenario("takes the active cluster from a gateway if neither the registry nor an operator answers", async () => {
    const names = ["registry", ...listOperators(1), ...listOperators(2)];
    await expectText("#banner", /Trading is running.* Cluster 2 is active/);
    await page.close();
    // A new console has none of the registry's records.
    await servers.killProcesses("console", ...names);
    url = await servers.startConsole();
    page = await openConsole(browser, url, problems);
    await expectText("#banner.bad", /Cluster 2 has no majority/);
    await startServers(names);
    await expectRunning();
    await expectText("#clusters", /^2 ACTIVE COMPLETE .*confirmed 1 SUPERSEDED$/);
    await expectText("#operators", /(operator-1-\d RETIRED .*){3}/);
  });

  addScenario("shows a retired cluster", async () => {
    await waitUntil("the restarted cluster can be retired", () =>
      deployment.run("upgrade", "retire").catch(console.error),
    );
    await servers.killProcesses(...listOperators(1));
    await expectRow("clusters", 1, /^1 RETIRED$/);
    await expectText("#banner", /Trading is running.* Cluster 2 is active/);
    assert.ok(!servers.listNames().includes("operator-1-0"));
  });

  addScenario("gives each cluster its own handoff when a second upgrade is aborted", async () => {
    const expectClusters = (newest) =>
      expectText("#clusters", new RegExp(`^3 STANDBY ${newest} 2 ACTIVE COMPLETE .*confirmed 1 RETIRED$`));
    await createCluster();
    // This cluster diverges only at the next scenario's first fill.
    await startServers(listOperators(3), { isDivergent: true });
    await expectClusters("READY");
    await deployment.run("upgrade", "announce", "--force", "--epoch", DISTANT_EPOCH);
    await expectClusters(`ANNOUNCED epoch ${DISTANT_EPOCH}: pending`);
    await deployment.run("upgrade", "abort");
    await expectClusters(`ABORTED epoch ${DISTANT_EPOCH}: aborted the handoff was ABORTED.*`);
    await saveScreenshot(page, "aborted");
  });

  addScenario("reports a diverged cluster", async () => {
    await executeTrade("BTCUSDT");
    await expectText("#alarms .warning", /(\(standby cluster 3\) This operator diverged.*){2}/);

    // The stage must outlast the epochs without a fill, which the cluster reproduces.
    const readLatestEpoch = async () => parseInt(await readText(page, "#checkpoints"));
    const divergedEpoch = await readLatestEpoch();
    await waitUntil("three further epochs end", async () => (await readLatestEpoch()) >= divergedEpoch + 3);
    await expectText("#clusters .bad", /^3 STANDBY DIVERGED .* This operator diverged/);
    await expectRunning();
    await saveScreenshot(page, "diverged");
  });

  addScenario("marks everything stale when its own server is frozen or killed", async () => {
    for (const signal of ["SIGSTOP", "SIGKILL"]) {
      await expectRunning();
      servers.sendSignal("console", signal);
      await expectText("#banner.warning", /Trading status is unknown The console's server does not answer/);
      await expectText("section:not(.stale)", /^$/);
      await saveScreenshot(page, "console-down");
      servers.sendSignal("console", "SIGCONT");
    }
  });

  addScenario("shows only the new exchange after the directory is created again", async () => {
    const nextUrl = await servers.startConsole();
    const nextPage = await openConsole(browser, nextUrl, problems);
    await waitForText(nextPage, "#market", /BTCUSDT/);
    await servers.killProcesses(...servers.listNames());
    removeDirectory(deployment.directory);
    // A read of the page fails while it reloads.
    await Promise.all([nextPage.waitForEvent("load"), deployment.run("init", "--base-port=0")]);
    const [, exchangeId] = deployment.readFile("lucerna.toml").match(/exchange_id = ['"](.*)['"]/);
    await waitForText(nextPage, "#exchange", new RegExp(exchangeId));
    await waitForText(nextPage, "#market, #mark, #book, #trades, #checkpoints", /^$/);
    await nextPage.close();
  });

  addScenario("has no script error, and loads nothing from another origin", () => assert.deepEqual(problems, []));
});
