// Requests that change something. Each is stored with its id before it is sent, and is repeated unchanged until its outcome is
// known. So none is lost or takes effect twice. After a deadline, or once its page has closed, a request is paused: the user may
// have entered it again elsewhere. The page then only looks up its outcome, until the user has it repeated.
// One tab sends a request. Every tab shows it, and its buttons change the stored request.
import { ApiError, callApi, callSigned, getServerTimeMs, session } from "./api.js";
import { createButton } from "./elements.js";
import { explainError, showNotice, showReply } from "./notices.js";
import { loadRenewal, signText, storeRenewal } from "./owner.js";

/**
 * @typedef {{ label: string, route: string, parameters: import("./api.js").Parameters, isSigned: boolean, isOwnerRequest?: boolean, ownerAction?: OwnerAction }} Request
 * @typedef {{ action: string, exchangeId: string }} OwnerAction
 * @typedef {Request & { createTimeMs: number, repeatTimeMs?: number, isOrphaned?: boolean, expiry?: Expiry }} StoredRequest
 * @typedef {"not executed" | "outcome not known"} Expiry what the exchange says of an owner's request that can no longer execute
 */
const KEY_PREFIX = "request:";
const RETRY_DELAY_MS = 500;
const RETRY_PERIOD_MS = 60_000;
const LOOKUP_DELAY_MS = 3_000;
/** The exchange's limit of 60 s, and a margin for the error of this page's clock. */
const NONCE_EXPIRY_MS = 65_000;
const LOCK_RELEASE_DELAY_MS = 30_000;
const [UNKNOWN_ORDER, NO_SUCH_ORDER] = [-2011, -2013];
const UNKNOWN_OUTCOME_ADVICE = "An earlier attempt had no answer, so check your orders and history.";
/** Under the 10 minutes for which the exchange recognizes a client order id. */
const MAX_ORDER_RETRY_MS = 9 * 60_000;

/** Dispatches "settled" after each outcome in any tab. Its `detail` is the reply, if there is one. */
export const requestEvents = new EventTarget();
/** Carries each outcome from the tab that sends the request to the others. */
const outcomeChannel = new BroadcastChannel("outcomes");
/** The requests that this tab sends, and the last failure of those whose outcome is unknown. @type {Map<string, string>} */
const failuresByKey = new Map();
/** @type {Map<string, () => void>} */
const renderersByKey = new Map();

const listStoredKeys = () => Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
export const hasPendingRequest = () => listStoredKeys().length > 0;

/** @param {string} key @returns {StoredRequest | null} */
const loadRequest = (key) => JSON.parse(localStorage.getItem(key) ?? "null");

/** Changes a request that is still stored, or removes it without `changes`. @param {string} key @param {Partial<StoredRequest>} [changes] */
function updateRequest(key, changes) {
  const request = loadRequest(key);
  if (request && changes) localStorage.setItem(key, JSON.stringify({ ...request, ...changes }));
  else localStorage.removeItem(key);
  requestEvents.dispatchEvent(new Event(key));
  renderersByKey.get(key)?.();
}

/** A hidden tab's timers are slow, so a change of the request also ends the wait. @param {string} key @param {number} delayMs */
function waitForRetry(key, delayMs) {
  const signal = AbortSignal.timeout(delayMs);
  return new Promise((resolve) => {
    signal.onabort = resolve;
    requestEvents.addEventListener(key, resolve, { signal });
  });
}

/** @param {StoredRequest} request */
const isPaused = ({ isOrphaned = false, createTimeMs, repeatTimeMs = createTimeMs }) =>
  isOrphaned || getServerTimeMs() > repeatTimeMs + RETRY_PERIOD_MS;

