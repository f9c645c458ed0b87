// Signs payments, holds and quotes. pay.d.ts documents it.
import { parseAmount, toBaseUnits } from "./amounts.js";
import { VerifierError, decodeHex, encodeHex } from "./index.js";
import { reviewHoldRequest } from "./hold.js";
import { fetchAssets, isGatewayError, tryGateways } from "./search.js";

export { settlePayment, settlePayments } from "./settlement.js";
export { reviewHoldRequest };

const KEY_OPTION_NAMES = ["idempotencyKey", "deadlineMs", "acceptsKeyPrice", "changeover", "acceptsHistoryGap"];
const OPTION_NAMES = ["recipient", "asset", "amount", "reference", "lane", "validityMs", "acceptsHighFee", ...KEY_OPTION_NAMES];
const DEFAULT_VALIDITY_MS = 30_000;
const MAX_VALIDITY_MS = 240_000;
/** Time from the block that publishes a higher fee to the first that charges it. */
const FEE_NOTICE_MS = 300_000;
/** Time for which a payment waits for a gateway that is temporarily unavailable, before it is signed. */
const TERMS_TIMEOUT_MS = 60_000;
/** The PKCS #8 encoding of an Ed25519 private key before its seed (RFC 8410, section 10.3). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

function parseKeyFile(text) {
  try {
    const { format_version, kind, secret } = JSON.parse(text);
    if (format_version === 1 && kind === "account" && /^[0-9a-f]{64}$/i.test(secret)) return secret;
  } catch {
    // The parser's message can quote the secret.
  }
  throw new TypeError("keyFileText is not an account key file");
}

export async function importKeyFile(keyFileText, { account } = {}) {
  const encodedKey = decodeHex(PKCS8_PREFIX + parseKeyFile(keyFileText));
  const key = await crypto.subtle.importKey("pkcs8", encodedKey, "Ed25519", true, ["sign"]);
  const { x } = await crypto.subtle.exportKey("jwk", key);
  const publicKey = Uint8Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (byte) => byte.charCodeAt(0));
  return { publicKey, ...(account !== undefined && { account }), sign: (message) => crypto.subtle.sign("Ed25519", key, message) };
}

/**
 * Returns the address of the account that `signer` pays from.
 * @param {import("./index.js").LightClient} client
 * @param {import("./pay.js").Signer} signer
 */
const getAccount = (client, signer) => signer.account?.toLowerCase() ?? client.formatAddress(signer.publicKey);

/**
 * Returns the local time, unless a final block shows that the clock is behind.
 * @param {import("./index.js").LightClient} client
 */
const estimateTimeMs = (client) => Math.max(Date.now(), client.getStatus().finalized_timestamp_ms);

/** Returns the present time, and the sender's account and the assets from blocks that publish every fee that can apply for `validityMs`. */
async function fetchTerms(client, gatewayUrl, sender, validityMs) {
  const accountBlock = await client.fetchAccount(gatewayUrl, sender);
  // Protocol version 1 has only the assets and the fees of its genesis document.
  const block = client.getStatus().protocol_version >= 2 ? await client.fetchGovernance(gatewayUrl) : accountBlock;
  const ageMs = estimateTimeMs(client) - block.timestamp_ms;
  if (ageMs + validityMs >= FEE_NOTICE_MS) {
    throw new VerifierError({ message: `gateway's finalized block is ${ageMs} ms old`, recovery: "change_gateway" });
  }
  return { account: accountBlock.account, assets: block.governance?.assets ?? [], timeMs: block.timestamp_ms + ageMs };
}

function checkFee(assets, { asset, amount }) {
  const record = assets.find(({ code }) => code === asset.toUpperCase());
  if (!record) return;
  const { code, decimals, fee, account_price: price } = record;
  const limits = [10n * 10n ** BigInt(decimals), 1_000n, parseAmount(amount, decimals) / 10n];
  if (limits.some((limit) => toBaseUnits(fee) + toBaseUnits(price) <= limit)) return;
  const message = `${code} has the fee ${fee} and the account price ${price}; acceptsHighFee confirms them`;
  throw new VerifierError({ message, recovery: null, code: "high_fee" });
}

/** Refuses a permanent key in `asset` if it has a price. */
function checkKeyPrice(assets, asset) {
  const record = assets.find(({ code }) => code === asset.toUpperCase());
  if (!record || toBaseUnits(record.account_price) === 0n) return;
  const cause = `an idempotencyKey that is no UUIDv7 is remembered for ever, which costs ${record.account_price} ${record.code} in addition to the fee`;
  throw new VerifierError({ message: `${cause}; use a UUIDv7, or pass acceptsKeyPrice`, recovery: null, code: "key_price" });
}

