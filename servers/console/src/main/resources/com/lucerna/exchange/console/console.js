// Polls the console's server and renders its data. All text goes through textContent, so none is ever markup.
const POLL_INTERVAL_MS = 1000;
const CHART = { left: 52, right: 596, top: 8, bottom: 112, minSpanMs: 60_000 };

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number | undefined} value */
const formatCount = (value) => (value === undefined ? "" : Math.round(value).toLocaleString("en-US"));
/** The operators are read at slightly different times, so a shorter lag would be noise. @param {number} lagMs */
const formatLag = (lagMs) => (lagMs < 1000 ? "< 1 s" : `${formatCount(lagMs / 1000)} s`);

/** @param {string} id @param {string[]} headings @param {{cells: unknown[], tone?: string}[]} rows */
function renderTable(id, headings, rows) {
  const table = /** @type {HTMLTableElement} */ (getElement(id));
  table.replaceChildren();
  table
    .insertRow()
    .append(...headings.map((textContent) => Object.assign(document.createElement("th"), { textContent })));
  for (const { cells, tone } of rows) {
    const row = Object.assign(table.insertRow(), { className: tone ?? "" });
    cells.forEach((cell) => (row.insertCell().textContent = String(cell ?? "")));
  }
}

/** @param {string} name @param {Record<string, string | number>} attributes */
function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, String(value)));
  shape.textContent = text;
  return shape;
}

/** @param {string} id @param {Record<string, number>[]} samples @param {string[]} keys */
function renderChart(id, samples, keys) {
  const { left, right, top, bottom } = CHART;
  const highest = Math.max(...samples.flatMap((sample) => keys.map((key) => sample[key]))) || 1;
  const step = 10 ** Math.floor(Math.log10(highest));
  const scale = Math.ceil(highest / step) * step;
  const endMs = samples[samples.length - 1].timeMs;
  const spanMs = Math.max(CHART.minSpanMs, endMs - samples[0].timeMs);
  /** @param {number} value */
  const toY = (value) => bottom - ((bottom - top) * value) / scale;
  /** @param {number} timeMs */
  const toX = (timeMs) => right - ((right - left) * (endMs - timeMs)) / spanMs;
  getElement(id).replaceChildren(
    ...[0, scale / 2, scale].flatMap((value) => [
      createShape("line", { x1: left, x2: right, y1: toY(value), y2: toY(value) }),
      createShape("text", { x: left - 6, y: toY(value) + 3, "text-anchor": "end" }, value.toLocaleString("en-US")),
    ]),
    createShape("text", { x: left, y: bottom + 14 }, `${Math.round(spanMs / 1000)} s ago`),
    createShape("text", { x: right, y: bottom + 14, "text-anchor": "end" }, "now"),
    ...keys.map((key) =>
      createShape("polyline", {
        points: samples.map((sample) => `${toX(sample.timeMs)},${toY(sample[key])}`).join(" "),
      }),
    ),
  );
}

/** @param {Record<string, number>[]} samples */
function renderLoad(samples) {
  const last = samples.at(-1);
  if (last) {
    getElement("rate").textContent = formatCount(last.resultsPerSecond);
    getElement("latency").textContent = `p99 ≤ ${last.p99Ms.toFixed(2)}, p50 ≤ ${last.p50Ms.toFixed(2)}`;
    renderChart("rate-chart", samples, ["resultsPerSecond"]);
    renderChart("latency-chart", samples, ["p99Ms", "p50Ms"]);
  }
}

/** @param {string} state */
const getTone = (state) => ({ LEADER: "good", UNREACHABLE: "bad", NOT_READY: "bad", RECOVERING: "bad" })[state];

