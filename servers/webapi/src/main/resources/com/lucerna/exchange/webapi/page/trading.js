// The order form, and the account's positions, orders and history.
import { callSigned, watchStreams } from "./api.js";
import { getElement, renderTable, startRefresh } from "./elements.js";
import { createRowButton, handleForm } from "./forms.js";
import { getSymbol } from "./market.js";
import { placeOrder, requestEvents, sendRequest } from "./requests.js";

const HISTORY_LENGTH = 20;
const LISTEN_KEY_RENEWAL_MS = 20 * 60_000;

const formatTime = (/** @type {number} */ timeMs) => new Date(timeMs).toLocaleString();

const getField = (/** @type {string} */ formId, /** @type {string} */ name) =>
  /** @type {HTMLInputElement} */ (getElement(formId).elements.namedItem(name));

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

/** Overwrites the user's input only when the exchange's value changes. @param {HTMLInputElement} field @param {string} value */
function showSetting(field, value) {
  if (field.dataset.setting !== value) field.value = field.dataset.setting = value;
}

/** @param {{ marginType: string, leverage: number }} [terms] those of the selected market, if they are known */
function showMarginTerms(terms) {
  const isIsolated = terms?.marginType === "ISOLATED";
  getElement("margin-terms").textContent = terms ? `(${isIsolated ? "isolated" : "cross"}, ${terms.leverage}×)` : "";
  getElement("margin").disabled = !terms;
  showSetting(getField("leverage", "leverage"), String(terms?.leverage ?? ""));
  showSetting(getField("margin-type", "marginType"), terms ? (isIsolated ? "ISOLATED" : "CROSSED") : "");
}

/** @param {{ closePosition: boolean, reduceOnly: boolean, timeInForce: string }} order */
function describeEffect({ closePosition, reduceOnly, timeInForce }) {
  if (closePosition || timeInForce === "GTE_GTC") return "ends with position";
  return reduceOnly ? "reduce only" : "can open";
}

async function loadAccount() {
  const symbol = getSymbol();
  const account = await callSigned("GET /fapi/v3/account");
  const [positions, orders, [terms]] = await Promise.all([
    callSigned("GET /fapi/v3/positionRisk"),
    callSigned("GET /fapi/v1/openOrders"),
    callSigned("GET /fapi/v1/symbolConfig", { symbol }),
  ]);
  getElement("balances").textContent = `Equity ${account.totalMarginBalance} · Available ${account.availableBalance}`;
  getElement("withdrawable").textContent = `At most ${account.maxWithdrawAmount}`;
  if (symbol === getSymbol()) showMarginTerms(terms);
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
    ["Market", "Side", "Type", "Price", "Trigger", "Quantity", "Filled", "Effect", ""],
    orders.map((/** @type {any} */ order) => [
      order.side,
      order.symbol,
      order.side,
      order.type,
      Number(order.price) ? order.price : "",
      Number(order.stopPrice) ? order.stopPrice : "",
      order.closePosition ? "position" : order.origQty,
      order.executedQty,
      describeEffect(order),
      createRowButton("Cancel", `cancel-${order.orderId}`, () => cancelOrder(order)),
    ]),
  );
}

/**
 * Shows the latest `rows`, which are in ascending order, and says so if there are older ones, or if the archive lacks them.
 * @param {string} id @param {string[]} headings @param {any[]} rows @param {(row: any) => [string, ...string[]]} formatRow
 */
function renderHistory(id, headings, rows, formatRow) {
  renderTable(id, headings, rows.toReversed().slice(0, HISTORY_LENGTH).map(formatRow));
  const completeFromTime = rows[0]?.completeFromTime;
  getElement(`${id}-note`).textContent = completeFromTime
    ? `(since ${formatTime(completeFromTime)}; the exchange's history before that is incomplete)`
    : rows.length > HISTORY_LENGTH
      ? `(the latest ${HISTORY_LENGTH}; older ones are not shown)`
      : "";
}

/** @param {any[]} fills */
const renderFills = (fills) =>
  renderHistory("fills", ["Time", "Market", "Side", "Price", "Quantity", "Cause", "Profit", "Fee"], fills, (fill) => [
    fill.side,
    formatTime(fill.time),
    fill.symbol,
    fill.side,
    fill.price,
    fill.qty,
    fill.orderId <= 0 ? "liquidation or deleveraging" : `order ${fill.orderId}`,
    fill.realizedPnl,
    fill.commission,
  ]);

/** @param {string} id @param {import("./api.js").Parameters} filter */
async function loadCashChanges(id, filter) {
  const changes = await callSigned("GET /fapi/v1/income", { ...filter, limit: HISTORY_LENGTH + 1 });
  renderHistory(id, ["Time", "Kind", "Market", "Amount"], changes, (change) => [
    "",
    formatTime(change.time),
    change.info,
    change.symbol,
    change.income,
  ]);
}

async function loadFills() {
  const symbol = getSymbol();
  const fills = await callSigned("GET /fapi/v1/userTrades", { symbol, limit: HISTORY_LENGTH + 1 });
  if (symbol === getSymbol()) renderFills(fills);
}

/** A table that cannot be loaded fails the result, but not the other tables. */
const loadHistory = () =>
  loadFills()
    .finally(() => loadCashChanges("transfers", { incomeType: "TRANSFER" }))
    .finally(() => loadCashChanges("income", {}));

/** A disabled field is not sent. */
function showOrderFields() {
  const type = getField("order", "type").value;
  const hasTrigger = type.endsWith("_MARKET");
  const hasQuantity = !(hasTrigger && getField("order", "closePosition").checked);
  const isUsedByName = {
    price: type === "LIMIT",
    stopPrice: hasTrigger,
    closePosition: hasTrigger,
    quantity: hasQuantity,
    timeInForce: hasTrigger && hasQuantity,
    reduceOnly: hasQuantity && !(hasTrigger && getField("order", "timeInForce").checked),
  };
  for (const [name, isUsed] of Object.entries(isUsedByName)) {
    getField("order", name).disabled = !isUsed;
    getField("order", name).parentElement?.toggleAttribute("hidden", !isUsed);
  }
}

/** Names the selected market, and removes all input and data that belonged to another. */
function resetMarketForms() {
  document.querySelectorAll(".symbol").forEach((element) => (element.textContent = getSymbol()));
  getElement("order").reset();
  showOrderFields();
  showMarginTerms();
  renderFills([]);
}

/** Call it once the account exists. Its stream only prompts a new read, so a missed event delays the page by one period. */
export function startTrading() {
  resetMarketForms();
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
  const restartMarket = () => {
    resetMarketForms();
    refreshAll();
  };
  getElement("market").addEventListener("change", restartMarket);
  addEventListener("pageshow", ({ persisted }) => persisted && restartMarket());

  getElement("order").onchange = showOrderFields;
  handleForm("order", async (terms) => {
    const label = `${terms.type} ${terms.side} ${terms.quantity ?? "all"} ${getSymbol()}`;
    const reply = await placeOrder(label, {
      ...terms,
      symbol: getSymbol(),
      ...(terms.type === "LIMIT" && { timeInForce: "GTC" }),
    });
    // A stop that can open a position is chosen for one order at a time.
    if (reply && terms.stopPrice) {
      getField("order", "timeInForce").checked = true;
      showOrderFields();
    }
    return reply;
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
