// Measures the web API: offers orders and cancels open loop, half over REST and half over WebSocket, to a running
// deployment with a faucet. Usage: node web-load.js DIRECTORY SYMBOL PRICE QUANTITY RATE SECONDS
// PRICE must be a valid buy price that does not trade. Latency runs from the scheduled time.
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";
import WebSocket from "ws";
import { Deployment } from "./deployment.js";

const WORKER_COUNT = 4;
const WARM_UP_MS = 10_000;
const [directory, symbol, price, quantity, rate, seconds] = isMainThread ? process.argv.slice(2) : workerData.args;
const deployment = new Deployment(directory);

function signParameters(account, parameters) {
  const entries = Object.entries({ ...parameters, timestamp: Date.now() }).sort();
  const query = entries.map((entry) => entry.join("=")).join("&");
  return [...entries, ["signature", createHmac("sha256", account.secret).update(query).digest("hex")]];
}

/** Returns a function that sends one call on an idle keep-alive connection, or on a new one. */
function createRestSender(account, options) {
  const idleSockets = [];
  return (isCancel, parameters, onReply) => {
    const socket = idleSockets.pop() ?? connect(options).setNoDelay().setEncoding("utf8");
    const query = signParameters(account, parameters)
      .map((entry) => entry.join("="))
      .join("&");
    socket.write(
      `${isCancel ? "DELETE" : "POST"} /fapi/v1/order?${query} HTTP/1.1\r\nHost: h\r\nX-MBX-APIKEY: ${account.web_key}\r\n\r\n`,
    );
    let response = "";
    socket.on("data", function readResponse(text) {
      response += text;
      if (response.endsWith("}")) {
        idleSockets.push(socket.off("data", readResponse));
        onReply(JSON.parse(response.slice(response.indexOf("{"))).orderId);
      }
    });
  };
}

async function createWebSocketSender(account, options) {
  const socket = new WebSocket(`wss://${options.host}:${options.port}/ws-fapi/v1`, { ca: options.ca });
  await once(socket, "open");
  const callbacks = new Map();
  let lastId = 0;
  socket.on("message", (text) => {
    const reply = JSON.parse(text);
    callbacks.get(reply.id)(reply.result?.orderId);
    callbacks.delete(reply.id);
  });
  return (isCancel, parameters, onReply) => {
    callbacks.set(++lastId, onReply);
    const params = Object.fromEntries(signParameters(account, { ...parameters, apiKey: account.web_key }));
    socket.send(JSON.stringify({ id: lastId, method: isCancel ? "order.cancel" : "order.place", params }));
  };
}

async function offerLoad({ account, port, protocol }) {
  const createSender = protocol === "rest" ? createRestSender : createWebSocketSender;
  const send = await createSender(account, { host: "127.0.0.1", port, ca: deployment.readFile("ca.pem") });
  const [latenciesMs, openOrderIds] = [[], []];
  const intervalMs = (1_000 * WORKER_COUNT) / rate;
  const startMs = performance.now() + WARM_UP_MS;
  let measuredCount = 0;
  // The rate rises from a twentieth to its full value during the warm-up.
  const getIntervalMs = (timeMs) => intervalMs / Math.min(1, Math.max(0.05, 1 + (timeMs - startMs) / WARM_UP_MS));
  for (let dueMs = performance.now(), index = 0; dueMs < startMs + seconds * 1_000; dueMs += getIntervalMs(dueMs)) {
    do await new Promise(setImmediate);
    while (performance.now() < dueMs);
    const [scheduledMs, orderId] = [dueMs, openOrderIds.pop()];
    const order = { symbol, side: "BUY", type: "LIMIT", price, quantity, newClientOrderId: `load-${index++}` };
    measuredCount += Number(scheduledMs >= startMs);
    send(orderId !== undefined, orderId ? { symbol, orderId } : order, (repliedOrderId) => {
      if (repliedOrderId && scheduledMs >= startMs) latenciesMs.push(performance.now() - scheduledMs);
      if (repliedOrderId && !orderId) openOrderIds.push(repliedOrderId);
    });
  }
  await sleep(1_000);
  return { protocol, latenciesMs, failedCount: measuredCount - latenciesMs.length };
}

if (isMainThread) {
  const ports = deployment.listWebPorts();
  const plans = [];
  for (let index = 0; index < WORKER_COUNT; index++) {
    plans.push({
      account: await deployment.createAccount("read,trade"),
      port: ports[index % ports.length],
      protocol: index % 2 ? "rest" : "websocket",
    });
    const { account } = plans[index].account;
    await deployment.run("admin", "set-limits", account, "--max-open-orders", 0, "--requests-per-second", rate);
    await deployment.run("wallet", "--account", account, "--fund", 1_000_000);
    await deployment.run("deposit", "--account", account, "--amount", 1_000_000);
  }
  console.log(`The measurement starts at ${new Date(Date.now() + WARM_UP_MS).toISOString()}`);
  const workers = plans.map(
    (plan) => new Worker(new URL(import.meta.url), { workerData: { ...plan, args: process.argv.slice(2) } }),
  );
  const results = (await Promise.all(workers.map((worker) => once(worker, "message")))).flat();
  for (const protocol of ["rest", "websocket"]) {
    const own = results.filter((result) => result.protocol === protocol);
    const sorted = Float64Array.from(own.flatMap((result) => result.latenciesMs)).sort();
    const [p50Ms, p99Ms, p999Ms] = [0.5, 0.99, 0.999].map((share) =>
      sorted[Math.floor(sorted.length * share)]?.toFixed(2),
    );
    const failedCount = own.reduce((sum, result) => sum + result.failedCount, 0);
    console.log(JSON.stringify({ protocol, acknowledgedCount: sorted.length, failedCount, p50Ms, p99Ms, p999Ms }));
  }
  process.exit();
} else {
  parentPort.postMessage(await offerLoad(workerData));
}
