// Requests that change something. Each is stored with its id before it is sent, and is repeated unchanged until its outcome is
// known, also after a reload. So none is lost or takes effect twice. After a deadline, only the user can have it repeated.
import { ApiError, callApi, callSigned, getServerTimeMs, session } from "./api.js";
import { createButton } from "./elements.js";
import { explainError, showNotice, showReply } from "./notices.js";
import { signText } from "./owner.js";

/**
 * @typedef {{ label: string, route: string, parameters: import("./api.js").Parameters, isSigned: boolean, isOwnerRequest?: boolean }} Request
 * @typedef {Request & { createTimeMs: number }} StoredRequest
 */
const KEY_PREFIX = "request:";
const RETRY_DELAY_MS = 500;
const RETRY_PERIOD_MS = 60_000;
const LOCK_RELEASE_DELAY_MS = 30_000;
const [UNKNOWN_ORDER, NO_SUCH_ORDER] = [-2011, -2013];
const UNKNOWN_OUTCOME_ADVICE = "An earlier attempt had no answer, so check your orders and history.";
/** Under the 10 minutes for which the exchange recognizes a client order id. */
const MAX_ORDER_RETRY_MS = 9 * 60_000;

/** Dispatches "settled" after each outcome in any tab. Its `detail` is the reply, if this tab got one. */
export const requestEvents = new EventTarget();

const listStoredKeys = () => Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
export const hasPendingRequest = () => listStoredKeys().length > 0;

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
  addEventListener("storage", ({ key, newValue }) => {
    if (!key?.startsWith(KEY_PREFIX)) return;
    if (newValue) resumeRequest(key);
    else requestEvents.dispatchEvent(new CustomEvent("settled"));
  });
}

/** @param {string} key @param {StoredRequest} request @param {boolean} isUnknown whether an earlier attempt may take effect */
async function settleRequest(key, request, isUnknown) {
  const { label, createTimeMs } = request;
  const notice = showNotice(`Pending: ${label}`, "pending");
  const setText = (/** @type {string} */ text) => notice.children[0].replaceChildren(text);
  let deadlineMs = createTimeMs + RETRY_PERIOD_MS;
  let isDiscarded = false;
  let endQuestion = () => {};
  const repeatButton = createButton("Send again", () => endQuestion());
  const discardButton = createButton("Discard", () => {
    isDiscarded = discardButton.disabled = true;
    localStorage.removeItem(key);
    endQuestion();
  });
  repeatButton.hidden = true;
  notice.append(repeatButton, discardButton);
  let reply;
  try {
    for (; ; await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS))) {
      discardButton.hidden = !isUnknown;
      if (isUnknown && !isDiscarded && getServerTimeMs() > deadlineMs) {
        setText(
          `Paused, outcome not known: ${label}, of ${new Date(createTimeMs).toLocaleString()}. If you send it again, it executes at most once.`,
        );
        repeatButton.hidden = false;
        await new Promise((resolve) => (endQuestion = () => resolve(undefined)));
        repeatButton.hidden = true;
        setText(`Pending: ${label}`);
        deadlineMs = getServerTimeMs() + RETRY_PERIOD_MS;
      }
      if (isDiscarded) {
        showNotice(`${label}: no longer sent. ${UNKNOWN_OUTCOME_ADVICE}`, "failed");
        return undefined;
      }
      try {
        reply = await sendAttempt(request);
        showReply(label, reply, isUnknown);
        return reply;
      } catch (error) {
        const failure = /** @type {ApiError} */ (error);
        isUnknown ||= failure.isUnknown;
        if (!failure.isUnknown && !(isUnknown && failure.isRefusal)) {
          showNotice(`${label}: ${explainError(failure.message)} ${isUnknown ? UNKNOWN_OUTCOME_ADVICE : ""}`, "failed");
          return undefined;
        }
        setText(`Pending, outcome not yet known: ${label} (${failure.message})`);
      }
    }
  } finally {
    notice.remove();
    localStorage.removeItem(key);
    requestEvents.dispatchEvent(new CustomEvent("settled", { detail: reply }));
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
  return (isSigned ? callSigned : callApi)(route, parameters).catch(async (error) => {
    if (error.code !== UNKNOWN_ORDER) throw error;
    // The order is closed, perhaps by an earlier attempt of this cancel.
    const order = await callSigned("GET /fapi/v1/order", parameters);
    if (order.status === "CANCELED") return order;
    throw new ApiError(UNKNOWN_ORDER, `The order is ${order.status} already, with ${order.executedQty} filled.`);
  });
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