/** Shows a notice for as long as the request is stored. @param {string} key */
function showPendingRequest(key) {
  if (renderersByKey.has(key)) return;
  const notice = showNotice("", "pending");
  const repeatButton = createButton("Send again", () =>
    updateRequest(key, { repeatTimeMs: getServerTimeMs(), isOrphaned: false, expiry: undefined }),
  );
  const discardButton = createButton("Discard", () => updateRequest(key));
  notice.append(repeatButton, discardButton);
  const renderNotice = () => {
    const request = loadRequest(key);
    if (!request) {
      clearInterval(timer);
      renderersByKey.delete(key);
      return notice.remove();
    }
    const failure = failuresByKey.get(key);
    const text = isPaused(request)
      ? `Paused, ${request.expiry ?? "outcome not known"}: ${request.label}, of ${new Date(request.createTimeMs).toLocaleString()}. If you send it again, it executes at most once.`
      : failure === ""
        ? `Pending: ${request.label}`
        : `Pending, outcome not yet known: ${request.label} (${failure ?? "another tab sends it"})`;
    if (notice.children[0].textContent !== text) notice.children[0].textContent = text;
    repeatButton.hidden = !isPaused(request);
    discardButton.hidden = request.isOwnerRequest ? !request.expiry : failure === "" && !isPaused(request);
  };
  const timer = setInterval(renderNotice, RETRY_DELAY_MS);
  renderersByKey.set(key, renderNotice);
  renderNotice();
}

/** @param {{ label: string, reply?: any, failure?: string, isUnknown: boolean }} outcome */
function showOutcome({ label, reply, failure, isUnknown }) {
  if (failure === undefined) showReply(label, reply, isUnknown);
  else showNotice(`${label}: ${failure} ${isUnknown ? UNKNOWN_OUTCOME_ADVICE : ""}`, "failed");
  requestEvents.dispatchEvent(new CustomEvent("settled", { detail: reply }));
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
    return settleRequest(key, request.label, false);
  });
}

/** Takes over the requests of pages that are closed, now or later. A page holds the lock of each request that it still repeats. */
export function resumeRequests() {
  const resumeRequest = (/** @type {string} */ key) => {
    showPendingRequest(key);
    runWithLock(key, () => {
      const request = loadRequest(key);
      if (request) updateRequest(key, { isOrphaned: true });
      return request && settleRequest(key, request.label, true);
    });
  };
  listStoredKeys().forEach(resumeRequest);
  outcomeChannel.onmessage = ({ data }) => showOutcome(data);
  addEventListener("storage", ({ key, oldValue, newValue }) => {
    if (!key?.startsWith(KEY_PREFIX)) return;
    if (!oldValue) resumeRequest(key);
    requestEvents.dispatchEvent(new Event(key));
    renderersByKey.get(key)?.();
    if (!newValue) requestEvents.dispatchEvent(new CustomEvent("settled"));
  });
}

/** @param {string} key @param {string} label @param {boolean} isUnknown whether an earlier attempt may take effect */
async function settleRequest(key, label, isUnknown) {
  failuresByKey.set(key, isUnknown ? "resumed" : "");
  showPendingRequest(key);
  /** @type {{ reply?: any, failure?: string }} */
  let outcome = { failure: "no longer sent, but it may have executed." };
  let isKnownUnexecuted = false;
  for (let request, delayMs = 0; (request = loadRequest(key)); await waitForRetry(key, delayMs)) {
    isKnownUnexecuted = request.expiry === "not executed";
    delayMs = RETRY_DELAY_MS;
    if (isUnknown && isPaused(request)) {
      const reply = await findReply(key, request).catch(() => undefined);
      if (reply) {
        outcome = { reply };
        break;
      }
      if (JSON.stringify(request) === localStorage.getItem(key)) delayMs = LOOKUP_DELAY_MS;
      continue;
    }
    try {
      outcome = { reply: await sendRenewing(key, request) };
      break;
    } catch (error) {
      const failure = /** @type {ApiError} */ (error);
      isUnknown ||= failure.isUnknown;
      if (!failure.isUnknown && !(isUnknown && failure.isRefusal)) {
        outcome = { failure: explainError(failure.message) };
        break;
      }
      failuresByKey.set(key, failure.message);
      renderersByKey.get(key)?.();
    }
  }
  if (isKnownUnexecuted) [outcome, isUnknown] = [{ failure: "discarded. It has not executed." }, false];
  failuresByKey.delete(key);
  updateRequest(key);
  showOutcome({ label, ...outcome, isUnknown });
  // Only such a request can have lost the tab in which the user entered it.
  if (isUnknown) outcomeChannel.postMessage({ label, ...outcome, isUnknown });
  return outcome.reply;
}

