// The demo, from the distribution archive and from a fresh clone, seen through its console in a real browser.
import assert from "node:assert/strict";
import { get } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { launchBrowser, openConsole } from "./browser.js";
import {
  Deployment,
  ROOT,
  createTemporaryDirectory,
  removeDirectory,
  runProgram,
  startDemo,
  waitUntil,
} from "./deployment.js";

async function runDemo(install, check) {
  const [installDirectory, workDirectory] = [createTemporaryDirectory(), createTemporaryDirectory()];
  try {
    await install(installDirectory);
    const demo = await startDemo(join(installDirectory, "bin", "lucerna"), workDirectory);
    await check(demo.consoleUrl, new Deployment(demo.deploymentDirectory)).finally(demo.stop);
  } finally {
    [installDirectory, workDirectory].forEach(removeDirectory);
  }
}

test("a clone builds itself and trades", () =>
  runDemo(
    (directory) => runProgram("git", ["clone", "--quiet", `file://${ROOT}`, directory]),
    (url) => waitUntil("a trade prints", async () => (await (await fetch(`${url}api/markets/1`)).json()).trades),
  ));

test("the archive trades, and its console shows the cluster", () =>
  runDemo(
    async (directory) => {
      const archive = (await runProgram(join(ROOT, "bin", "package"))).stdout.trim();
      await runProgram("tar", ["-xzf", archive, "--strip-components=1", "-C", directory]);
    },
    async (url, deployment) => {
      const browser = await launchBrowser();
      try {
        const problems = [];
        const page = await openConsole(browser, url, problems);

        await page.locator("#operators td", { hasText: "LEADER" }).waitFor();
        await page.locator("#rate", { hasText: /^[1-9]/ }).waitFor();
        await page.locator("#p99", { hasText: /p99 ≤ (?!0\.00)/ }).waitFor();
        await page
          .locator("#checkpoints td", { hasText: /^[0-9a-f]{64}$/ })
          .first()
          .waitFor();
        const secondSymbol = await page.locator("#market option").nth(1).textContent();
        await page.locator("#market").selectOption({ label: secondSymbol });
        await page.waitForResponse(`${url}api/markets/2`);
        await page.locator("#book td", { hasText: "bid" }).first().waitFor();
        await page.locator("#trades td").first().waitFor();
        await page.locator("#trades tr").nth(19).waitFor();
        await page.locator("#trades-start", { hasText: "Latest trades" }).waitFor();
        assert.equal(await page.locator("#operators tr").count(), 3);

        await deployment.run("admin", "set-mode", "halted");
        await page.locator("#headline", { hasText: "Trading has stopped" }).waitFor();
        await deployment.run("admin", "set-mode", "open");
        await page.locator("#headline", { hasText: "Trading is running" }).waitFor({ timeout: 60_000 });
        assert.deepEqual(problems, []);
      } finally {
        await browser.close();
      }
      assert.equal((await fetch(`${url}api/cluster`, { method: "POST" })).status, 403);
      const foreign = await new Promise((resolve) => get(url, { headers: { host: "example.test" } }, resolve));
      assert.equal(foreign.resume().statusCode, 403);
    },
  ));
