// Starts the page: first what needs no key, and then the owner's parts.
import { callApi, loadGateways, session } from "./api.js";
import { getElement, markSource } from "./elements.js";
import { handleForm, suppressRepeatedClicks } from "./forms.js";
import { awaitRegistryRead, startFunds } from "./funds.js";
import { getSymbol, watchMarket } from "./market.js";
import { showFailure } from "./notices.js";
import { generateKeyFile, loadOwner, removeOwner, storeOwner } from "./owner.js";
import { hasPendingRequest, resumeRequests } from "./requests.js";
import { startTrading } from "./trading.js";

const GATEWAY_REFRESH_MS = 60_000;

/** Repeats `load` until it succeeds. @template T @param {string} source @param {() => Promise<T>} load @returns {Promise<T>} */
async function loadWithRetries(source, load) {
  for (;;) {
    try {
      return await load();
    } catch (error) {
      markSource(source, /** @type {Error} */ (error).message);
      await new Promise((resolve) => setTimeout(resolve, 2_000));
    }
  }
}

/** Returns the quote asset. */
async function loadMarkets() {
  await loadGateways();
  const { symbols, assets } = await callApi("GET /fapi/v1/exchangeInfo");
  if (symbols.length === 0) throw new Error("the exchange lists no market");
  const selectedSymbol = sessionStorage.getItem("symbol");
  getElement("market").replaceChildren(
    ...symbols.map((/** @type {any} */ { symbol }) => new Option(symbol, symbol, false, symbol === selectedSymbol)),
  );
  return assets[0].asset;
}

async function loadSettlement() {
  const settlement = await callApi("GET /lucerna/v1/settlement").catch((error) => {
    const stored = localStorage.getItem("settlement");
    if (!stored) throw error;
    return JSON.parse(stored);
  });
  if (settlement.latestEpoch < 0) throw new Error("deposits start with this new exchange's first checkpoint");
  localStorage.setItem("settlement", JSON.stringify(settlement));
  return settlement;
}

/**
 * A page cannot tell whether a download was saved, so a new key too enters the browser only from the user's file.
 * @returns {Promise<import("./owner.js").Owner>}
 */
function askForOwner() {
  getElement("welcome").hidden = false;
  /** @type {string | undefined} */
  let keyFileUrl;
  handleForm("create-key", async () => {
    keyFileUrl ??= URL.createObjectURL(new Blob([await generateKeyFile()]));
    Object.assign(document.createElement("a"), { href: keyFileUrl, download: "lucerna-owner.pem" }).click();
    getElement("key-file").hidden = false;
  });
  return new Promise((resolve) => {
    const channel = new BroadcastChannel("owner");
    const checkOwner = () => loadOwner().then((owner) => owner && resolve(owner));
    channel.onmessage = checkOwner;
    checkOwner();
    handleForm("import-key", async ({ file }) => {
      await storeOwner(await file.slice(0, 10_000).text());
      channel.postMessage("stored");
      await checkOwner();
    });
  });
}

async function startPage() {
  suppressRepeatedClicks();
  const quoteAsset = await loadWithRetries("market", loadMarkets);
  getElement("market").onchange = getElement("interval").onchange = watchMarket;
  getElement("market").addEventListener("change", () => sessionStorage.setItem("symbol", getSymbol()));
  watchMarket();
  // The gateways of the page's start may all be replaced while it is open.
  setInterval(() => loadGateways().catch(() => {}), GATEWAY_REFRESH_MS);

  const owner = (session.owner = (await loadOwner()) ?? (await askForOwner()));
  getElement("welcome").hidden = true;
  getElement("funds").hidden = false;
  handleForm("forget-key", async () => {
    if (hasPendingRequest()) throw new Error("Wait until each pending request has an outcome.");
    if (confirm("Without your saved key file, the account and its money are lost. Remove the key?")) {
      await removeOwner();
      localStorage.clear();
      location.reload();
    }
  });
  // Another tab has removed the key, so this one must store no request that a later key would repeat.
  addEventListener("storage", ({ key }) => key === null && location.reload());
  // Trading, withdrawals and changes of keys go on without the registry, so what the page needs of it is remembered.
  const accountId = Number(localStorage.getItem("accountId"));
  let isTrading = false;
  const showAccount = () => {
    if (isTrading) return;
    isTrading = true;
    getElement("open-account").hidden = true;
    localStorage.setItem("accountId", String(session.accountId));
    document.querySelectorAll(".needs-account").forEach((element) => element.removeAttribute("hidden"));
    markSource("keys", "the list has not been loaded yet");
    startTrading();
  };
  if (accountId) {
    session.accountId = accountId;
    showAccount();
  }
  resumeRequests();
  // Only the registry finds an account by its key. The exchange checks the key against the number that the user enters.
  handleForm("open-account", async ({ accountId: keyId }) => {
    const reply = await callApi("POST /lucerna/v1/apiKey", { keyId: keyId.trim() }, true);
    if (reply.accountId !== Number(keyId)) throw new Error(`${keyId} is the number of a key, and not of an account.`);
    session.accountId = reply.accountId;
    showAccount();
  });
  const settlement = await loadWithRetries("wallet", () => awaitRegistryRead(loadSettlement()));
  startFunds(owner.publicKey, { ...settlement, quoteAsset }, showAccount);
}

showFailure(startPage());
