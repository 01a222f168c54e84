// Polls the console's server, and renders its last data with their ages.
import { createLinearScale, createLogarithmicScale, formatTime, renderChart } from "./charts.js";
import { getElement, renderRows, setText } from "./elements.js";

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 5000;
/** @type {Record<string, [string, string]>} */
const BANNERS = {
  RUNNING: ["good", "Trading is running"],
  RESTRICTED: ["warning", "Trading is restricted"],
  STOPPED: ["bad", "Trading has stopped"],
  UNKNOWN: ["warning", "Trading status is unknown"],
};
/** @type {Record<string, string>} */
const STATE_CLASSES = {
  LEADER: "good",
  LOADING: "warning",
  RECOVERING: "warning",
  ABORTED: "warning",
  UNREACHABLE: "bad",
  NOT_READY: "bad",
  STALLED: "bad",
  DIVERGED: "bad",
  DEGRADED: "bad",
  SUPERSEDED: "bad",
};

const marketSelect = /** @type {HTMLSelectElement} */ (getElement("market"));
const getMarketPath = () => marketSelect.value && `api/markets/${marketSelect.value}`;
/** The last reply by path. Its time is the request's, so a delayed reply is not taken as fresh.
 * @type {Map<string, {body: any, requestTimeMs: number}>} */
const replies = new Map();
let renderedSampleTimeMs = 0;
/** Every panel holds data of this exchange, so the page reloads for another. */
let renderedExchangeId = "";

/** @param {number | null | undefined} value */
const formatCount = (value) => (value == null ? "" : Math.round(value).toLocaleString("en-US"));
/** @param {number | null | undefined} durationMs */
function formatDuration(durationMs) {
  if (durationMs == null) return "";
  if (durationMs < 1000) return "< 1 s";
  return durationMs < 120_000 ? `${Math.floor(durationMs / 1000)} s` : `${formatCount(durationMs / 60_000)} min`;
}
/** @param {number} ageMs NaN if there is no data */
const formatAge = (ageMs) => (Number.isNaN(ageMs) ? "no data" : `${formatDuration(ageMs)} ago`);

/** Marks the panels of one source. @param {string} source @param {number} ageMs @param {number} maxAgeMs */
function renderAge(source, ageMs, maxAgeMs) {
  for (const label of document.querySelectorAll(`[data-source=${source}] .age`)) {
    label.closest("section")?.classList.toggle("stale", !(ageMs < maxAgeMs));
    setText(label, `${ageMs >= maxAgeMs ? "STALE, " : ""}${formatAge(ageMs)}`);
  }
}

/** @param {string} className @param {string} headline @param {string} reason */
function renderBanner(className, headline, reason) {
  getElement("banner").className = className;
  setText(getElement("headline"), headline);
  setText(getElement("reason"), reason);
  document.title = `${headline} · Lucerna`;
}

/** @param {any} exchange */
function renderTrading({ trading, hasRegistryMajority, alarms }) {
  const [className, headline] = BANNERS[trading.state];
  if (!hasRegistryMajority && ["RUNNING", "RESTRICTED"].includes(trading.state)) {
    renderBanner("warning", `${headline}, but deposits and claims wait`, trading.reason);
  } else if (trading.state === "RUNNING" && alarms.length > 0) {
    renderBanner("warning", `${headline}, with ${alarms.length} alarm${alarms.length > 1 ? "s" : ""}`, trading.reason);
  } else {
    renderBanner(className, headline, trading.reason);
  }
}

/** @param {any[]} samples */
function renderLoad(samples) {
  if (samples.at(-1).timeMs === renderedSampleTimeMs) return;
  renderedSampleTimeMs = samples.at(-1).timeMs;
  const { resultsPerSecond, p50Ms, p99Ms } = samples.at(-1);
  setText(getElement("rate"), formatCount(resultsPerSecond) || "unknown");
  setText(getElement("p99"), p99Ms == null ? "p99: none" : `p99 ≤ ${p99Ms.toFixed(2)}`);
  setText(getElement("p50"), p50Ms == null ? "p50: none" : `p50 ≤ ${p50Ms.toFixed(2)}`);
  renderChart("rate-chart", samples, ["resultsPerSecond"], createLinearScale);
  renderChart("latency-chart", samples, ["p99Ms", "p50Ms"], createLogarithmicScale);
}

