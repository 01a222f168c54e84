// The wallet, deposits, withdrawals and trading keys.
import { ApiError, callApi, callSigned, session } from "./api.js";
import { createElement, getElement, renderTable, startRefresh } from "./elements.js";
import { createRowButton, handleForm } from "./forms.js";
import { requestEvents, sendOwnerRequest, sendRequest, signRequest } from "./requests.js";

const CASH_DIGITS = 6;
const NO_PUBLIC_KEY = "0".repeat(64);
const CREDIT_DELAY_MS = 1_500;
const BAD_API_KEY = -2015;

/** @param {string} amount */
function toCashUnits(amount) {
  const [, whole, fraction = ""] = amount.match(/^(\d*)(?:\.(\d{1,6}))?$/) ?? [];
  if (whole === undefined)
    throw new Error(`The amount ${amount} must be positive, with at most ${CASH_DIGITS} decimals.`);
  return BigInt(whole + fraction.padEnd(CASH_DIGITS, "0"));
}

/** @param {bigint} units */
function formatCash(units) {
  const digits = String(units).padStart(CASH_DIGITS + 1, "0");
  return `${digits.slice(0, -CASH_DIGITS)}.${digits.slice(-CASH_DIGITS)}`;
}

/** Returns the sum of the withdrawals that no checkpoint covered when `wallet` was read. @param {{ paidTotal: string, claimable: string }} wallet */
async function loadPendingAmount({ paidTotal, claimable }) {
  // A withdrawal's id is the account's withdrawn total after it.
  const [latest] = await callSigned("GET /sapi/v1/capital/withdraw/history", { limit: 1 });
  const units = BigInt(latest?.id ?? 0) - toCashUnits(paidTotal) - toCashUnits(claimable);
  return formatCash(units > 0n ? units : 0n);
}

/** Shows the form for the account's number while the account is unknown and the registry fails. @template T @param {Promise<T>} read */
export async function awaitRegistryRead(read) {
  const form = getElement("open-account");
  try {
    const reply = await read;
    form.hidden = true;
    return reply;
  } catch (error) {
    form.hidden = Boolean(session.accountId) || !(error instanceof ApiError);
    throw error;
  }
}

// A stored request can get its reply before the rest of this module starts.
requestEvents.addEventListener("settled", (event) => {
  const key = /** @type {CustomEvent} */ (event).detail;
  if (!key?.secret) return;
  const text = `Copy key ${key.keyId} now; the page does not keep it.\nAPI key: ${key.apiKey}\nSecret: ${key.secret}`;
  getElement("new-key").append(Object.assign(createElement("pre", [text]), { id: `secret-${key.keyId}` }));
});

/**
 * @param {string} ownerKey @param {{ exchangeId: string, hasFaucet: boolean, minAmount: string, quoteAsset: string }} exchange
 * @param {() => void} onAccount runs once, when the key has an account
 */
