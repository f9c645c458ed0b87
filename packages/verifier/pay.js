// Signs a payment and proves its result. pay.d.ts documents it.
import { parseAmount, toBaseUnits } from "./amounts.js";
import { VerifierError } from "./index.js";
import { isGatewayError, sleep, tryGateways } from "./search.js";

const OPTION_NAMES = ["recipient", "asset", "amount", "reference", "lane", "idempotencyKey", "deadlineMs", "validityMs", "acceptsHighFee"];
const DEFAULT_VALIDITY_MS = 30_000;
const MAX_VALIDITY_MS = 240_000;
const MAX_KEY_LIFETIME_MS = 15 * 24 * 3_600_000;
/** Time from the block that publishes a higher fee to the first that charges it. */
const FEE_NOTICE_MS = 300_000;
/** Time after a payment's expiry for which gateways are asked for a proof of its result. */
const PROOF_TIMEOUT_MS = 60_000;
/** Time for which a payment waits for a gateway that is temporarily unavailable, before it is signed. */
const TERMS_TIMEOUT_MS = 60_000;
const POLL_INTERVAL_MS = 100;
/** Time after which the next gateway gets the payment too. */
const RESUBMISSION_INTERVAL_MS = 2_000;
/** The PKCS #8 encoding of an Ed25519 private key before its seed (RFC 8410, section 10.3). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

const encodeHex = (bytes) => Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
const decodeHex = (text) => Uint8Array.from(text.match(/../g), (digits) => parseInt(digits, 16));

function parseKeyFile(text) {
  try {
    const { format_version, kind, secret } = JSON.parse(text);
    if (format_version === 1 && kind === "account" && /^[0-9a-f]{64}$/i.test(secret)) return secret;
  } catch {
    // The parser's message can quote the secret.
  }
  throw new TypeError("keyFileText is not an account key file");
}

export async function importKeyFile(keyFileText) {
  const encodedKey = decodeHex(PKCS8_PREFIX + parseKeyFile(keyFileText));
  const key = await crypto.subtle.importKey("pkcs8", encodedKey, "Ed25519", true, ["sign"]);
  const { x } = await crypto.subtle.exportKey("jwk", key);
  const publicKey = Uint8Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (byte) => byte.charCodeAt(0));
  return { publicKey, sign: (message) => crypto.subtle.sign("Ed25519", key, message) };
}

/**
 * Returns the local time, unless a final block shows that the clock is behind.
 * @param {import("./index.js").LightClient} client
 */
const estimateTimeMs = (client) => Math.max(Date.now(), client.getStatus().finalized_timestamp_ms);

/** Returns the expiry, and the sender's account and the assets from blocks that publish every fee that can apply until then. */
async function fetchTerms(client, gatewayUrl, sender, validityMs) {
  await client.startFromCheckpoint(gatewayUrl);
  const accountBlock = await client.fetchAccount(gatewayUrl, sender);
  // Protocol version 1 has only the assets and the fees of its genesis document.
  const block = client.getStatus().protocol_version >= 2 ? await client.fetchGovernance(gatewayUrl) : accountBlock;
  const ageMs = estimateTimeMs(client) - block.timestamp_ms;
  if (ageMs + validityMs >= FEE_NOTICE_MS) {
    throw new VerifierError({ message: `gateway's finalized block is ${ageMs} ms old`, recovery: "change_gateway" });
  }
  const validUntilMs = block.timestamp_ms + ageMs + validityMs;
  return { account: accountBlock.account, assets: block.governance?.assets ?? [], validUntilMs };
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

/**
 * Returns the fields that give a payment the key of `options`, if it has one.
 * @param {import("./index.js").LightClient} client
 * @param {import("./pay.js").PaymentOptions} options
 * @param {number} validUntilMs
 */
function buildKeyFields(client, { idempotencyKey, deadlineMs }, validUntilMs) {
  if (idempotencyKey === undefined && deadlineMs === undefined) return {};
  if (!idempotencyKey || typeof idempotencyKey !== "string" || !Number.isSafeInteger(deadlineMs)) {
    throw new TypeError("idempotencyKey, a non-empty string, and deadlineMs, a Unix time in ms, must be passed together");
  }
  const { protocol_version: version, finalized_timestamp_ms: timeMs } = client.getStatus();
  if (version < 4) {
    const message = `idempotencyKey needs protocol version 4, but the chain has version ${version}`;
    throw new VerifierError({ message, recovery: null, code: "unsupported_version" });
  }
  if (deadlineMs > timeMs + MAX_KEY_LIFETIME_MS) throw new RangeError(`deadlineMs ${deadlineMs} is over 15 days after the latest block`);
  const deadlineS = Math.floor(deadlineMs / 1000);
  return { key: { name: idempotencyKey, deadlineS }, validUntilMs: Math.min(validUntilMs, deadlineS * 1000) };
}

export async function signPayment(client, gatewayUrls, signer, options) {
  const { recipient, asset, amount, reference, lane, validityMs = DEFAULT_VALIDITY_MS, acceptsHighFee } = options;
  const unknownName = Object.keys(options).find((name) => !OPTION_NAMES.includes(name));
  if (unknownName) throw new TypeError(`unknown field \`${unknownName}\`, expected one of ${OPTION_NAMES.join(", ")}`);
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  if (!(validityMs > 0 && validityMs <= MAX_VALIDITY_MS)) {
    throw new RangeError(`validityMs ${validityMs} is not in 1 to ${MAX_VALIDITY_MS}`);
  }
  const sender = client.formatAddress(signer.publicKey);
  const requestTerms = (gatewayUrl) => fetchTerms(client, gatewayUrl, sender, validityMs);
  const { account, assets, validUntilMs } = await tryGateways(client, gatewayUrls, requestTerms, TERMS_TIMEOUT_MS);
  // The 53 bits of a safe integer never have the prefix of a single-use salt.
  const salt = Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 11n);
  const payment = { recipient, asset, amount, lane, reference: reference?.normalize("NFC") };
  const fields = { ...payment, sender, salt, validUntilMs, ...buildKeyFields(client, options, validUntilMs) };
  const { message } = client.buildPayment(fields);
  if (!acceptsHighFee) checkFee(assets, payment);
  const signature = encodeHex(await signer.sign(new Uint8Array(message)));
  const { id, transaction, transfer } = client.buildPayment({ ...fields, signature });
  const fromSequence = account.outgoing_sequence + 1;
  return { id, transaction, sender, validUntilMs: fields.validUntilMs, fromSequence, ...(fields.key && { keyedTransfer: transfer }) };
}