/**
 * Returns the reply of a paused request that has executed, by a call that cannot execute it. The repeat of an owner's request is
 * such a call once its nonce has expired.
 * @param {string} key @param {StoredRequest} request @returns {Promise<any>}
 */
async function findReply(key, request) {
  const { newClientOrderId, nonce } = request.parameters;
  if (newClientOrderId) return findOrder(request);
  if (!request.isOwnerRequest || request.expiry) return;
  const renewal = await loadRenewal(key, nonce);
  if (renewal) return updateRequest(key, { parameters: renewal });
  if (getServerTimeMs() < Number(nonce) + NONCE_EXPIRY_MS) return;
  // The exchange says that a request never executes from its second rejection on.
  return sendAttempt(request)
    .catch(() => sendAttempt(request))
    .catch((error) => {
      if (error.isUnknown || error.isRefusal || loadRequest(key)?.repeatTimeMs !== request.repeatTimeMs) return;
      const isUndecided = error.message.includes("STALE_NONCE") && !error.message.includes("never executes");
      updateRequest(key, { expiry: isUndecided ? "outcome not known" : "not executed" });
    });
}

/** @param {StoredRequest} request */
const findOrder = ({ parameters: { symbol, newClientOrderId } }) =>
  callSigned("GET /fapi/v1/order", { symbol, origClientOrderId: newClientOrderId });

/**
 * The nonce of a paused request may have expired. If the user sends that again, it gets a new one, but only once the exchange has
 * said that the old one never executes. It says so from the second rejection on.
 * A crash can restore an earlier nonce in localStorage, which is flushed late. So each nonce has at most one renewal, which is
 * on disk before it is sent, and is never deleted.
 * @param {string} key @param {StoredRequest} request @returns {Promise<any>}
 */
async function sendRenewing(key, request) {
  try {
    return await sendAttempt(request);
  } catch (error) {
    const { ownerAction, repeatTimeMs } = request;
    if (!ownerAction || !repeatTimeMs || !(/** @type {ApiError} */ (error).message.includes("STALE_NONCE")))
      throw error;
    return sendAttempt(request).catch(async (secondError) => {
      if (!secondError.message.includes("never executes")) throw secondError;
      const { nonce } = request.parameters;
      const renewal = await loadRenewal(key, nonce);
      const parameters = renewal ?? (await signRequest(request, ownerAction.action, ownerAction.exchangeId)).parameters;
      if (!renewal) await storeRenewal(key, nonce, parameters);
      updateRequest(key, { parameters });
      if (!loadRequest(key)) throw secondError;
      // An earlier renewal may have expired too.
      return renewal ? sendRenewing(key, { ...request, parameters }) : sendAttempt({ ...request, parameters });
    });
  }
}

/** An old order is only looked up, because its id may be free again. @param {StoredRequest} request */
function sendAttempt(request) {
  const { route, parameters, isSigned, createTimeMs } = request;
  if (parameters.newClientOrderId && getServerTimeMs() - createTimeMs > MAX_ORDER_RETRY_MS) {
    return findOrder(request).catch((error) => {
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
    return sendRequest({
      ...(await signRequest(request, action, exchangeId)),
      isOwnerRequest: true,
      ownerAction: { action, exchangeId },
    });
  });
}
