// Updates the page in place, which keeps a selection. All text goes through textContent, so none is ever markup.

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {Element} element @param {unknown} value */
export function setText(element, value) {
  const text = String(value ?? "");
  if (element.textContent !== text) element.textContent = text;
}

/** Renders the body of a table. A row keeps its element while its key, by default its index, is present.
 * @param {string} id @param {{cells: unknown[], key?: unknown, className?: string}[]} rows */
export function renderRows(id, rows) {
  const body = /** @type {HTMLTableSectionElement} */ (getElement(id));
  const keys = rows.map((row, index) => String(row.key ?? index));
  [...body.rows].filter((row) => !keys.includes(row.dataset.key ?? "")).forEach((row) => row.remove());
  rows.forEach(({ cells, className }, index) => {
    const row = body.rows[index]?.dataset.key === keys[index] ? body.rows[index] : body.insertRow(index);
    row.dataset.key = keys[index];
    row.className = className ?? "";
    cells.forEach((value, cellIndex) => setText(row.cells[cellIndex] ?? row.insertCell(), value));
  });
  [...body.rows].slice(rows.length).forEach((row) => row.remove());
}
