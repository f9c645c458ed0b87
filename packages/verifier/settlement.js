// Submits signed payments, and proves their results. pay.d.ts documents it.
import { VerifierError } from "./index.js";
import { TEMPORARY_CODES, createErrorReporter, sleep } from "./search.js";

/** @typedef {import("./pay.js").SignedPayment} SignedPayment */

/** Time after a payment's expiry for which gateways are asked for a proof of its result. */
const PROOF_TIMEOUT_MS = 60_000;
const POLL_INTERVAL_MS = 100;
/** Time after which the next gateway gets the payment too. */
const RESUBMISSION_INTERVAL_MS = 2_000;
const MAX_SUBMISSION_LENGTH = 1024;
/** Time without a receipt of the call's payments after which `settlePayments` leaves a gateway. */
const PROGRESS_TIMEOUT_MS = 4_000;
/** Number of payments that `settlePayments` settles singly at a time. */
const MAX_SINGLE_SETTLEMENT_COUNT = 32;
/** The results after which the command line does not retry a key's name. */
const FINAL_RESULTS = ["success", "held", "cancelled"];

/** @param {import("./index.js").PaymentContent} [transfer] */
const describeTransfer = (transfer) =>
  [transfer?.recipient, transfer?.lane, transfer?.amount.asset, transfer?.amount.value, transfer?.reference?.kind, transfer?.reference?.hex].join();

/**
 * Returns the status that `receipt` proves. With a key, it can be the receipt of another attempt.
 * @param {SignedPayment} payment
 * @param {import("./index.js").Receipt} receipt
 */
function deriveStatus({ id, keyedTransfer, holdId }, receipt) {
  const hasOtherContent = keyedTransfer && receipt.result !== "cancelled" && describeTransfer(receipt.transfer) !== describeTransfer(keyedTransfer);
  const status = { success: "paid", held: "held" }[receipt.result] ?? "failed";
  return receipt.id !== id || hasOtherContent || status === (holdId ? "paid" : "held") ? "conflict" : status;
}

/**
 * Returns the result that `receipt` proves. The success of a keyed hold or of a quote also needs the receipt that has its terms.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {import("./index.js").Receipt} receipt
 * @param {() => boolean} recordDenial Returns whether every gateway has now denied that receipt.
 */