export function startFunds(ownerKey, { exchangeId, hasFaucet, minAmount, quoteAsset }, onAccount) {
  let hasAccount = false;
  const loadWallet = async () => {
    const wallet = await awaitRegistryRead(callApi("GET /lucerna/v1/wallet", { ownerKey }));
    session.accountId = wallet.accountId ?? undefined;
    getElement("wallet").textContent = wallet.accountId
      ? `Account ${wallet.accountId} · Wallet ${wallet.balance} ${quoteAsset} · Claimable ${wallet.claimable}`
      : "Your wallet is empty. Once it has funds, your first deposit opens the account.";
    getElement("deposit").hidden = !wallet.accountId;
    return wallet;
  };
  const checkAccount = async () => {
    if (hasAccount || !session.accountId) return;
    hasAccount = await callSigned("GET /fapi/v3/balance").then(
      () => true,
      (error) => {
        if (error.code !== BAD_API_KEY) throw error;
        return false;
      },
    );
    if (hasAccount) {
      onAccount();
      startKeys(exchangeId);
    }
  };
  const refreshWallet = startRefresh("wallet", 15_000, async () => {
    const wallet = await loadWallet().finally(checkAccount);
    if (!hasAccount) return;
    const amount = await loadPendingAmount(wallet).catch((error) => `not known (${error.message})`);
    getElement("pending-amount").textContent = `Withdrawn, claimable after the next checkpoint: ${amount}`;
  });
  const checkMinimum = (/** @type {string} */ amount) => {
    if (toCashUnits(amount) < toCashUnits(minAmount)) {
      throw new Error(`The amount ${amount} is below the minimum of ${Number(minAmount)} ${quoteAsset}.`);
    }
  };
  // The exchange credits a deposit shortly after the registry has accepted it.
  requestEvents.addEventListener("settled", () => {
    refreshWallet();
    if (!hasAccount) setTimeout(refreshWallet, CREDIT_DELAY_MS);
  });

  getElement("faucet").hidden = !hasFaucet;
  getElement("owner-key").textContent = ownerKey;
  handleForm("faucet", ({ amount }) => {
    checkMinimum(amount);
    const requestId = String(crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n);
    return sendRequest({
      label: `Add ${amount} to the wallet`,
      route: "POST /lucerna/v1/faucet",
      parameters: { ownerKey, amount, requestId },
      isSigned: false,
    });
  });
  handleForm("deposit", ({ amount }) => {
    checkMinimum(amount);
    return signRequest(
      {
        label: `Deposit ${amount}`,
        route: "POST /lucerna/v1/deposit",
        parameters: { accountId: session.accountId ?? 0, amount },
        isSigned: false,
      },
      `deposit ${toCashUnits(amount)}`,
      exchangeId,
    ).then(sendRequest);
  });
  handleForm("withdraw", ({ amount }) =>
    sendOwnerRequest(
      {
        label: `Withdraw ${amount}`,
        route: "POST /sapi/v1/capital/withdraw/apply",
        parameters: { coin: quoteAsset, amount },
        isSigned: true,
      },
      `withdraw ${toCashUnits(amount)}`,
      exchangeId,
    ),
  );
  handleForm("claim", () =>
    sendRequest({
      label: "Claim",
      route: "POST /lucerna/v1/claim",
      parameters: { accountId: session.accountId ?? 0 },
      isSigned: false,
    }),
  );
}

/** @param {string} exchangeId */
function startKeys(exchangeId) {
  const revokeKey = (/** @type {number} */ keyId) =>
    sendOwnerRequest(
      { label: `Revoke key ${keyId}`, route: "DELETE /lucerna/v1/keys", parameters: { keyId }, isSigned: true },
      `revoke-key ${keyId}`,
      exchangeId,
    );
  const refreshKeys = startRefresh("keys", 30_000, async () => {
    // The list may lack a key that is created during the call.
    const secrets = [...getElement("new-key").children];
    /** @type {{ keyId: number, accountId: number, scopes: string }[]} */
    const keys = await callSigned("GET /lucerna/v1/keys");
    secrets.filter(({ id }) => !keys.some(({ keyId }) => id === `secret-${keyId}`)).forEach((node) => node.remove());
    renderTable(
      "keys",
      ["Key", "Account", "Scopes", ""],
      keys.map(({ keyId, accountId, scopes }) => [
        "",
        String(keyId),
        String(accountId),
        scopes,
        createRowButton("Revoke", `revoke-${keyId}`, () => revokeKey(keyId)),
      ]),
    );
  });
  requestEvents.addEventListener("settled", refreshKeys);
  handleForm("add-key", () => {
    const parameters = { accountId: session.accountId ?? 0, scopes: "read,trade" };
    return sendOwnerRequest(
      { label: "Create a trading key", route: "POST /lucerna/v1/keys", parameters, isSigned: true },
      `create-key ${parameters.accountId} ${parameters.scopes} ${NO_PUBLIC_KEY}`,
      exchangeId,
    );
  });
}
