// The wallet, deposits, withdrawals and trading keys.
import { callApi, callSigned, session } from "./api.js";
import { createButton, getElement, renderTable, startRefresh } from "./elements.js";
import { handleForm, requestEvents, sendOwnerRequest, sendRequest, showFailure, signRequest } from "./requests.js";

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

/**
 * @param {string} ownerKey @param {{ exchangeId: string, hasFaucet: boolean, quoteAsset: string }} exchange
 * @param {() => void} onAccount runs once, when the key has an account
 */
export function startFunds(ownerKey, { exchangeId, hasFaucet, quoteAsset }, onAccount) {
  let hasAccount = false;
  const loadWallet = async () => {
    const wallet = await callApi("GET /lucerna/v1/wallet", { ownerKey });
    session.accountId = wallet.accountId ?? undefined;
    getElement("wallet").textContent = wallet.accountId
      ? `Account ${wallet.accountId} · Wallet ${wallet.balance} ${quoteAsset} · Claimable ${wallet.claimable}`
      : "Your wallet is empty. Once it has funds, your first deposit opens the account.";
    getElement("deposit").hidden = !wallet.accountId;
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
  const refreshWallet = startRefresh("wallet", 15_000, () => loadWallet().finally(checkAccount));
  // The exchange credits a deposit shortly after the registry has accepted it.
  requestEvents.addEventListener("settled", () => {
    refreshWallet();
    if (!hasAccount) setTimeout(refreshWallet, CREDIT_DELAY_MS);
  });

  getElement("faucet").hidden = !hasFaucet;
  getElement("owner-key").textContent = ownerKey;
  handleForm("faucet", ({ amount }) => {
    const requestId = String(crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n);
    return sendRequest({
      label: `Add ${amount} to the wallet`,
      route: "POST /lucerna/v1/faucet",
      parameters: { ownerKey, amount, requestId },
      isSigned: false,
    });
  });
  handleForm("deposit", ({ amount }) =>
    signRequest(
      {
        label: `Deposit ${amount}`,
        route: "POST /lucerna/v1/deposit",
        parameters: { accountId: session.accountId ?? 0, amount },
        isSigned: false,
      },
      `deposit ${toCashUnits(amount)}`,
      exchangeId,
    ).then(sendRequest),
  );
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
      label: "Claim what is claimable",
      route: "POST /lucerna/v1/claim",
      parameters: { accountId: session.accountId ?? 0 },
      isSigned: false,
    }),
  );
}

/** @param {string} exchangeId */
function startKeys(exchangeId) {
  const revokeKey = (/** @type {number} */ keyId) =>
    showFailure(
      sendOwnerRequest(
        { label: `Revoke key ${keyId}`, route: "DELETE /lucerna/v1/keys", parameters: { keyId }, isSigned: true },
        `revoke-key ${keyId}`,
        exchangeId,
      ),
    );
  const refreshKeys = startRefresh("keys", 30_000, async () =>
    renderTable(
      "keys",
      ["Key", "Account", "Scopes", ""],
      (await callSigned("GET /lucerna/v1/keys")).map((/** @type {any} */ { keyId, accountId, scopes }) => [
        "",
        String(keyId),
        String(accountId),
        scopes,
        Object.assign(
          createButton("Revoke", () => revokeKey(keyId)),
          { id: `revoke-${keyId}` },
        ),
      ]),
    ),
  );
  requestEvents.addEventListener("settled", refreshKeys);
  handleForm("add-key", async () => {
    const parameters = { accountId: session.accountId ?? 0, scopes: "read,trade" };
    const key = await sendOwnerRequest(
      { label: "Create a trading key", route: "POST /lucerna/v1/keys", parameters, isSigned: true },
      `create-key ${parameters.accountId} ${parameters.scopes} ${NO_PUBLIC_KEY}`,
      exchangeId,
    );
    if (key)
      getElement("new-key").textContent =
        `Copy these now; the page does not keep them.\nAPI key: ${key.apiKey}\nSecret: ${key.secret}`;
  });
}
