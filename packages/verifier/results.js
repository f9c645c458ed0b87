// Decides what a receipt proves of a signed payment. It is internal to the package.
import { checkBlock, getReceiptBlock } from "./comparison.js";
import { searchGateways } from "./denials.js";
import { KEY_PREFIX_LENGTH, VerifierError } from "./index.js";

/**
 * @typedef {import("./pay.js").SignedPayment} SignedPayment
 * @typedef {import("./index.js").Receipt} Receipt
 *
 * @typedef {object} Settlement What the requests of one call share.
 * @property {import("./index.js").LightClient} client
 * @property {(string | URL)[]} gatewayUrls
 * @property {(error: Error) => void} reportError It rethrows an error that is not a gateway's.
 * @property {number} sinceMs The earliest time of a block that describes the present.
 */

/** The results after which the command line of 0.4.0 did not retry the key of a payment that an earlier release has stored. */
export const FINAL_RESULTS = ["success", "held", "cancelled"];
/** What the receipt ID of a single leg with a permanent key ends with: its `deadline_s`, `leg_count` and `leg_index`. */
const FINAL_ID_SUFFIX = /ffff000000010000$/;
const RETRYABLE_ID_SUFFIX = "fffe000000010000";
/** Number of hexadecimal digits that the IDs of a transaction's receipts share, unless they have used a key. */
const TRANSACTION_PREFIX_LENGTH = 56;
/** Number of a sender's receipts up to which they are read without first asking every gateway for a denial. */
const MAX_SHORT_SCAN_LENGTH = 256;

/** @param {import("./index.js").PaymentContent} [transfer] */
const describeTransfer = (transfer) =>
  [transfer?.recipient, transfer?.lane, transfer?.amount.asset, transfer?.amount.value, transfer?.reference?.kind, transfer?.reference?.hex].join();

/**
 * Returns the status that `receipt` proves. With a key, it can be the receipt of another attempt.
 * @param {SignedPayment} payment
 * @param {Receipt} receipt
 */
export function deriveStatus({ id, keyedTransfer, holdId }, receipt) {
  const hasOtherContent = keyedTransfer && receipt.result !== "cancelled" && describeTransfer(receipt.transfer) !== describeTransfer(keyedTransfer);
  const status = { success: "paid", held: "held" }[receipt.result] ?? "failed";
  // The command line's key differs in the bit that makes a failure final, so only its success answers this payment.
  const isSameKey = receipt.id === id || (status === "paid" && receipt.id === id.replace(FINAL_ID_SUFFIX, RETRYABLE_ID_SUFFIX));
  return !isSameKey || hasOtherContent || status === (holdId ? "paid" : "held") ? "conflict" : status;
}

/**
 * Returns the next page of the receipts of `address`, of which an account proof has counted `fromSequence`.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {{ address: string, fromSequence: number }} position
 */
export async function fetchCountedReceipts(client, gatewayUrl, { address, fromSequence }) {
  const receipts = await client.fetchOutgoingReceipts(gatewayUrl, { address, fromSequence });
  if (receipts.length > 0) return receipts;
  throw new VerifierError({ message: `gateway withheld receipt ${fromSequence} of ${address}`, recovery: "change_gateway" });
}

/**
 * Returns the first receipt that matches among those of the same sender after `receipt`, or `null` if those up to `lastSequence` have none.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {Receipt} receipt
 * @param {number} lastSequence
 * @param {(receipt: Receipt) => boolean} isMatch
 */
async function findLaterReceipt(client, gatewayUrl, receipt, lastSequence, isMatch) {
  for (let fromSequence = receipt.outgoing_sequence + 1; fromSequence <= lastSequence; ) {
    const receipts = await fetchCountedReceipts(client, gatewayUrl, { address: receipt.sender, fromSequence });
    if (receipts.some(isMatch)) return receipts.find(isMatch);
    fromSequence += receipts.length;
  }
  return null;
}

/**
 * Returns the first receipt of the key of `id`, which retries the failed `receipt`, `null` if there is none at present, or else `undefined`.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {Receipt} receipt
 * @param {string} id
 */
