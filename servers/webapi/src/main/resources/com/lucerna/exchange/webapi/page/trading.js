// The order form, and the account's positions, orders and history.
import { callSigned, watchStreams } from "./api.js";
import { createButton, getElement, renderTable, startRefresh } from "./elements.js";
import { getSymbol } from "./market.js";
import { handleForm, placeOrder, requestEvents, sendRequest } from "./requests.js";

const HISTORY_LENGTH = 20;
const LISTEN_KEY_RENEWAL_MS = 20 * 60_000;

const formatTime = (/** @type {number} */ timeMs) => new Date(timeMs).toLocaleString();

/** The button's id holds what its action depends on, so that a table never keeps a button of another row.
 * @param {string} label @param {string} id @param {() => Promise<unknown>} action */
function createRowButton(label, id, action) {
  const button = createButton(label, () => {
    button.disabled = true;
    action().finally(() => (button.disabled = false));
  });
  return Object.assign(button, { id });
}

/** @param {{ symbol: string, positionAmt: string }} position */
function closePosition({ symbol, positionAmt }) {
  const side = positionAmt.startsWith("-") ? "BUY" : "SELL";
  return placeOrder(`Close ${symbol}`, {
    symbol,
    side,
    type: "MARKET",
    quantity: positionAmt.replace("-", ""),
    reduceOnly: "true",
  });
}

/** @param {{ symbol: string, orderId: number }} order */
const cancelOrder = ({ symbol, orderId }) =>
  sendRequest({
    label: `Cancel order ${orderId}`,
    route: "DELETE /fapi/v1/order",
    parameters: { symbol, orderId },
    isSigned: true,
  });

async function loadAccount() {
  const symbol = getSymbol();
  const account = await callSigned("GET /fapi/v3/account");
  const [positions, orders, [terms]] = await Promise.all([
    callSigned("GET /fapi/v3/positionRisk"),
    callSigned("GET /fapi/v1/openOrders"),
    callSigned("GET /fapi/v1/symbolConfig", { symbol }),
  ]);
  getElement("balances").textContent = `Equity ${account.totalMarginBalance} · Available ${account.availableBalance}`;
  getElement("margin-terms").textContent =
    `(${symbol}: ${terms.marginType === "ISOLATED" ? "isolated" : "cross"}, ${terms.leverage}×)`;
  renderTable(
    "positions",
    ["Market", "Size", "Entry", "Mark", "Liquidation", "Profit", "Margin", ""],
    positions
      .filter((/** @type {any} */ position) => Number(position.positionAmt) !== 0)
      .map((/** @type {any} */ position) => [
        position.positionAmt > 0 ? "BUY" : "SELL",
        position.symbol,
        position.positionAmt,
        position.entryPrice,
        position.markPrice,
        Number(position.liquidationPrice) ? position.liquidationPrice : "",
        position.unRealizedProfit,
        position.marginType,
        createRowButton("Close", `close-${position.symbol}-${position.positionAmt}`, () => closePosition(position)),
      ]),
  );
  renderTable(
    "orders",
    ["Market", "Side", "Type", "Price", "Trigger", "Quantity", "Filled", ""],
    orders.map((/** @type {any} */ order) => [
      order.side,
      order.symbol,
      order.side,
      order.type,
      Number(order.price) ? order.price : "",
      Number(order.stopPrice) ? order.stopPrice : "",
      order.closePosition ? "position" : order.origQty,
      order.executedQty,
      createRowButton("Cancel", `cancel-${order.orderId}`, () => cancelOrder(order)),
    ]),
  );
}

async function loadHistory() {
  const fills = await callSigned("GET /fapi/v1/userTrades", { symbol: getSymbol(), limit: HISTORY_LENGTH });
  renderTable(
    "fills",
    ["Time", "Market", "Side", "Price", "Quantity", "Profit", "Fee"],
    fills
      .toReversed()
      .map((/** @type {any} */ fill) => [
        fill.side,
        formatTime(fill.time),
        fill.symbol,
        fill.side,
        fill.price,
        fill.qty,
        fill.realizedPnl,
        fill.commission,
      ]),
  );
  const changes = await callSigned("GET /fapi/v1/income", { limit: HISTORY_LENGTH });
  renderTable(
    "income",
    ["Time", "Kind", "Market", "Amount"],
    changes
      .toReversed()
      .map((/** @type {any} */ change) => ["", formatTime(change.time), change.info, change.symbol, change.income]),
  );
}

/** A disabled field is not sent. */
function showOrderFields() {
  const { elements } = getElement("order");
  const getField = (/** @type {string} */ name) => /** @type {HTMLInputElement} */ (elements.namedItem(name));
  const type = getField("type").value;
  const hasTrigger = type.endsWith("_MARKET");
  const hasQuantity = !(hasTrigger && getField("closePosition").checked);
  const isUsedByName = {
    price: type === "LIMIT",
    stopPrice: hasTrigger,
    closePosition: hasTrigger,
    quantity: hasQuantity,
    reduceOnly: hasQuantity,
  };
  for (const [name, isUsed] of Object.entries(isUsedByName)) {
    getField(name).disabled = !isUsed;
    getField(name).parentElement?.toggleAttribute("hidden", !isUsed);
  }
}

/** Call it once the account exists. Its stream only prompts a new read, so a missed event delays the page by one period. */
export function startTrading() {
  const refreshAccount = startRefresh("account", 3_000, loadAccount);
  const refreshHistory = startRefresh("history", 15_000, loadHistory);
  const refreshAll = () => Promise.all([refreshAccount(), refreshHistory()]);
  const createListenKey = async () => (await callSigned("POST /fapi/v1/listenKey")).listenKey;
  watchStreams(
    async () => [await createListenKey(), `${getSymbol().toLowerCase()}@markPrice`],
    (event) => event.e !== "markPriceUpdate" && refreshAll(),
    refreshAll,
  );
  setInterval(() => createListenKey().catch(() => {}), LISTEN_KEY_RENEWAL_MS);
  requestEvents.addEventListener("settled", refreshAll);
  getElement("market").addEventListener("change", refreshAll);

  getElement("order").onchange = showOrderFields;
  showOrderFields();
  handleForm("order", (terms) => {
    const label = `${terms.type} ${terms.side} ${terms.quantity ?? "all"} ${getSymbol()}`;
    return placeOrder(label, { ...terms, symbol: getSymbol(), ...(terms.type === "LIMIT" && { timeInForce: "GTC" }) });
  });
  for (const [id, name] of [
    ["leverage", "leverage"],
    ["margin-type", "marginType"],
  ]) {
    handleForm(id, (values) =>
      sendRequest({
        label: `Set ${name} of ${getSymbol()} to ${values[name]}`,
        route: `POST /fapi/v1/${name}`,
        parameters: { ...values, symbol: getSymbol() },
        isSigned: true,
      }),
    );
  }
}
