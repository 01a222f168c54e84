// Notices of outcomes and errors, and their texts.
import { createButton, createElement, getElement } from "./elements.js";

const NOTICE_MS = 4_000;
/** @type {Record<string, string>} */
const EXPLANATIONS_BY_RESULT_CODE = {
  IN_LIQUIDATION: "The account is being liquidated",
  INSUFFICIENT_FUNDS: "The amount exceeds what is free to move",
  INSUFFICIENT_MARGIN: "The account has too little available margin",
  INVALID_TRIGGER: "The mark price has reached the trigger price already, or that price is out of range",
  MARKET_MODE: "The market is halted or restricted",
  NO_MARK_PRICE: "The market has no current mark price",
  ORDERS_OPEN: "Cancel this market's orders first",
  POSITION_LIMIT_EXCEEDED: "The position would exceed its limit",
  POSITION_OPEN: "Close this market's position first",
  PRICE_BAND: "The price is too far from the mark price",
  REDUCE_ONLY_WOULD_INCREASE: "This order may only reduce a position, and there is none for it to reduce",
  STALE_NONCE: "The signed request has expired, or a later one has executed",
  WITHDRAWALS_PAUSED: "The exchange has paused withdrawals",
};

/** @param {string} text @param {"pending" | "done" | "failed"} state */
export function showNotice(text, state) {
  const notice = createElement("li", [createElement("span", [text])], state);
  if (state === "failed") notice.append(createButton("Dismiss", () => notice.remove()));
  if (state === "done") setTimeout(() => notice.remove(), NOTICE_MS);
  getElement("requests").prepend(notice);
  getElement("requests").scrollTop = 0;
  return notice;
}

/** @param {Promise<unknown>} action */
export const showFailure = (action) => action.catch((error) => showNotice(error.message, "failed"));

/** Explains the engine's result code, if `message` has one. @param {string} message */
export function explainError(message) {
  const entry = Object.entries(EXPLANATIONS_BY_RESULT_CODE).find(([code]) => message.includes(code));
  return entry ? `${entry[1]} (${entry[0]}).` : message;
}

/** @param {string} label @param {any} reply @param {boolean} isUnknown whether an earlier attempt may have taken effect */
export function showReply(label, reply, isUnknown) {
  if (reply.status === "EXPIRED") {
    showNotice(`${label}: ended by ${reply.cancelReason}, ${reply.executedQty} filled`, "failed");
  } else if (reply.paid === undefined) {
    showNotice(`${label}: done`, "done");
  } else if (Number(reply.paid) > 0) {
    showNotice(`${label}: ${reply.paid} paid to the wallet`, "done");
  } else {
    const text = isUnknown
      ? "Nothing is left to claim. An earlier attempt may have paid, so check the wallet."
      : "Nothing to claim yet.";
    showNotice(`${label}: ${text}`, "failed");
  }
}
