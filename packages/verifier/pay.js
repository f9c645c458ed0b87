// Signs a payment and proves its result. pay.d.ts documents it.
import { VerifierError } from "./index.js";

const DEFAULT_VALIDITY_MS = 30_000;
const MAX_VALIDITY_MS = 240_000;
/** Time after a payment's expiry for which gateways are asked for a proof of its result. */
const PROOF_TIMEOUT_MS = 60_000;
const POLL_INTERVAL_MS = 100;
/** Time after which the next gateway gets the payment too. */
const RESUBMISSION_INTERVAL_MS = 2_000;
/** The PKCS #8 encoding of an Ed25519 private key before its seed (RFC 8410, section 10.3). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
const encodeHex = (bytes) => Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
const decodeHex = (text) => Uint8Array.from(text.match(/../g), (digits) => parseInt(digits, 16));
const isGatewayError = (error) => error instanceof VerifierError && ![null, "import_checkpoint"].includes(error.recovery);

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

/** Returns the result of `request` with the first of `gatewayUrls` that does not fail. */
async function tryGateways([gatewayUrl, ...otherUrls], request) {
  return request(gatewayUrl).catch((error) => {
    if (!isGatewayError(error) || otherUrls.length === 0) throw error;
    return tryGateways(otherUrls, request);
  });
}

export async function signPayment(client, gatewayUrls, signer, { validityMs = DEFAULT_VALIDITY_MS, ...payment }) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  if (!(validityMs > 0 && validityMs <= MAX_VALIDITY_MS)) {
    throw new RangeError(`validityMs ${validityMs} is not in 1 to ${MAX_VALIDITY_MS}`);
  }
  const sender = client.formatAddress(signer.publicKey);
  const { account } = await tryGateways(gatewayUrls, async (gatewayUrl) => {
    const { finalized_height, expiry_ms } = client.getStatus();
    if (finalized_height === 0 && expiry_ms < Date.now()) await client.fetchCheckpoint(gatewayUrl);
    return client.fetchAccount(gatewayUrl, sender);
  });
  // The 53 bits of a safe integer never have the prefix of a single-use salt.
  const salt = Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 11n);
  const validUntilMs = Date.now() + validityMs;
  const fields = { ...payment, reference: payment.reference?.normalize("NFC"), sender, salt, validUntilMs };
  try {
    client.buildPayment(fields);
  } catch {
    // The asset can have been added after genesis. Any other cause is thrown again below.
    await tryGateways(gatewayUrls, (gatewayUrl) => client.fetchGovernance(gatewayUrl)).catch(() => {});
  }
  const signature = encodeHex(await signer.sign(new Uint8Array(client.buildPayment(fields).message)));
  const { id, transaction } = client.buildPayment({ ...fields, signature });
  return { id, transaction, sender, validUntilMs, fromSequence: account.outgoing_sequence + 1 };
}

/** Returns the payment's receipt, `null` if it is proven never to execute, or `undefined` before its proven expiry. */
async function auditPayment(client, gatewayUrl, { id, sender, validUntilMs, fromSequence }) {
  const { timestamp_ms, account } = await client.fetchAccount(gatewayUrl, sender);
  if (timestamp_ms <= validUntilMs) return undefined;
  for (let sequence = fromSequence; sequence <= account.outgoing_sequence; ) {
    const receipts = await client.fetchOutgoingReceipts(gatewayUrl, { address: sender, fromSequence: sequence });
    if (receipts.length === 0) {
      throw new VerifierError({ message: `gateway withheld receipt ${sequence} of ${sender}`, recovery: "change_gateway" });
    }
    const receipt = receipts.find((it) => it.id === id);
    if (receipt) return receipt;
    sequence += receipts.length;
  }
  return null;
}

/** Submits `payment` to one gateway, and polls it. The result is that of `auditPayment`. */
async function pollGateway(client, gatewayUrl, payment, reportError) {
  // A refusal proves nothing: another gateway, or an earlier call, can have passed the payment on.
  if (Date.now() <= payment.validUntilMs) await client.submitTransaction(gatewayUrl, payment.transaction).catch(reportError);
  for (const deadline = performance.now() + RESUBMISSION_INTERVAL_MS; performance.now() < deadline; ) {
    const receipt = await client.fetchReceipt(gatewayUrl, payment.id);
    if (receipt) return receipt;
    if (Date.now() > payment.validUntilMs) return auditPayment(client, gatewayUrl, payment);
    await sleep(POLL_INTERVAL_MS);
  }
}

export async function settlePayment(client, gatewayUrls, payment, { timeoutMs, onError } = {}) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  const deadline = performance.now() + (timeoutMs ?? Math.max(payment.validUntilMs - Date.now(), 0) + PROOF_TIMEOUT_MS);
  const reportError = (error) => {
    if (!isGatewayError(error)) throw error;
    onError?.(error);
  };
  for (let index = 0; performance.now() < deadline; index += 1) {
    const gatewayUrl = gatewayUrls[index % gatewayUrls.length];
    const receipt = await pollGateway(client, gatewayUrl, payment, reportError).catch(reportError);
    if (receipt === null) return { status: "expired" };
    if (receipt) return { status: receipt.result === "success" ? "paid" : "failed", receipt };
    await sleep(POLL_INTERVAL_MS);
  }
  return { status: "unknown" };
}
