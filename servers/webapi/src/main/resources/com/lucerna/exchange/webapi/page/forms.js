// Turns input into actions: each intent into one action, with the values that the user saw.
import { DOUBLE_CLICK_MS, createButton, getElement, holdTable } from "./elements.js";
import { showFailure } from "./notices.js";

/** @type {Set<string>} */
const pendingButtonIds = new Set();

/**
 * Drops the second click of a double click on a button, whichever element is under the pointer by then. Enter and Space
 * dispatch clicks too. A click outside that button's area is another action. The times are those of the input events, so a busy page does not lengthen the interval.
 */
export function suppressRepeatedClicks() {
  /** @type {{ button: Element, area: DOMRect, timeStamp: number } | undefined} */
  let lastClick;
  const dropEvent = (/** @type {Event} */ event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  const filterClick = (/** @type {MouseEvent} */ click) => {
    if (!click.isTrusted) return;
    const { x, y, detail, timeStamp } = click;
    const button = /** @type {Element} */ (click.target).closest("button");
    const isInside = (/** @type {DOMRect} */ area) =>
      detail > 0 && x >= area.left - 1 && x <= area.right && y >= area.top - 1 && y <= area.bottom;
    const isRepeat =
      lastClick &&
      (detail > 1 ||
        (timeStamp - lastClick.timeStamp < DOUBLE_CLICK_MS &&
          (button === lastClick.button || isInside(lastClick.area))));
    if (isRepeat) return dropEvent(click);
    lastClick = button ? { button, area: button.getBoundingClientRect(), timeStamp } : undefined;
    const table = button?.closest("table");
    if (table) holdTable(table.id);
  };
  addEventListener("click", filterClick, true);
  addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && dropEvent(event), true);
}

/** Accepts a decimal point or comma, but no comma that could separate thousands. @param {string} text */
function parseDecimal(text) {
  const digits = text.trim();
  if (/^[1-9]\d{0,2},\d{3}$/.test(digits)) {
    throw new Error(`"${digits}" is ambiguous. Write ${digits.replace(",", "")} or ${digits.replace(",", ".")}.`);
  }
  if (!/^\d*[.,]?\d+$/.test(digits) || !/[1-9]/.test(digits)) {
    throw new Error(`"${digits}" must be a positive number such as 1234.5, with no separator of thousands.`);
  }
  return digits.replace(",", ".");
}

/**
 * Enables the form. It takes no second submission until the first has an outcome. If `action` returns a reply, its decimal fields
 * are cleared, unless the user has edited them meanwhile.
 * @param {string} id @param {(values: any) => unknown} action
 */
export function handleForm(id, action) {
  const form = getElement(id);
  const button = /** @type {HTMLButtonElement} */ (form.querySelector("button"));
  const submitValues = async () => {
    const texts = Object.fromEntries(new FormData(form));
    const fields = [...form.querySelectorAll("input")].filter((field) => field.inputMode === "decimal");
    const decimals = fields.filter((field) => !field.disabled).map(({ name, value }) => [name, parseDecimal(value)]);
    if (await action({ ...texts, ...Object.fromEntries(decimals) })) {
      fields
        .filter((field) => field.disabled || field.value === texts[field.name])
        .forEach((field) => (field.value = ""));
    }
  };
  button.disabled = false;
  form.onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    await showFailure(submitValues());
    button.disabled = false;
  };
}

/**
 * The button's id holds what its action depends on, so that a table never keeps a button of another row. It stays disabled
 * until the outcome, also if the table is rendered again.
 * @param {string} label @param {string} id @param {() => Promise<unknown>} action
 */
export function createRowButton(label, id, action) {
  const button = createButton(label, async () => {
    pendingButtonIds.add(id);
    button.disabled = true;
    await showFailure(action());
    pendingButtonIds.delete(id);
    document.getElementById(id)?.removeAttribute("disabled");
  });
  return Object.assign(button, { id, disabled: pendingButtonIds.has(id) });
}