/** @param {any} cluster */
function renderCluster(cluster) {
  const servers = Object.entries(cluster.servers);
  const operators = servers.filter(([, server]) => server.kind === "OPERATOR");
  const newestTimeMs = Math.max(...operators.map(([, { status }]) => status?.execution.timeMs ?? 0));
  getElement("exchange").textContent = cluster.exchangeId;
  renderLoad(cluster.samples);
  renderTable(
    "operators",
    ["Operator", "Role", "Epoch", "Verified position", "Lag"],
    operators.map(([name, { state, status }]) => ({
      cells: [
        name,
        state,
        status?.epoch,
        formatCount(status?.verifiedPosition),
        status && formatLag(newestTimeMs - status.execution.timeMs),
      ],
      tone: getTone(state),
    })),
  );
  renderTable(
    "servers",
    ["Server", "State", "Sessions"],
    servers
      .filter(([, server]) => server.kind !== "OPERATOR")
      .map(([name, { state, status }]) => ({
        cells: [name, state, formatCount(status?.sessionCount)],
        tone: getTone(state),
      })),
  );
  renderTable(
    "checkpoints",
    ["Epoch", "Cluster", "Position", "State digest", "Signers"],
    (cluster.checkpoints ?? []).reverse().map((/** @type {any} */ { checkpoint, signatures }) => ({
      cells: [
        checkpoint.epoch,
        checkpoint.generation,
        formatCount(checkpoint.inputPosition),
        `${checkpoint.stateDigest.slice(0, 16)}…`,
        signatures.map((/** @type {any} */ signature) => signature.memberId).join(", "),
      ],
    })),
  );
  renderUpgrades(cluster.clusters ?? [], operators.map(([, server]) => server.status).filter(Boolean));
}

/** Shows each later cluster: one that is announced, or running and not announced yet.
 * @param {any[]} records @param {any[]} statuses */
function renderUpgrades(records, statuses) {
  const generations = new Set([
    ...records.map((record) => record.announcement.cluster.generation),
    ...statuses.map((status) => status.generation),
  ]);
  generations.delete(1);
  renderTable(
    "upgrades",
    ["Cluster", "Handoff epoch", "Registry", "Handoff", "Requests a second", "Lag, ms"],
    [...generations]
      .sort((first, second) => second - first)
      .map((generation) => {
        const record = records.findLast((candidate) => candidate.announcement.cluster.generation === generation);
        const status = statuses
          .filter((candidate) => candidate.generation === generation)
          .sort((first, second) => second.execution.position - first.execution.position)[0];
        return {
          cells: [
            generation,
            record?.announcement.handoffEpoch,
            record?.state ?? "NOT ANNOUNCED",
            status?.handoff.phase,
            formatCount(status?.execution.requestsPerSecond),
            status?.handoff.importLagMs >= 0 ? formatCount(status.handoff.importLagMs) : "",
          ],
        };
      }),
  );
}

/** @param {any} view */
function renderMarket(view) {
  const select = /** @type {HTMLSelectElement} */ (getElement("market"));
  for (const market of view.markets ?? []) {
    if (![...select.options].some((option) => option.value === String(market.id))) {
      select.add(new Option(market.symbol, market.id));
    }
  }
  getElement("mark").textContent = view.error ?? (view.mark ? `mark ${view.mark}, ${view.mode}` : "");
  /** @param {string} side @param {string} tone */
  const toRow = (side, tone) => (/** @type {any} */ level) => ({ cells: [side, level.price, level.quantity], tone });
  renderTable(
    "book",
    ["Side", "Price", "Quantity"],
    [...(view.asks ?? []).reverse().map(toRow("ask", "bad")), ...(view.bids ?? []).map(toRow("bid", "good"))],
  );
  renderTable(
    "trades",
    ["Trade time", "Price", "Quantity"],
    (view.trades ?? []).map((/** @type {any} */ trade) => ({
      cells: [new Date(trade.timeMs).toLocaleTimeString("en-GB"), trade.price, trade.quantity],
      tone: trade.side === "BUY" ? "good" : "bad",
    })),
  );
}

/** @param {() => string} getPath @param {(data: any) => void} render */
async function pollForever(getPath, render) {
  for (;;) {
    try {
      render(await (await fetch(getPath())).json());
    } catch (error) {
      getElement("problem").textContent = `No data from the console's server: ${error}`;
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

pollForever(
  () => "api/cluster",
  (cluster) => {
    getElement("problem").textContent = [
      cluster.leader ? "" : "No operator leads.",
      cluster.registryError ?? "",
      ...new Set(Object.values(cluster.servers).flatMap(({ status }) => status?.alarms ?? [])),
    ].join(" ");
    renderCluster(cluster);
  },
);
pollForever(() => `api/markets/${/** @type {HTMLSelectElement} */ (getElement("market")).value || 1}`, renderMarket);