/** @param {any[]} servers @param {any[]} clusters @param {number} replyAgeMs */
function renderServers(servers, clusters, replyAgeMs) {
  const hasSites = servers.some((server) => server.site);
  document.querySelectorAll("th.site").forEach((header) => header.toggleAttribute("hidden", !hasSites));
  /** @param {any} server @param {unknown[]} details */
  const createRow = ({ name, site, state, ageMs }, details) => ({
    key: name,
    className: STATE_CLASSES[state],
    cells: [name, state, ...details, formatAge(ageMs + replyAgeMs), ...(hasSites ? [site] : [])],
  });
  const createOperatorRow = (/** @type {any} */ server) => {
    const status = server.state === "LOADING" ? undefined : server.status;
    return createRow(server, [
      clusters.find((cluster) => cluster.generation === server.generation)?.role.toLowerCase(),
      status?.epoch,
      formatCount(status?.verifiedPosition),
      formatDuration(server.lagMs),
    ]);
  };
  renderRows("operators", servers.filter((server) => server.generation > 0).map(createOperatorRow));
  renderRows(
    "servers",
    servers
      .filter((server) => server.generation === 0)
      .map((server) => createRow(server, [describeServer(server.state, server.status)])),
  );
}

/** @param {string} state @param {any} status the last one that the server returned */
function describeServer(state, { sessionCount, archivedPosition, lagMs, latestEpoch, entryCount } = {}) {
  if (sessionCount >= 0) return `sessions: ${formatCount(sessionCount)}`;
  if (archivedPosition > 0) {
    const lag = state === "UNREACHABLE" ? "" : `, lag ${formatDuration(lagMs)}`;
    return `position ${formatCount(archivedPosition)}${lag}`;
  }
  if (latestEpoch >= 0) return `latest epoch: ${latestEpoch}`;
  return entryCount >= 0 ? `journal entries: ${formatCount(entryCount)}` : "";
}

/** @param {any} upgrade */
function describeUpgrade({ stage, detail, lagMs, replayedPerSecond, livePerSecond, catchUpEstimateS }) {
  if (stage !== "CATCHING_UP") return detail;
  const estimate = catchUpEstimateS < 0 ? "" : `, ${formatDuration(catchUpEstimateS * 1000)} remaining`;
  const rates = `${formatCount(replayedPerSecond)}/s replayed, ${formatCount(livePerSecond)}/s live`;
  return `lag ${formatDuration(lagMs)}, ${rates}${estimate}`;
}

/** The registry confirms a handoff at the new cluster's first checkpoint. @param {any} announcement @param {string} role */
function describeHandoff({ handoffEpoch, state }, role) {
  const outcome = state === "PENDING" && role === "ACTIVE" ? "done, no checkpoint yet" : state.toLowerCase();
  return `epoch ${handoffEpoch}: ${outcome}`;
}

/** @param {{clusters: any[], alarms: any[]}} exchange */
function renderExchange({ clusters, alarms }) {
  getElement("alarm-panel").hidden = alarms.length === 0;
  renderRows(
    "alarms",
    alarms.map((alarm) => ({
      cells: [alarm.source, alarm.message],
      className: alarm.isOnTradingPath ? "bad" : "warning",
    })),
  );
  renderRows(
    "clusters",
    clusters.map(({ generation, role, upgrade, announcements }) => ({
      key: generation,
      className: STATE_CLASSES[upgrade?.stage],
      cells: [
        generation,
        role,
        upgrade?.stage,
        announcements.map((/** @type {any} */ announcement) => describeHandoff(announcement, role)).join("\n"),
        upgrade && describeUpgrade(upgrade),
      ],
    })),
  );
}

/** @param {any[]} certificates */
function renderCheckpoints(certificates) {
  renderRows(
    "checkpoints",
    certificates.map(({ checkpoint, signatures }) => ({
      key: checkpoint.epoch,
      cells: [
        checkpoint.epoch,
        checkpoint.generation,
        formatCount(checkpoint.inputPosition),
        signatures.map((/** @type {any} */ signature) => signature.memberId).join(", "),
        checkpoint.stateDigest,
      ],
    })),
  );
}

