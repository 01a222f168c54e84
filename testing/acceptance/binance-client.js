// Binance's own SDK, unmodified, with every URL pointed at a loopback gateway.
import assert from "node:assert/strict";
import { DerivativesTradingUsdsFutures } from "@binance/derivatives-trading-usds-futures";

const TIMEOUT_MS = 60_000;

export function createClient(account, webPort) {
  const host = `127.0.0.1:${webPort}`;
  const options = { apiKey: account.web_key, apiSecret: account.secret, timeout: TIMEOUT_MS };
  const sdk = new DerivativesTradingUsdsFutures({
    configurationRestAPI: { ...options, basePath: `https://${host}` },
    configurationWebsocketAPI: { ...options, wsURL: `wss://${host}/ws-fapi/v1` },
    configurationWebsocketStreams: { wsURL: `wss://${host}` },
  });
  return { sdk, host, callRest: async (method, parameters) => (await sdk.restAPI[method](parameters)).data() };
}

/** Returns an array that grows with the events of a stream. */
export function collectEvents(stream) {
  const events = [];
  stream.on("message", (event) => events.push(event));
  return events;
}

/** Applies depth events to a snapshot by Binance's documented procedure, and fails where that would start over. */
export function buildBook(snapshot, events) {
  const [bids, asks] = [new Map(snapshot.bids), new Map(snapshot.asks)];
  let lastUpdateId;
  for (const event of events.filter(({ u }) => u >= snapshot.lastUpdateId)) {
    if (lastUpdateId === undefined) {
      assert.ok(event.U <= snapshot.lastUpdateId, `U=${event.U} exceeds lastUpdateId=${snapshot.lastUpdateId}`);
    } else {
      assert.equal(event.pu, lastUpdateId);
    }
    lastUpdateId = event.u;
    event.b.forEach((level) => bids.set(...level));
    event.a.forEach((level) => asks.set(...level));
  }
  const listLevels = (side, sign) =>
    [...side].filter(([, quantity]) => Number(quantity) > 0).sort(([first], [second]) => sign * (first - second));
  return { lastUpdateId, bids: listLevels(bids, -1), asks: listLevels(asks, 1) };
}