/**
 * Returns the key of each of `orders` of `account`, or `undefined` for one without an ID.
 * @param {import("./index.js").LightClient} client
 * @param {string} account
 * @param {import("./pay.js").KeyOptions[]} orders
 * @returns {({ deadlineS: number, isPermanent: boolean, isEnforced: boolean } | undefined)[]}
 */
function deriveKeys(client, account, orders) {
  const keyedOrders = orders.filter(({ idempotencyKey, deadlineMs }) => idempotencyKey !== undefined || deadlineMs !== undefined);
  for (const { idempotencyKey, deadlineMs, changeover } of keyedOrders) {
    if (!idempotencyKey || typeof idempotencyKey !== "string") throw new TypeError("idempotencyKey must be a non-empty string");
    if (deadlineMs !== undefined && !Number.isSafeInteger(deadlineMs)) throw new TypeError(`deadlineMs ${deadlineMs} is not a Unix time in ms`);
    if (changeover !== keyedOrders[0].changeover) throw new TypeError("the orders of one call must have the same changeover");
  }
  const { protocol_version: protocolVersion, finalized_timestamp_ms: blockTimeMs } = client.getStatus();
  const ids = keyedOrders.map(({ idempotencyKey }) => idempotencyKey);
  const keys = client.deriveKeys({ account, ids, changeover: keyedOrders[0]?.changeover, protocolVersion, blockTimeMs });
  const refusal = keys.find(({ code }) => code);
  if (refusal) throw new VerifierError({ ...refusal, recovery: null });
  const keysById = new Map(ids.map((id, index) => [id, keys[index]]));
  return orders.map(({ idempotencyKey }) => keysById.get(idempotencyKey));
}

/**
 * Returns the result of `fetchTerms` for the account of `signer`.
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {import("./pay.js").Signer} signer
 * @param {number} validityMs
 */
function requestTerms(client, gatewayUrls, signer, validityMs) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  const sender = getAccount(client, signer);
  const request = (gatewayUrl) => client.startFromCheckpoint(gatewayUrl, gatewayUrls).then(() => fetchTerms(client, gatewayUrl, sender, validityMs));
  return tryGateways(client, gatewayUrls, request, TERMS_TIMEOUT_MS);
}

/**
 * Checks the names of `options`, and returns their validity.
 * @param {import("./pay.js").PaymentOptions} options
 */
function checkOptions(options) {
  const { validityMs = DEFAULT_VALIDITY_MS } = options;
  const unknownName = Object.keys(options).find((name) => !OPTION_NAMES.includes(name));
  if (unknownName) throw new TypeError(`unknown field \`${unknownName}\`, expected one of ${OPTION_NAMES.join(", ")}`);
  if (!(Number.isInteger(validityMs) && validityMs > 0 && validityMs <= MAX_VALIDITY_MS)) {
    throw new RangeError(`validityMs ${JSON.stringify(validityMs)} is not an integer in 1 to ${MAX_VALIDITY_MS}`);
  }
  return validityMs;
}

/**
 * Signs one transaction for each of `orders`, after it has checked them all.
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {import("./pay.js").Signer} signer
 * @param {import("./pay.js").PaymentOptions[]} orders
 * @param {import("./index.js").PaymentFields["hold"]} [hold]
 */
async function signOrders(client, gatewayUrls, signer, orders, hold) {
  const validitiesMs = orders.map(checkOptions);
  const { account, assets, timeMs } = await requestTerms(client, gatewayUrls, signer, validitiesMs.reduce((max, it) => Math.max(max, it), 0));
  const [sender, fromSequence] = [getAccount(client, signer), account.outgoing_sequence + 1];
  const signerAddress = client.formatAddress(signer.publicKey);
  const keys = deriveKeys(client, sender, orders);
  const drafts = orders.map((options, index) => {
    const { recipient, asset, amount, reference, lane, idempotencyKey, deadlineMs } = options;
    const key = keys[index];
    const limitsMs = [1000 * (hold?.requestExpiryS ?? Infinity), 1000 * (key?.deadlineS ?? Infinity), deadlineMs ?? Infinity];
    const validUntilMs = Math.min(timeMs + validitiesMs[index], ...limitsMs);
    // The 53 bits of a safe integer never have the prefix of a single-use salt.
    const salt = Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 11n);
    const payment = { recipient, asset, amount, lane, reference: reference?.normalize("NFC") };
    const fields = { ...payment, sender, signer: signerAddress, salt, validUntilMs, hold, key: key && { name: idempotencyKey, deadlineS: key.deadlineS } };
    const { message } = client.buildPayment(fields);
    if (!options.acceptsHighFee) checkFee(assets, payment);
    if (key?.isPermanent && !options.acceptsKeyPrice) checkKeyPrice(assets, asset);
    return { fields, message, key };
  });
  const signDraft = async ({ fields, message, key }) => {
    const signature = encodeHex(await signer.sign(new Uint8Array(message)));
    const { id, transaction, transfer, holdId, witness } = client.buildPayment({ ...fields, signature });
    const keyFields = key && { idempotencyKey: fields.key.name, keyedTransfer: transfer, isIdEnforced: key.isEnforced };
    const optionalFields = { ...keyFields, ...(holdId && { holdId }), ...(witness && { witness }) };
    return { id, transaction, sender, validUntilMs: fields.validUntilMs, fromSequence, ...optionalFields };
  };
  return Promise.all(drafts.map(signDraft));
}

