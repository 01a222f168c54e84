// The owner key. The browser keeps it in a form that no script can export; the only other copy is the user's file.
/** @typedef {{ privateKey: CryptoKey, publicKey: string }} Owner */
const STORE = "keys";

/** @param {ArrayBuffer} bytes */
const encodeBase64 = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes)));
/** @param {string} text */
const decodeBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

/** @param {(store: IDBObjectStore) => IDBRequest} operation @returns {Promise<any>} */
function runTransaction(operation) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("lucerna");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE, "readwrite", { durability: "strict" });
      const request = operation(transaction.objectStore(STORE));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    };
  });
}

/** @returns {Promise<Owner | undefined>} */
export const loadOwner = () => runTransaction((store) => store.get("owner"));
export const removeOwner = () => runTransaction((store) => store.delete("owner"));

/** Returns the signed parameters that replace the expired `nonce`. @param {string} requestKey @param {string | number} nonce @returns {Promise<import("./api.js").Parameters | undefined>} */
export const loadRenewal = (requestKey, nonce) => runTransaction((store) => store.get([requestKey, nonce]));
/** Resolves once `parameters` are on disk. Fails if `nonce` has a renewal already. @param {string} requestKey @param {string | number} nonce @param {import("./api.js").Parameters} parameters */
export const storeRenewal = (requestKey, nonce, parameters) =>
  runTransaction((store) => store.add(parameters, [requestKey, nonce]));

/** Returns a new private key as PEM text. */
export async function generateKeyFile() {
  const { privateKey } = /** @type {CryptoKeyPair} */ (await crypto.subtle.generateKey("Ed25519", true, ["sign"]));
  const body = encodeBase64(await crypto.subtle.exportKey("pkcs8", privateKey));
  return `-----BEGIN PRIVATE KEY-----\n${body}\n-----END PRIVATE KEY-----\n`;
}

/** Fails if the browser has an owner key already, so that no tab replaces another's. @param {string} pemText */
export async function storeOwner(pemText) {
  const importKey = async (/** @type {boolean} */ isExtractable) => {
    const [, body = ""] = pemText.match(/BEGIN PRIVATE KEY-----([^-]*)/) ?? [];
    return crypto.subtle.importKey("pkcs8", decodeBase64(body), "Ed25519", isExtractable, ["sign"]);
  };
  const extractableKey = await importKey(true).catch(() => {
    throw new Error("The file has no unencrypted Ed25519 private key in PEM format.");
  });
  const { x = "" } = await crypto.subtle.exportKey("jwk", extractableKey);
  const publicBytes = decodeBase64(x.replaceAll("-", "+").replaceAll("_", "/"));
  const publicKey = [...publicBytes].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  const privateKey = await importKey(false);
  await runTransaction((store) => store.add({ privateKey, publicKey }, "owner")).catch((error) => {
    throw error.name === "ConstraintError"
      ? new Error("This browser has a key already. Reload the page to use it.")
      : error;
  });
}

/** @param {Owner} owner @param {string} text */
export const signText = async (owner, text) =>
  encodeBase64(await crypto.subtle.sign("Ed25519", owner.privateKey, new TextEncoder().encode(text)));
