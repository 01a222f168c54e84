// Text from the exchange reaches the document only as text nodes.
export const DOUBLE_CLICK_MS = 700;
/** The tables that keep their rows for now, each with its postponed update. @type {Map<string, { timer: number, render?: () => void }>} */
const holdsByTableId = new Map();

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLInputElement & HTMLFormElement} */ (document.getElementById(id));

/** @param {string} tag @param {(string | Node)[]} children */
export function createElement(tag, children, className = "") {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @param {string} label @param {() => unknown} action */
export const createButton = (label, action) =>
  Object.assign(document.createElement("button"), { textContent: label, onclick: action });

/** Postpones the updates of a table after a click, so that a quick second click meets the row that the user saw. @param {string} id */
export function holdTable(id) {
  const hold = holdsByTableId.get(id) ?? { timer: 0 };
  clearTimeout(hold.timer);
  hold.timer = setTimeout(() => {
    holdsByTableId.delete(id);
    hold.render?.();
  }, DOUBLE_CLICK_MS);
  holdsByTableId.set(id, hold);
}

/**
 * A row's first item is its class. Rows that have not changed keep their nodes, so a click on a button survives an update.
 * @param {string} id @param {string[]} headings @param {[string, ...(string | HTMLElement)[]][]} rows
 */
export function renderTable(id, headings, rows) {
  const hold = holdsByTableId.get(id);
  if (hold) {
    hold.render = () => renderTable(id, headings, rows);
    return;
  }
  const table = getElement(id);
  const nodes = [
    createElement(
      "tr",
      headings.map((heading) => createElement("th", [heading])),
    ),
    ...rows.map(([className, ...cells]) =>
      createElement(
        "tr",
        cells.map((cell) => createElement("td", [cell])),
        className,
      ),
    ),
  ];
  nodes.forEach((node, index) => {
    const previous = table.children[index];
    if (!previous) return table.append(node);
    if (previous.className !== node.className) return previous.replaceWith(node);
    [...node.children].forEach((cell, column) => {
      if (!previous.children[column].isEqualNode(cell)) previous.children[column].replaceWith(cell);
    });
  });
  [...table.children].slice(nodes.length).forEach((node) => node.remove());
}

/** Marks the elements that show the data of `source` as stale, or clears that if `problem` is empty. @param {string} source */
export function markSource(source, problem = "") {
  for (const element of document.querySelectorAll(`[data-source="${source}"]`)) {
    element.classList.toggle("stale", problem !== "");
    element.setAttribute("data-problem", `Not current: ${problem}`);
  }
}

/**
 * Runs `load` periodically, when the tab becomes visible and whenever the returned function is called, one run at a time, and marks `source` by its outcome.
 * @param {string} source @param {number} periodMs @param {() => Promise<unknown>} load
 */
export function startRefresh(source, periodMs, load) {
  const minPeriodMs = 250;
  let isRunning = false;
  let isRequested = false;
  const refresh = async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    while (isRequested) {
      isRequested = false;
      await load().then(
        () => markSource(source),
        (error) => markSource(source, error.message),
      );
      await new Promise((resolve) => setTimeout(resolve, minPeriodMs));
    }
    isRunning = false;
  };
  setInterval(refresh, periodMs);
  // Browsers delay the timers of a hidden tab.
  document.addEventListener("visibilitychange", () => document.hidden || refresh());
  refresh();
  return refresh;
}