export const signPayments = (client, gatewayUrls, signer, orders) => signOrders(client, gatewayUrls, signer, orders);

export const signPayment = async (client, gatewayUrls, signer, options) => (await signOrders(client, gatewayUrls, signer, [options]))[0];

export async function signHold(client, gatewayUrls, signer, { holdUntilMs, hashLock, ...options }) {
  if (!Number.isSafeInteger(holdUntilMs)) throw new TypeError(`holdUntilMs ${holdUntilMs} is not a Unix time in ms`);
  return (await signOrders(client, gatewayUrls, signer, [options], { expiryS: Math.floor(holdUntilMs / 1000), hashLock }))[0];
}

export async function signRequestedHold(client, gatewayUrls, signer, request, { validityMs, acceptsHighFee } = {}) {
  const { transfer, expiresMs, holdUntilMs } = await reviewHoldRequest(client, gatewayUrls, request);
  if (expiresMs <= estimateTimeMs(client)) {
    throw new VerifierError({ message: `the request expired at Unix time ${expiresMs} ms`, recovery: null, code: "expired" });
  }
  const { recipient, lane, amount, reference } = transfer;
  const options = { recipient, lane, asset: amount.asset, amount: amount.value, reference: reference.text, validityMs, acceptsHighFee };
  return (await signOrders(client, gatewayUrls, signer, [options], { expiryS: holdUntilMs / 1000, requestExpiryS: expiresMs / 1000 }))[0];
}

export async function reviewQuote(client, gatewayUrls, quote) {
  await fetchAssets(client, gatewayUrls);
  return client.describeQuote(quote);
}

/**
 * Checks that the quote's own signatures authorize `dealer` according to every gateway that answers, because controls have no proof.
 * The customer's signature could otherwise complete those of a shared account. It returns the controls.
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {string} dealer
 * @param {{ quote: string, customer: string, deadlineS: number }} fields
 */
async function checkDealer(client, gatewayUrls, dealer, fields) {
  const requests = gatewayUrls.map((gatewayUrl) => client.fetchControls(gatewayUrl, dealer));
  const answers = await Promise.allSettled(requests);
  const claims = answers.filter(({ status }) => status === "fulfilled").map(({ value }) => value);
  const errors = answers.filter(({ status }) => status === "rejected").map(({ reason }) => reason);
  for (const controls of claims) client.buildExchange({ ...fields, controls });
  const isSignedByDealer = Object.keys(JSON.parse(fields.quote).signatures).join() === dealer;
  if (claims.length > (isSignedByDealer ? 0 : errors.length) && errors.every(isGatewayError)) return claims[0];
  throw errors.find((error) => !isGatewayError(error)) ?? errors[0];
}

export async function signQuote(client, gatewayUrls, signer, quote, { idempotencyKey, deadlineMs, changeover }) {
  const { account } = await requestTerms(client, gatewayUrls, signer, 0);
  const { order, dealer, expires_ms: validUntilMs } = client.describeQuote(quote);
  if (order !== idempotencyKey) throw new VerifierError({ message: "the quote's order is not idempotencyKey", recovery: null });
  const [{ deadlineS, isEnforced }] = deriveKeys(client, account.address, [{ idempotencyKey, deadlineMs, changeover }]);
  if (validUntilMs > deadlineMs) throw new VerifierError({ message: "the quote expires after deadlineMs", recovery: null });
  const fields = { quote, customer: account.address, signer: client.formatAddress(signer.publicKey), deadlineS };
  fields.controls = await checkDealer(client, gatewayUrls, dealer, fields);
  const signature = encodeHex(await signer.sign(new Uint8Array(client.buildExchange(fields).message)));
  const { id, transaction, transfer, witness } = client.buildExchange({ ...fields, signature });
  const fromSequence = account.outgoing_sequence + 1;
  return { id, transaction, sender: account.address, validUntilMs, fromSequence, idempotencyKey, keyedTransfer: transfer, isIdEnforced: isEnforced, witness };
}
