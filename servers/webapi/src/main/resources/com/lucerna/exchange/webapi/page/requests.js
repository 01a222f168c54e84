// Requests that change something. Each is stored with its id before it is sent, and is repeated unchanged until its outcome is
// known, also after a reload. So none is lost or takes effect twice.
import { ApiError, callApi, callSigned, getServerTimeMs, session } from "./api.js";
import { createButton, createElement, getElement } from "./elements.js";
import { signText } from "./owner.js";

/**
 * @typedef {{ label: string, route: string, parameters: import("./api.js").Parameters, isSigned: boolean, isOwnerRequest?: boolean }} Request
 * @typedef {Request & { createTimeMs: number }} StoredRequest
 */
const KEY_PREFIX = "request:";
const RETRY_DELAY_MS = 500;
const NOTICE_MS = 4_000;
const LOCK_RELEASE_DELAY_MS = 30_000;
const NO_SUCH_ORDER = -2013;
/** Under the 10 minutes for which the exchange recognizes a client order id. */
const MAX_ORDER_RETRY_MS = 9 * 60_000;

/** Dispatches "settled" after each outcome. */
export const requestEvents = new EventTarget();

const listStoredKeys = () => Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
export const hasPendingRequest = () => listStoredKeys().length > 0;

/** @param {string} text @param {"pending" | "done" | "failed"} state @param {HTMLElement} [previous] */
export function showNotice(text, state, previous) {
  const notice = createElement("li", [text], state);
  if (state === "failed") notice.append(createButton("Dismiss", () => notice.remove()));
  if (state === "done") setTimeout(() => notice.remove(), NOTICE_MS);
  if (previous) previous.replaceWith(notice);
  else getElement("requests").append(notice);
  return notice;
}

/** Keeps the lock after `action`, because other pages see the removal of a request later. @param {string} key @param {() => any} action @returns {Promise<any>} */
function runWithLock(key, action) {
  return new Promise((resolve, reject) => {
    const holdLock = async () => {
      resolve(await action());
      await new Promise((release) => setTimeout(release, LOCK_RELEASE_DELAY_MS));
    };
    navigator.locks.request(key, holdLock).catch(reject);
  });
}

/** Returns the reply, or undefined after an error, which it shows. @param {Request} request */
export function sendRequest(request) {
  const key = KEY_PREFIX + crypto.randomUUID();
  const stored = { ...request, createTimeMs: getServerTimeMs() };
  return runWithLock(key, () => {
    localStorage.setItem(key, JSON.stringify(stored));
    return settleRequest(key, stored, false);
  });
}

/** Takes over the requests of pages that are closed, now or later. A page holds the lock of each request that it still repeats. */
export function resumeRequests() {
  const resumeRequest = (/** @type {string} */ key) =>
    runWithLock(key, () => {
      const text = localStorage.getItem(key);
      return text && settleRequest(key, JSON.parse(text), true);
    });
  listStoredKeys().forEach(resumeRequest);
  addEventListener("storage", ({ key, newValue }) => key?.startsWith(KEY_PREFIX) && newValue && resumeRequest(key));
}

/** @param {string} key @param {StoredRequest} request @param {boolean} isUnknown whether an earlier attempt may take effect */
async function settleRequest(key, request, isUnknown) {
  let notice = showNotice(`Pending: ${request.label}`, "pending");
  try {
    for (; ; await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS))) {
      try {
        const reply = await sendAttempt(request);
        showNotice(
          `${request.label}: ${reply.cancelReason && reply.status === "EXPIRED" ? `ended by ${reply.cancelReason}, ${reply.executedQty} filled` : "done"}`,
          reply.status === "EXPIRED" ? "failed" : "done",
          notice,
        );
        return reply;
      } catch (error) {
        const failure = /** @type {ApiError} */ (error);
        isUnknown ||= failure.isUnknown;
        if (!failure.isUnknown && !(isUnknown && failure.isRefusal)) {
          const advice = isUnknown ? " An earlier attempt had no answer, so check your orders and history." : "";
          showNotice(`${request.label}: ${failure.message}${advice}`, "failed", notice);
          return undefined;
        }
        notice = showNotice(`Pending, outcome not yet known: ${request.label} (${failure.message})`, "pending", notice);
      }
    }
  } finally {
    localStorage.removeItem(key);
    requestEvents.dispatchEvent(new Event("settled"));
  }
}

/** An old order is only looked up, because its id may be free again. @param {StoredRequest} request */
function sendAttempt({ route, parameters, isSigned, createTimeMs }) {
  const { symbol, newClientOrderId } = parameters;
  if (newClientOrderId && getServerTimeMs() - createTimeMs > MAX_ORDER_RETRY_MS) {
    return callSigned("GET /fapi/v1/order", { symbol, origClientOrderId: newClientOrderId }).catch((error) => {
      throw error.code === NO_SUCH_ORDER ? new ApiError(NO_SUCH_ORDER, "The exchange has no such order.") : error;
    });
  }
  return (isSigned ? callSigned : callApi)(route, parameters);
}

/** @param {string} label @param {import("./api.js").Parameters} terms */
export const placeOrder = (label, terms) =>
  sendRequest({
    label,
    route: "POST /fapi/v1/order",
    parameters: { ...terms, newClientOrderId: crypto.randomUUID(), newOrderRespType: "RESULT" },
    isSigned: true,
  });

/** Adds the owner's signature of `action`. @param {Request} request @param {string} action @param {string} exchangeId */
export async function signRequest(request, action, exchangeId) {
  const nonce = getServerTimeMs();
  const ownerSignature = await signText(
    /** @type {import("./owner.js").Owner} */ (session.owner),
    `lucerna-owner-v1 ${session.accountId} ${nonce} ${action} ${exchangeId}`,
  );
  return { ...request, parameters: { ...request.parameters, nonce, ownerSignature } };
}

/**
 * Sends a signed request to the operators. They recognize only a repeat of the last one, so no other may start while one is
 * pending.
 * @param {Request} request @param {string} action @param {string} exchangeId
 */
export function sendOwnerRequest(request, action, exchangeId) {
  return navigator.locks.request("owner", { ifAvailable: true }, async (lock) => {
    if (!lock || listStoredKeys().some((key) => JSON.parse(localStorage[key]).isOwnerRequest)) {
      throw new Error("Wait until the pending withdrawal or change of keys has an outcome.");
    }
    return sendRequest({ ...(await signRequest(request, action, exchangeId)), isOwnerRequest: true });
  });
}

/** @param {Promise<unknown>} action */
export const showFailure = (action) => action.catch((error) => showNotice(error.message, "failed"));

/** A form takes no second submission until the first has an outcome. @param {string} id @param {(values: any) => unknown} action */
export function handleForm(id, action) {
  const form = getElement(id);
  const button = /** @type {HTMLButtonElement} */ (form.querySelector("button"));
  form.onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    await showFailure((async () => action(Object.fromEntries(new FormData(form))))());
    button.disabled = false;
  };
}
