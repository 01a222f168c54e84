// Node reads NODE_EXTRA_CA_CERTS only when it starts, so the scenarios run in a child, after the authority exists.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { Deployment, ROOT, createTemporaryDirectory } from "./deployment.js";

async function runScenarios(context, fileName) {
  const deployment = new Deployment(createTemporaryDirectory());
  await deployment.run("init", "--base-port", 0, "--epoch-s", 3, "--faucet", "--gateways=127.0.0.1,127.0.0.1");
  context.after(() => deployment.close());
  const env = {
    ...process.env,
    NODE_TEST_CONTEXT: undefined,
    LUCERNA_DIR: deployment.directory,
    NODE_EXTRA_CA_CERTS: join(deployment.directory, "ca.pem"),
  };
  const child = spawn(
    process.execPath,
    ["--test", "--test-force-exit", "--test-reporter=spec", join(ROOT, "testing/acceptance", fileName)],
    {
      env,
      stdio: ["ignore", 2, 2],
    },
  );
  assert.deepEqual(await once(child, "exit"), [0, null]);
}

test("CCXT trades through the web API", (context) => runScenarios(context, "ccxt-scenarios.js"));
test("Binance's SDK trades through the web API", (context) => runScenarios(context, "binance-scenarios.js"));
test("the web API follows the definitions of Binance", (context) => runScenarios(context, "conformance-scenarios.js"));
test("a trader opens an account with an own key", (context) => runScenarios(context, "owner-key-scenarios.js"));
