// Calls and streams of the public API. After a failure that may be the gateway's, the page moves to the next gateway that works.
import { signText } from "./owner.js";

/** @typedef {Record<string, string | number>} Parameters */
const TIMEOUT_MS = 4_000;
const RECONNECT_DELAY_MS = 500;
const NO_REPLY = 0;
const [RATE_LIMITED, REFUSED, BAD_TIMESTAMP, BAD_API_KEY] = [-1003, -1008, -1021, -2015];

/** @type {{ owner?: import("./owner.js").Owner, accountId?: number, apiKey?: string }} */
export const session = {};
let origins = [location.origin];
let originIndex = 0;
let isProbing = false;
let clockOffsetMs = 0;

export class ApiError extends Error {
  /** @param {number} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
    /** The call may have taken effect, or may yet. */
    this.isUnknown = [NO_REPLY, -1000, -1007].includes(code);
    /** The exchange did not consider this attempt, so the error says nothing about an earlier one. */
    this.isRefusal =
      [RATE_LIMITED, REFUSED, BAD_API_KEY].includes(code) ||
      (code === BAD_TIMESTAMP && !message.includes("STALE_NONCE"));
  }
}

export const getServerTimeMs = () => Date.now() + clockOffsetMs;

/** Learns the exchange's time and its gateways. */
export async function loadGateways() {
  const { serverTime } = await callApi("GET /fapi/v1/time");
  clockOffsetMs = serverTime - Date.now();
  origins = [...new Set([...origins, ...(await callApi("GET /lucerna/v1/gateways"))])];
}

/** Resolves to whether the gateway at `index` reaches the operators. @param {number} index */
const probeGateway = (index) =>
  fetch(`${origins[index]}/sapi/v1/system/status`, { signal: AbortSignal.timeout(TIMEOUT_MS), cache: "no-store" })
    .then(async (response) => (await response.json()).status === 0)
    .catch(() => false);

/** Stays if no other gateway passes its probe, because the failure may be that of a shared server. @param {number} failedIndex */
async function leaveGateway(failedIndex) {
  if (originIndex !== failedIndex || isProbing) return;
  isProbing = true;
  const indexes = origins.slice(1).map((_, offset) => (failedIndex + 1 + offset) % origins.length);
  for (const { index, probe } of indexes.map((index) => ({ index, probe: probeGateway(index) }))) {
    if (await probe) {
      originIndex = index;
      break;
    }
  }
  isProbing = false;
}

/** @param {string} route @param {Parameters} parameters @returns {Promise<any>} */
export async function callApi(route, parameters = {}, isSigned = false) {
  const [method, path] = route.split(" ");
  const query = new URLSearchParams(Object.entries(parameters).map(([name, value]) => [name, String(value)]));
  if (isSigned && session.owner) {
    query.set("timestamp", String(getServerTimeMs()));
    query.set("signature", await signText(session.owner, query.toString()));
  }
  const index = originIndex;
  const headers = isSigned ? { "X-MBX-APIKEY": session.apiKey ?? "" } : undefined;
  let response, reply;
  try {
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    response = await fetch(`${origins[index]}${path}?${query}`, { method, headers, signal, cache: "no-store" });
    reply = await response.json();
  } catch {
    leaveGateway(index);
    throw new ApiError(NO_REPLY, "no gateway answers");
  }
  if (response.ok) return reply;
  const error = new ApiError(reply.code ?? NO_REPLY, reply.detail ?? reply.msg ?? `HTTP status ${response.status}`);
  // All gateways share the archives and the registry.
  if (error.isUnknown || (error.code === REFUSED && !/ARCHIVE|earlier trades|registry/.test(error.message)))
    leaveGateway(index);
  if (error.code === BAD_TIMESTAMP) await loadGateways().catch(() => {});
  if (error.code === BAD_API_KEY) session.apiKey = undefined;
  throw error;
}

/** @param {string} route @param {Parameters} parameters */
export async function callSigned(route, parameters = {}) {
  session.apiKey ??= (await callApi("POST /lucerna/v1/apiKey", { keyId: session.accountId ?? 0 }, true)).apiKey;
  return callApi(route, parameters, true);
}

/**
 * Keeps a WebSocket open until the returned function is called. Its streams must deliver an event every few seconds.
 * @param {() => Promise<string[]>} listStreams @param {(event: any) => void} onEvent
 * @param {(isOpen: boolean) => void} onState
 */
export function watchStreams(listStreams, onEvent, onState) {
  const stop = new AbortController();
  const runConnection = async () => {
    const streams = await listStreams();
    const index = originIndex;
    const socket = new WebSocket(`${origins[index].replace("http", "ws")}/ws/${streams.join("/")}`);
    let isSilent = false;
    let isAnswering = false;
    await new Promise((resolve) => {
      const timer = setInterval(() => {
        isAnswering &&= !isSilent;
        if (isSilent || stop.signal.aborted) socket.dispatchEvent(new Event("close"));
        isSilent = true;
      }, TIMEOUT_MS);
      socket.onopen = () => {
        isAnswering = true;
        if (!stop.signal.aborted) onState(true);
      };
      socket.onmessage = ({ data }) => {
        isSilent = false;
        if (!stop.signal.aborted) onEvent(JSON.parse(data));
      };
      socket.onclose = () => resolve(clearInterval(timer));
    });
    socket.onmessage = socket.onclose = null;
    socket.close();
    if (!isAnswering && !stop.signal.aborted) leaveGateway(index);
  };
  (async () => {
    while (!stop.signal.aborted) {
      await runConnection().catch(() => {});
      if (!stop.signal.aborted) onState(false);
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  })();
  return () => stop.abort();
}