/**
 * Returns the status that `receipt` proves. With a key, it can be the receipt of another attempt.
 * @param {import("./pay.js").SignedPayment} payment
 * @param {import("./index.js").Receipt} receipt
 */
function deriveStatus({ id, keyedTransfer }, receipt) {
  const describeTransfer = (transfer) =>
    [transfer?.recipient, transfer?.lane, transfer?.amount.asset, transfer?.amount.value, transfer?.reference?.kind, transfer?.reference?.hex].join();
  const hasOtherContent = keyedTransfer && receipt.result !== "cancelled" && describeTransfer(receipt.transfer) !== describeTransfer(keyedTransfer);
  if (receipt.id !== id || hasOtherContent) return "conflict";
  return receipt.result === "success" ? "paid" : "failed";
}

/**
 * Returns the payment's receipt, `null` if it is proven never to execute, or else `undefined`. It reads the sender's receipts
 * until `deadline`, and moves `payment.fromSequence` past them, so that the next gateway continues.
 */
async function auditPayment(client, gatewayUrl, payment, deadline) {
  const { id, sender, validUntilMs } = payment;
  const { timestamp_ms, account } = await client.fetchAccount(gatewayUrl, sender);
  if (timestamp_ms <= validUntilMs) return undefined;
  for (let pageCount = 0; payment.fromSequence <= account.outgoing_sequence; pageCount += 1) {
    if (pageCount > 0 && performance.now() > deadline) return undefined;
    const { fromSequence } = payment;
    const receipts = await client.fetchOutgoingReceipts(gatewayUrl, { address: sender, fromSequence });
    if (receipts.length === 0) {
      throw new VerifierError({ message: `gateway withheld receipt ${fromSequence} of ${sender}`, recovery: "change_gateway" });
    }
    const receipt = receipts.find((it) => it.id === id);
    if (receipt) return receipt;
    payment.fromSequence += receipts.length;
  }
  return null;
}

/** Submits `payment` to one gateway, and polls it. The result is that of `auditPayment`. */
async function pollGateway(client, gatewayUrl, payment, reportError) {
  await client.startFromCheckpoint(gatewayUrl);
  let isSubmissionDue = true;
  for (const deadline = performance.now() + RESUBMISSION_INTERVAL_MS; performance.now() < deadline; ) {
    if (isSubmissionDue && Date.now() <= payment.validUntilMs) {
      // A refusal proves nothing: another gateway, or an earlier call, can have passed the payment on.
      const refusal = await client.submitTransaction(gatewayUrl, payment.transaction).catch((error) => error);
      if (refusal) reportError(refusal);
      isSubmissionDue = refusal?.code === "not_caught_up";
    }
    const receipt = await (payment.keyedTransfer ? client.fetchKeyReceipt(gatewayUrl, payment.id) : client.fetchReceipt(gatewayUrl, payment.id));
    if (receipt) return receipt;
    if (Date.now() > payment.validUntilMs) return auditPayment(client, gatewayUrl, payment, deadline);
    await sleep(POLL_INTERVAL_MS);
  }
}

export async function settlePayment(client, gatewayUrls, { ...payment }, { timeoutMs, onError } = {}) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  const deadline = performance.now() + (timeoutMs ?? Math.max(payment.validUntilMs - Date.now(), 0) + PROOF_TIMEOUT_MS);
  const reportError = (error) => {
    if (!isGatewayError(error)) throw error;
    onError?.(error);
  };
  const auditedUrls = new Set();
  // Each gateway has a turn, so that a slow first one cannot use up the time of every call.
  for (let index = 0; index < gatewayUrls.length || performance.now() < deadline; index += 1) {
    const gatewayUrl = gatewayUrls[index % gatewayUrls.length];
    const receipt = await pollGateway(client, gatewayUrl, payment, reportError).catch(reportError);
    if (receipt) return { status: deriveStatus(payment, receipt), receipt };
    if (receipt === null && !payment.keyedTransfer) return { status: "expired" };
    // This attempt has not executed, but another gateway can have the receipt of an earlier one.
    if (receipt === null && auditedUrls.add(gatewayUrl).size === gatewayUrls.length) break;
    await sleep(POLL_INTERVAL_MS);
  }
  return { status: "unknown" };
}