async function fetchResult(client, gatewayUrl, payment, receipt, recordDenial) {
  const [status, { witness }] = [deriveStatus(payment, receipt), payment];
  if (!witness || !["paid", "held"].includes(status)) return { status, receipt };
  const found = await client.fetchReceipt(gatewayUrl, witness.id, witness);
  if (!found && !recordDenial()) return undefined;
  const isOwn = witness.transfer ? describeTransfer(found?.transfer) === describeTransfer(witness.transfer) : ["success", "sponsored"].includes(found?.result);
  return { status: isOwn ? status : "conflict", receipt };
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
  let [isSubmissionDue, refusal] = [true, null];
  for (const deadline = performance.now() + RESUBMISSION_INTERVAL_MS; performance.now() < deadline; ) {
    if (isSubmissionDue && Date.now() <= payment.validUntilMs) {
      // A refusal proves nothing: another gateway, or an earlier call, can have passed the payment on.
      refusal = await client.submitTransaction(gatewayUrl, payment.transaction).catch((error) => error);
      if (refusal && refusal.code !== "forbidden") reportError(refusal);
      isSubmissionDue = refusal?.code === "not_caught_up";
    }
    const receipt = await (payment.keyedTransfer ? client.fetchKeyReceipt(gatewayUrl, payment.id) : client.fetchReceipt(gatewayUrl, payment.id));
    if (receipt) return receipt;
    if (refusal?.code === "forbidden") throw refusal;
    if (Date.now() > payment.validUntilMs) return auditPayment(client, gatewayUrl, payment, deadline);
    await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * Returns the latest attempt with the key of `payment`, and its receipt. The command line retries a failure with the name's next key.
 * The result is `undefined` if no gateway answers.
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {SignedPayment} payment
 * @param {import("./index.js").Receipt} receipt
 * @param {(error: VerifierError) => void} reportError
 */
async function fetchLatestAttempt(client, gatewayUrls, payment, receipt, reportError) {
  const fields = payment.keyedFields;
  for (let partIndex = 1; fields && !FINAL_RESULTS.includes(receipt.result); partIndex += 1) {
    const { id } = client.buildPayment({ ...fields, key: { ...fields.key, partIndex } });
    const answers = await Promise.all(gatewayUrls.map((gatewayUrl) => client.fetchKeyReceipt(gatewayUrl, id).catch(reportError)));
    if (!answers.some(Boolean)) return answers.includes(null) ? { payment, receipt } : undefined;
    receipt = answers.find(Boolean);
    // A hold that a retry has placed has another ID than `payment.holdId`, so it is a conflict.
    if (receipt.result !== "held") payment = { ...payment, id };
  }
  return { payment, receipt };
}

export async function settlePayment(client, gatewayUrls, { ...payment }, { timeoutMs, onError } = {}) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  const deadline = performance.now() + (timeoutMs ?? Math.max(payment.validUntilMs - Date.now(), 0) + PROOF_TIMEOUT_MS);
  const reportError = createErrorReporter(onError);
  const [auditedUrls, denyingUrls] = [new Set(), new Set()];
  let forbiddenCount = 0;
  const endTurn = (error) => {
    if (error.code === "forbidden") forbiddenCount += 1;
    reportError(error);
  };
  // Each gateway has a turn, so that a slow first one cannot use up the time of every call.
  for (let index = 0; index < gatewayUrls.length || performance.now() < deadline; index += 1) {
    const gatewayUrl = gatewayUrls[index % gatewayUrls.length];
    const receipt = await pollGateway(client, gatewayUrl, payment, reportError).catch(endTurn);
    const recordDenial = () => denyingUrls.add(gatewayUrl).size === gatewayUrls.length;
    const attempt = receipt && (await fetchLatestAttempt(client, gatewayUrls, payment, receipt, reportError));
    const result = attempt && (await fetchResult(client, gatewayUrl, attempt.payment, attempt.receipt, recordDenial).catch(reportError));
    if (result) return result;
    // A token's permissions do not change.
    if (forbiddenCount > index && forbiddenCount === gatewayUrls.length) break;
    if (receipt === null && !payment.keyedTransfer) return { status: "expired" };
    // This attempt has not executed, but another gateway can have the receipt of an earlier one.
    if (receipt === null && auditedUrls.add(gatewayUrl).size === gatewayUrls.length) break;
    await sleep(POLL_INTERVAL_MS);
  }
  return { status: "unknown" };
}

/**
 * Submits the values of `openPayments`, which have one sender, and reads that sender's receipts while they settle some. It moves each
 * settled payment to `receipts`, under the same ID.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {{ address: string, fromSequence: number }} position It is advanced, so that the next gateway continues.
 * @param {Map<string, SignedPayment>} openPayments
 * @param {Map<string, import("./index.js").Receipt>} receipts
 */
async function followPayments(client, gatewayUrl, position, openPayments, receipts) {
  await client.startFromCheckpoint(gatewayUrl);
  const [queue, acceptedIds] = [[...openPayments.values()].filter(({ validUntilMs }) => Date.now() <= validUntilMs), new Set()];
  for (let deadline = performance.now() + PROGRESS_TIMEOUT_MS; queue.length + acceptedIds.size > 0 && performance.now() < deadline; ) {
    for (let isBusy = false; queue.length > 0 && !isBusy; ) {
      const payments = queue.splice(0, MAX_SUBMISSION_LENGTH);
      const refusals = await client.submitTransactions(gatewayUrl, payments.map(({ transaction }) => transaction));
      const deferredPayments = payments.filter((_, index) => TEMPORARY_CODES.includes(refusals[index]?.code));
      payments.forEach(({ id }, index) => !refusals[index] && openPayments.has(id) && acceptedIds.add(id));
      queue.push(...deferredPayments);
      isBusy = deferredPayments.length > 0;
      if (!isBusy) deadline = performance.now() + PROGRESS_TIMEOUT_MS;
    }
    const page = await client.fetchOutgoingReceipts(gatewayUrl, position);
    position.fromSequence += page.length;
    for (const receipt of page.filter(({ id }) => openPayments.delete(id))) {
      receipts.set(receipt.id, receipt);
      acceptedIds.delete(receipt.id);
      deadline = performance.now() + PROGRESS_TIMEOUT_MS;
    }
    if (page.length === 0) await sleep(POLL_INTERVAL_MS);
  }
}

export async function settlePayments(client, gatewayUrls, payments, options = {}) {
  if (payments.some(({ sender }) => sender !== payments[0].sender)) throw new RangeError("payments must have one sender");
  const [openPayments, receipts] = [new Map(payments.map((payment) => [payment.id, payment])), new Map()];
  const position = { address: payments[0]?.sender, fromSequence: payments.reduce((sequence, it) => Math.min(sequence, it.fromSequence), Infinity) };
  for (let index = 0, idleTurnCount = 0; openPayments.size > 0 && idleTurnCount < gatewayUrls.length; index += 1) {
    const [gatewayUrl, settledCount] = [gatewayUrls[index % gatewayUrls.length], receipts.size];
    await followPayments(client, gatewayUrl, position, openPayments, receipts).catch(createErrorReporter(options.onError));
    idleTurnCount = receipts.size > settledCount ? 0 : idleTurnCount + 1;
  }
  // The others were refused, have expired, or can have the receipt of another attempt.
  const [results, entries] = [[], payments.entries()];
  const settleEntries = async () => {
    for (const [index, payment] of entries) {
      const receipt = !payment.witness && receipts.get(payment.id);
      const isFinal = receipt && (!payment.keyedFields || FINAL_RESULTS.includes(receipt.result));
      results[index] = isFinal ? { status: deriveStatus(payment, receipt), receipt } : await settlePayment(client, gatewayUrls, payment, options);
    }
  };
  await Promise.all(Array.from({ length: MAX_SINGLE_SETTLEMENT_COUNT }, settleEntries));
  return results;
}
