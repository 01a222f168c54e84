// The selected market's prices, book and candles.
import { callApi, watchStreams } from "./api.js";
import { createChart } from "./chart.js";
import { getElement, markSource, renderTable } from "./elements.js";

const CANDLE_COUNT = 120;
const LEVEL_COUNT = 10;
const showCandles = createChart(getElement("chart"));
/** @type {(() => void)[]} */
let stopActions = [];

export const getSymbol = () => getElement("market").value;

/** @param {string[][]} bids @param {string[][]} asks */
function renderBook(bids, asks) {
  const toRow = (/** @type {string} */ side, /** @type {string[]} */ [price, quantity]) =>
    /** @type {[string, string, string]} */ ([side, price, quantity]);
  renderTable(
    "book",
    ["Price", "Quantity"],
    [...asks.toReversed().map((level) => toRow("SELL", level)), ...bids.map((level) => toRow("BUY", level))],
  );
}

/** Each stream's snapshot is read once the stream runs, and its data counts as stale until then. */
export function watchMarket() {
  const [symbol, interval] = [getSymbol(), getElement("interval").value];
  const prefix = symbol.toLowerCase();
  const isSelected = () => symbol === getSymbol() && interval === getElement("interval").value;
  stopActions.forEach((stop) => stop());
  getElement("prices").textContent = "";
  renderBook([], []);
  showCandles([]);

  let bookUpdateId = -1;
  const showBook = (/** @type {number} */ updateId, /** @type {string[][]} */ bids, /** @type {string[][]} */ asks) => {
    if (updateId < bookUpdateId || !isSelected()) return;
    bookUpdateId = updateId;
    renderBook(bids, asks);
    markSource("market");
  };
  const stopBook = watchStreams(
    async () => [`${prefix}@markPrice`, `${prefix}@depth${LEVEL_COUNT}`],
    (event) => {
      if (event.e === "depthUpdate") return showBook(event.u, event.b, event.a);
      getElement("prices").textContent =
        `Mark ${event.p ?? "none"} · Index ${event.i ?? "none"} · Funding ${(100 * event.r).toFixed(4)}%`;
      if (bookUpdateId < 0) {
        callApi("GET /fapi/v1/depth", { symbol, limit: LEVEL_COUNT }).then(
          (book) => showBook(book.lastUpdateId, book.bids, book.asks),
          () => {},
        );
      }
    },
    () => {
      bookUpdateId = -1;
      markSource("market", "reconnecting");
    },
  );

  /** @type {Map<number, import("./chart.js").Candle>} */
  const candles = new Map();
  let needsHistory = true;
  const renderCandles = () => {
    const sorted = [...candles.values()].sort(([first], [second]) => first - second);
    sorted.splice(0, sorted.length - CANDLE_COUNT).forEach(([startMs]) => candles.delete(startMs));
    if (isSelected()) showCandles(sorted);
  };
  const loadHistory = async () => {
    needsHistory = false;
    for (const candle of await callApi("GET /fapi/v1/klines", { symbol, interval, limit: CANDLE_COUNT })) {
      if (!candles.has(candle[0])) candles.set(candle[0], candle);
    }
    renderCandles();
    markSource("candles");
  };
  const stopCandles = watchStreams(
    async () => [`${prefix}@markPrice`, `${prefix}@kline_${interval}`],
    ({ k }) => {
      if (k) {
        candles.set(k.t, [k.t, k.o, k.h, k.l, k.c]);
        renderCandles();
      } else if (needsHistory) {
        loadHistory().catch(() => (needsHistory = true));
      }
    },
    () => {
      candles.clear();
      needsHistory = true;
      markSource("candles", "waiting for the exchange's history");
    },
  );
  stopActions = [stopBook, stopCandles];
}
