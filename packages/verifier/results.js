// Checks what the engine's receipt does not show of a hold or a quote. It is internal to the package.
import { checkBlock } from "./comparison.js";
import { searchGateways } from "./denials.js";
import { fetchCountedReceipts, pollGateways } from "./payer-queries.js";

/**
 * @typedef {import("./pay.js").SignedPayment} SignedPayment
 * @typedef {import("./pay.js").PaymentResult} PaymentResult
 * @typedef {import("./index.js").Receipt} Receipt
 * @typedef {import("./settlement.js").Settlement} Settlement
 */

/** Number of hexadecimal digits that the IDs of a transaction's receipts share, unless they have used a key. */
const TRANSACTION_PREFIX_LENGTH = 56;

/** @param {import("./index.js").PaymentContent} [transfer] */
const describeTransfer = (transfer) =>
  [transfer?.recipient, transfer?.lane, transfer?.amount.asset, transfer?.amount.value, transfer?.reference?.kind, transfer?.reference?.hex].join();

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
 * Returns whether the quote of `payment`, and not another with its key, has yielded the successful `receipt`, or `undefined` if that is unknown.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {Receipt} receipt
 */
async function isOwnQuote(settlement, gatewayUrl, { witness }, receipt) {
  const [{ client }, scope] = [settlement, { firstHeight: receipt.height, lastHeight: receipt.height }];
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
  // A hold that a retry has placed has another ID than `payment.holdId`.
  if (receipt.id !== payment.id) return false;
  await settlement.client.learnAsset(gatewayUrl, transfer.amount.asset);
  // Every placed hold has a terms receipt.
  const found = await settlement.client.fetchReceipt(gatewayUrl, id);
  return found ? describeTransfer(found.transfer) === describeTransfer(transfer) : undefined;
}

/**
 * As `confirmResult`, or `undefined` if the gateway must be asked again.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {PaymentResult} result
 * @returns {Promise<PaymentResult | undefined>}
 */
async function fetchResult(settlement, gatewayUrl, payment, { status, receipt }) {
  const { client, sinceMs } = settlement;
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

/**
 * Returns the engine's `result` of `payment`, unless another hold or quote with the same transfer has yielded it, or the hold has ended.
 * @param {Settlement} settlement
 * @param {SignedPayment} payment
 * @param {PaymentResult} result
 * @returns {Promise<PaymentResult>}
 */
export async function confirmResult(settlement, payment, result) {
  if (!result.receipt || !(payment.witness || payment.holdId)) return result;
  return (await pollGateways(settlement, (url) => fetchResult(settlement, url, payment, result))) ?? { status: "unknown" };
}