/** @param {{mark?: string, mode?: string, asks?: any[], bids?: any[], trades?: any[], tradesStartTimeMs?: number}} view */
function renderMarket({ mark, mode, asks = [], bids = [], trades = [], tradesStartTimeMs }) {
  setText(
    getElement("trades-start"),
    tradesStartTimeMs ? `Trades since ${formatTime(tradesStartTimeMs)}` : "Latest trades",
  );
  setText(getElement("mark"), mode && `${mark ? `mark ${mark}` : "no price"}, ${mode}`);
  renderRows("book", [
    ...asks.toReversed().map(({ price, quantity }) => ({ cells: ["ask", price, quantity], className: "bad" })),
    ...bids.map(({ price, quantity }) => ({ cells: ["bid", price, quantity], className: "good" })),
  ]);
  renderRows(
    "trades",
    trades.map(({ timeMs, price, quantity, side }) => ({
      cells: [formatTime(timeMs), side.toLowerCase(), price, quantity],
      className: side === "BUY" ? "good" : "bad",
    })),
  );
}

/** Keeps the selection. A restore can discard a market. @param {{id: number, symbol: string}[]} markets */
function renderMarketOptions(markets) {
  const unusedOptions = new Map([...marketSelect.options].map((option) => [Number(option.value), option]));
  for (const { id, symbol } of markets) {
    setText(unusedOptions.get(id) ?? marketSelect.appendChild(new Option("", String(id))), symbol);
    unusedOptions.delete(id);
  }
  unusedOptions.forEach((option) => option.remove());
}

/** @param {string} path */
function getReply(path) {
  const reply = replies.get(path);
  return { body: reply?.body ?? {}, ageMs: performance.now() - (reply?.requestTimeMs ?? NaN) };
}

function renderPage() {
  const { body, ageMs } = getReply("api/cluster");
  const { status, registry, load, maxAgeMs } = body;
  if (renderedExchangeId && renderedExchangeId !== body.exchangeId) return location.reload();
  renderedExchangeId = body.exchangeId;
  setText(getElement("exchange"), body.exchangeId);
  if (status?.ageMs + ageMs < maxAgeMs) {
    renderTrading(status.exchange);
  } else {
    const cause = ageMs >= maxAgeMs ? "The console's server does not answer" : "The console has no current data";
    renderBanner(...BANNERS.UNKNOWN, `${cause}.${status ? ` Last update: ${formatAge(status.ageMs + ageMs)}.` : ""}`);
  }
  if (status) {
    renderExchange(status.exchange);
    renderServers(status.servers, status.exchange.clusters, ageMs);
  }
  if (registry) {
    renderCheckpoints(registry.checkpoints);
    setText(getElement("checkpoint-age"), `none new for ${formatDuration(registry.unchangedMs)}`);
  }
  if (load) renderLoad(load.samples);
  for (const source of ["status", "registry", "load"]) renderAge(source, body[source]?.ageMs + ageMs, maxAgeMs);
  const registryAgeMs = registry?.ageMs + ageMs;
  setText(getElement("announcement-age"), registryAgeMs < maxAgeMs ? "" : `(${formatAge(registryAgeMs)})`);

  if (body.markets) renderMarketOptions(body.markets);
  const market = getReply(getMarketPath());
  renderMarket(market.body);
  renderAge("market", market.body.ageMs + market.ageMs, maxAgeMs);
}

/** @param {() => string} getPath returns an empty string if there is nothing to request */
async function pollServer(getPath) {
  for (;;) {
    const [path, requestTimeMs] = [getPath(), performance.now()];
    // After a failure the last reply stays, and its age reports the failure.
    const body =
      path &&
      (await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
        .then((response) => response.json())
        .catch(() => null));
    if (body) {
      replies.set(path, { body, requestTimeMs });
      renderPage();
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

marketSelect.addEventListener("change", renderPage);
document.addEventListener("visibilitychange", renderPage);
setInterval(renderPage, POLL_INTERVAL_MS);
pollServer(() => "api/cluster");
pollServer(getMarketPath);