async function findRetry(settlement, gatewayUrl, receipt, id) {
  const { client, sinceMs } = settlement;
  const { height, hash, timestamp_ms: timeMs, account } = await client.fetchAccount(gatewayUrl, receipt.sender);
  if (timeMs < sinceMs || height < receipt.height) return (await client.fetchKeyReceipt(gatewayUrl, id)) ?? undefined;
  await checkBlock(settlement, gatewayUrl, { height, hash });
  if (account.outgoing_sequence - receipt.outgoing_sequence > MAX_SHORT_SCAN_LENGTH) {
    const scope = { firstHeight: receipt.height, lastHeight: height, isConclusion: true };
    const retry = await searchGateways(settlement, (url, onDenial) => client.fetchKeyReceipt(url, id, { onDenial }), scope);
    if (retry !== undefined) return retry;
  }
  return findLaterReceipt(client, gatewayUrl, receipt, account.outgoing_sequence, (it) => it.id.startsWith(id.slice(0, KEY_PREFIX_LENGTH)));
}

/**
 * Returns whether the quote of `payment`, and not another with its key, has yielded the successful `receipt`, or `undefined` if that is unknown.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {Receipt} receipt
 */
async function isOwnQuote(settlement, gatewayUrl, { witness }, receipt) {
  const [{ client }, scope] = [settlement, { firstHeight: receipt.height, lastHeight: receipt.height, isConclusion: true }];
  const found = await searchGateways(settlement, (url, onDenial) => client.fetchReceipt(url, witness.id, { ...witness, onDenial }), scope);
  if (found === undefined) return undefined;
  if (found?.height !== receipt.height) return false;
  if (found.result !== "sponsored") return found.result === "success";
  // A sponsor also pays for refused legs. The customer then has a later receipt in this block, with an ID of the transaction.
  const { height, account } = await client.fetchAccount(gatewayUrl, receipt.sender);
  if (height <= receipt.height) return undefined;
  const isRefusal = (it) => it.id.startsWith(witness.id.slice(0, TRANSACTION_PREFIX_LENGTH));
  const laterReceipt = await findLaterReceipt(client, gatewayUrl, receipt, account.outgoing_sequence, (it) => isRefusal(it) || it.height > receipt.height);
  return !(laterReceipt && isRefusal(laterReceipt));
}

/**
 * Returns whether the hold or quote of `payment` has yielded the successful `receipt`, or `undefined` if that is unknown.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {Receipt} receipt
 */
async function matchesWitness(settlement, gatewayUrl, payment, receipt) {
  const { id, transfer } = payment.witness;
  if (!transfer) return isOwnQuote(settlement, gatewayUrl, payment, receipt);
  // Every placed hold has a terms receipt.
  const found = await settlement.client.fetchReceipt(gatewayUrl, id);
  return found ? describeTransfer(found.transfer) === describeTransfer(transfer) : undefined;
}

/**
 * Returns the result of `payment`, whose ID or key has `receipt`, or `undefined` if the gateway must be asked again.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {Receipt} receipt
 * @returns {Promise<import("./pay.js").PaymentResult | undefined>}
 */
export async function fetchResult(settlement, gatewayUrl, payment, receipt) {
  const [{ client, sinceMs }, fields] = [settlement, payment.keyedFields];
  for (let partIndex = 1; fields && !FINAL_RESULTS.includes(receipt.result); partIndex += 1) {
    const { id } = client.buildPayment({ ...fields, key: { ...fields.key, partIndex } });
    const retry = await findRetry(settlement, gatewayUrl, receipt, id);
    if (retry === undefined) return undefined;
    if (retry === null) break;
    receipt = retry;
    // A hold that a retry has placed has another ID than `payment.holdId`, so it is a conflict.
    if (receipt.result !== "held") payment = { ...payment, id };
  }
  await checkBlock(settlement, gatewayUrl, getReceiptBlock(receipt));
  const status = deriveStatus(payment, receipt);
  if (payment.witness && ["paid", "held"].includes(status)) {
    const isOwn = await matchesWitness(settlement, gatewayUrl, payment, receipt);
    if (!isOwn) return isOwn === undefined ? undefined : { status: "conflict", receipt };
  }
  const isOldHold = status === "held" && receipt.timestamp_ms < sinceMs;
  if (!isOldHold && !(status === "failed" && receipt.result === "hold_exists")) return { status, receipt };
  const { height, hash, timestamp_ms: timeMs, holder } = await client.fetchHolder(gatewayUrl, payment.holdId);
  if (timeMs < sinceMs || timeMs <= receipt.timestamp_ms) return undefined;
  await checkBlock(settlement, gatewayUrl, { height, hash });
  if (holder === payment.sender) return { status: "held", receipt };
  return { status: isOldHold ? "ended" : status, receipt };
}
