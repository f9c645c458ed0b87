// Submits signed payments, and finds their receipts. pay.d.ts documents it.
import { checkBlock, getReceiptBlock } from "./comparison.js";
import { searchGateways } from "./denials.js";
import { KEY_PREFIX_LENGTH, VerifierError } from "./index.js";
import { FINAL_RESULTS, deriveStatus, fetchCountedReceipts, fetchResult } from "./results.js";
import { TEMPORARY_CODES, createErrorReporter, sleep } from "./search.js";

/**
 * @typedef {import("./pay.js").SignedPayment} SignedPayment
 * @typedef {import("./index.js").Receipt} Receipt
 * @typedef {import("./results.js").Settlement} Settlement
 *
 * @typedef {object} Attempt What the gateways' loops for one payment share.
 * @property {SignedPayment} payment Audits advance its `fromSequence`.
 * @property {number} deadline The monotonic time at which they end.
 * @property {boolean} isKeyChecked Whether the payment may be submitted.
 * @property {Promise<Receipt | null | undefined>} [keySearch]
 * @property {boolean} [isSubmitted]
 * @property {boolean} [isSettled]
 */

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
const MAX_KEY_LIFETIME_MS = 15 * 24 * 3_600_000;
/** Number of hexadecimal digits of the chain ID with which a transaction starts. */
const CHAIN_PREFIX_LENGTH = 8;

/** @param {Receipt} receipt Its ID has the deadline of its key, in seconds, after the key's prefix. */
const getKeyDeadlineMs = ({ id }) => 1000 * parseInt(id.slice(KEY_PREFIX_LENGTH, KEY_PREFIX_LENGTH + 8), 16);

/**
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {SignedPayment[]} payments
 * @param {(error: VerifierError) => void} [onError]
 * @returns {Settlement}
 */
function createSettlement(client, gatewayUrls, payments, onError) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  const { chain_id: chainId, finalized_timestamp_ms: finalizedTimeMs, slot_duration_ms: slotDurationMs } = client.getStatus();
  // A chain that starts from an exported state has the balances that such a payment has changed, and not its receipt.
  const foreignPayment = payments.find(({ transaction }) => transaction && !transaction.startsWith(chainId.slice(0, CHAIN_PREFIX_LENGTH)));
  if (foreignPayment) {
    const message = `payment ${foreignPayment.id} is signed for another chain than ${chainId}, and can have executed there`;
    throw new VerifierError({ message, recovery: null, code: "foreign_chain" });
  }
  return { client, gatewayUrls, reportError: createErrorReporter(onError), sinceMs: Math.max(Date.now() - slotDurationMs, finalizedTimeMs + 1) };
}

/**
 * Gives the client what it needs to verify the receipts of `payment`, and to compare them.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 */
async function prepareClient({ client, gatewayUrls }, gatewayUrl, { keyedTransfer }) {
  await client.startFromCheckpoint(gatewayUrl, gatewayUrls);
  if (keyedTransfer) await client.learnAsset(gatewayUrl, keyedTransfer.amount.asset);
}

/**
 * Searches for a receipt of the key of `payment` before its submission. Without `isIdEnforced`, an earlier release can have used
 * that key, and the ledger can have forgotten it.
 * @param {Settlement} settlement
 * @param {SignedPayment} payment
 * @param {(gatewayUrl: string | URL) => Promise<void>} [lookUpOtherKeys] It ends before that gateway's denial counts.
 */
function searchKey(settlement, payment, lookUpOtherKeys) {
  const { client } = settlement;
  const { finalized_height: height, finalized_timestamp_ms: timeMs, slot_duration_ms: slotDurationMs } = client.getStatus();
  const request = async (gatewayUrl, onDenial) => {
    await prepareClient(settlement, gatewayUrl, payment);
    const receipt = await client.fetchKeyReceipt(gatewayUrl, payment.id, { onDenial });
    await lookUpOtherKeys?.(gatewayUrl);
    return receipt;
  };
  const firstHeight = height + Math.ceil((Math.max(Date.now() - timeMs, 0) - MAX_KEY_LIFETIME_MS) / slotDurationMs);
  // With commit certificates, the client's block can be one above every finalized one.
  return searchGateways(settlement, request, { firstHeight, lastHeight: height - 1, blockCount: MAX_KEY_LIFETIME_MS / slotDurationMs, isConclusion: false });
}

/**
 * Returns the payment's receipt, `null` if it is proven never to execute, or else `undefined`. It moves `fromSequence` past the sender's
 * other receipts, so that the other gateways continue.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {Attempt} attempt
 */
async function auditPayment(settlement, gatewayUrl, attempt) {
  const [{ client }, { payment }] = [settlement, attempt];
  const { height, hash, timestamp_ms, account } = await client.fetchAccount(gatewayUrl, payment.sender);
  if (timestamp_ms <= payment.validUntilMs) return undefined;
  await checkBlock(settlement, gatewayUrl, { height, hash });
  for (let pageCount = 0; payment.fromSequence <= account.outgoing_sequence; pageCount += 1) {
    if (pageCount > 0 && performance.now() > attempt.deadline) return undefined;
    const { fromSequence } = payment;
    const receipts = await fetchCountedReceipts(client, gatewayUrl, { address: payment.sender, fromSequence });
    const receipt = receipts.find(({ id }) => id === payment.id);
    if (receipt) return receipt;
    payment.fromSequence = Math.max(payment.fromSequence, fromSequence + receipts.length);
  }
  return null;
}

/**
 * Returns the receipt of `payment`, or else another of its key.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {SignedPayment} payment
 * @param {Receipt | null} [keyReceipt] One that is known already.
 */
async function fetchOwnReceipt(client, gatewayUrl, { id, keyedTransfer }, keyReceipt) {
  if (!keyedTransfer) return client.fetchReceipt(gatewayUrl, id);
  const receipt = keyReceipt ?? (await client.fetchKeyReceipt(gatewayUrl, id));
  // A key can execute again after its deadline.
  return receipt && receipt.id !== id ? ((await client.fetchReceipt(gatewayUrl, id)) ?? receipt) : receipt;
}

/**
 * Submits the payment to one gateway if that is due, and asks it once. Returns the result, `null` if this gateway has none, or else `undefined`.
 * @param {Settlement} settlement
 * @param {{ url: string | URL, submissionTime: number }} gateway `submissionTime` is the monotonic time of its next submission.
 * @param {Attempt} attempt
 */
async function pollGateway(settlement, gateway, attempt) {
  const [{ client, gatewayUrls, reportError }, { payment }] = [settlement, attempt];
  await prepareClient(settlement, gateway.url, payment);
  let keyReceipt, refusal;
  if (!attempt.isKeyChecked && payment.isIdEnforced) {
    // The ledger refuses a repetition, so this look-up only saves its fee.
    keyReceipt = await client.fetchKeyReceipt(gateway.url, payment.id).catch((error) => (reportError(error), null));
    attempt.isKeyChecked ||= keyReceipt === null;
  } else if (!attempt.isKeyChecked && Date.now() <= payment.validUntilMs) {
    keyReceipt = await (attempt.keySearch ??= searchKey(settlement, payment));
    if (keyReceipt === undefined) attempt.keySearch = undefined;
    attempt.isKeyChecked ||= keyReceipt === null;
  }
  if (attempt.isKeyChecked && !attempt.isSettled && performance.now() >= gateway.submissionTime && Date.now() <= payment.validUntilMs) {
    attempt.isSubmitted = true;
    // A refusal proves nothing: another gateway, or an earlier call, can have passed the payment on.
    refusal = await client.submitTransaction(gateway.url, payment.transaction).catch((error) => error);
    if (refusal) reportError(refusal);
    if (refusal?.code !== "not_caught_up") gateway.submissionTime = performance.now() + gatewayUrls.length * RESUBMISSION_INTERVAL_MS;
  }
  const receipt = await fetchOwnReceipt(client, gateway.url, payment, keyReceipt);
  // A key whose deadline has passed does not keep the submitted transaction from executing.
  const isLapsed = receipt && receipt.id !== payment.id && attempt.isSubmitted && getKeyDeadlineMs(receipt) < payment.validUntilMs;
  if (receipt && !isLapsed) return fetchResult(settlement, gateway.url, payment, receipt);
  // A token's permissions do not change.
  if (refusal?.code === "forbidden") return null;
  const auditedReceipt = Date.now() > payment.validUntilMs ? await auditPayment(settlement, gateway.url, attempt) : undefined;
  if (auditedReceipt === undefined) return undefined;
  if (auditedReceipt ?? receipt) return fetchResult(settlement, gateway.url, payment, auditedReceipt ?? receipt);
  // This attempt has not executed, but another gateway can have the receipt of an earlier one.
  return payment.keyedTransfer ? null : { status: "expired" };
}

/**
 * Polls the first gateway, and adds the next one after each failure or interval. None waits for another's response.
 * @param {Settlement} settlement
 * @param {SignedPayment} payment
 * @param {number} [timeoutMs]
 * @returns {Promise<import("./pay.js").PaymentResult>}
 */
function settleSingly(settlement, { ...payment }, timeoutMs) {
  const deadline = performance.now() + (timeoutMs ?? Math.max(payment.validUntilMs - Date.now(), 0) + PROOF_TIMEOUT_MS);
  /** @type {Attempt} */
  const attempt = { payment, deadline, isKeyChecked: !payment.keyedTransfer };
  const ownSettlement = { ...settlement, reportError: (error) => void (attempt.isSettled || settlement.reportError(error)) };
  let [startedCount, timer] = [0, undefined];
  return new Promise((resolve, reject) => {
    const followGateway = async (url, startNext) => {
      const gateway = { url, submissionTime: -Infinity };
      // Each gateway has a turn, so that a slow first one cannot use up the time of every call.
      do {
        const result = await pollGateway(ownSettlement, gateway, attempt).catch((error) => (ownSettlement.reportError(error), startNext()));
        if (result !== undefined) return result && resolve(result);
        await sleep(POLL_INTERVAL_MS * startedCount);
      } while (performance.now() < attempt.deadline);
    };
    const followGateways = async () => {
      const loops = [];
      for (const url of settlement.gatewayUrls) {
        if (attempt.isSettled) break;
        startedCount += 1;
        await new Promise((startNext) => {
          timer = setTimeout(startNext, RESUBMISSION_INTERVAL_MS);
          loops.push(followGateway(url, startNext).then(() => sleep(0).then(startNext), reject));
        });
        clearTimeout(timer);
      }
      await Promise.all(loops);
      resolve({ status: "unknown" });
    };
    followGateways();
  }).finally(() => {
    Object.assign(attempt, { deadline: -Infinity, isSettled: true });
    clearTimeout(timer);
  });
}

export async function settlePayment(client, gatewayUrls, payment, { timeoutMs, onError } = {}) {
  return settleSingly(createSettlement(client, gatewayUrls, [payment], onError), payment, timeoutMs);
}

/**
 * Returns those of `payments` that may be submitted. A look-up of many keys names no heights, so one unused key's denial vouches for it.
 * @param {Settlement} settlement
 * @param {SignedPayment[]} payments
 */
async function selectUnusedKeys(settlement, payments) {
  const [keyedPayments, usedIds] = [payments.filter(({ keyedTransfer }) => keyedTransfer), new Set()];
  const lookUpKeys = async (gatewayUrl) => {
    for (let offset = 0; offset < keyedPayments.length; offset += MAX_SUBMISSION_LENGTH) {
      const ids = keyedPayments.slice(offset, offset + MAX_SUBMISSION_LENGTH).map(({ id }) => id);
      (await settlement.client.lookUpKeys(gatewayUrl, ids)).forEach((isUsed, index) => isUsed && usedIds.add(ids[index]));
    }
  };
  if (keyedPayments.every(({ isIdEnforced }) => isIdEnforced)) {
    // The ledger refuses a repetition, so the first answer suffices, and no answer stops no payment.
    const lookUps = settlement.gatewayUrls.map((gatewayUrl) => lookUpKeys(gatewayUrl));
    await Promise.any(lookUps).catch(({ errors }) => errors.forEach(settlement.reportError));
    return payments.filter(({ id }) => !usedIds.has(id));
  }
  for (const payment of keyedPayments) {
    if (usedIds.has(payment.id)) continue;
    const receipt = await searchKey(settlement, payment, lookUpKeys);
    if (receipt === undefined) return payments.filter(({ keyedTransfer }) => !keyedTransfer);
    if (receipt === null) break;
    usedIds.add(payment.id);
  }
  return payments.filter(({ id }) => !usedIds.has(id));
}

/**
 * @typedef {object} Batch The payments of one sender, by ID.
 * @property {string} address
 * @property {number} fromSequence The sender's first receipt that no gateway has served.
 * @property {Map<string, SignedPayment>} openPayments
 * @property {Map<string, Receipt>} receipts
 */

/**
 * Submits the open payments, and reads the sender's receipts while they settle some. Progress extends `turn.deadline`.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {Batch} batch
 * @param {{ deadline: number }} turn
 */
async function followPayments({ client, gatewayUrls }, gatewayUrl, batch, turn) {
  await client.startFromCheckpoint(gatewayUrl, gatewayUrls);
  const { address, openPayments, receipts } = batch;
  const [queue, acceptedIds] = [[...openPayments.values()].filter(({ validUntilMs }) => Date.now() <= validUntilMs), new Set()];
  while (queue.length + acceptedIds.size > 0 && openPayments.size > 0 && performance.now() < turn.deadline) {
    for (let isBusy = false; queue.length > 0 && openPayments.size > 0 && !isBusy; ) {
      const payments = queue.splice(0, MAX_SUBMISSION_LENGTH);
      const refusals = await client.submitTransactions(gatewayUrl, payments.map(({ transaction }) => transaction));
      const deferredPayments = payments.filter((_, index) => TEMPORARY_CODES.includes(refusals[index]?.code));
      payments.forEach(({ id }, index) => !refusals[index] && openPayments.has(id) && acceptedIds.add(id));
      queue.push(...deferredPayments);
      isBusy = deferredPayments.length > 0;
      if (!isBusy) turn.deadline = performance.now() + PROGRESS_TIMEOUT_MS;
    }
    const { fromSequence } = batch;
    const page = await client.fetchOutgoingReceipts(gatewayUrl, { address, fromSequence });
    if (page.some(({ id }) => openPayments.has(id))) await checkBlock({ client, gatewayUrls }, gatewayUrl, getReceiptBlock(page.at(-1)));
    batch.fromSequence = Math.max(batch.fromSequence, fromSequence + page.length);
    for (const receipt of page.filter(({ id }) => openPayments.delete(id))) {
      receipts.set(receipt.id, receipt);
      acceptedIds.delete(receipt.id);
      turn.deadline = performance.now() + PROGRESS_TIMEOUT_MS;
    }
    if (page.length === 0) await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * Gives each gateway a turn, until a round settles no payment. A turn that stalls continues beside the next one, and beside the
 * single settlements.
 * @param {Settlement} settlement
 * @param {Batch} batch
 */
async function settleBatch(settlement, batch) {
  const [{ gatewayUrls, reportError }, errors] = [settlement, []];
  for (let index = 0, idleTurnCount = 0; batch.openPayments.size > 0 && idleTurnCount < gatewayUrls.length; index += 1) {
    const [turn, settledCount] = [{ deadline: performance.now() + PROGRESS_TIMEOUT_MS }, batch.receipts.size];
    const completion = followPayments(settlement, gatewayUrls[index % gatewayUrls.length], batch, turn)
      .catch(reportError)
      .catch((error) => errors.push(error))
      .then(() => (turn.deadline = -Infinity));
    while (performance.now() < turn.deadline) await Promise.race([completion, sleep(POLL_INTERVAL_MS)]);
    idleTurnCount = batch.receipts.size > settledCount ? 0 : idleTurnCount + 1;
  }
  if (errors.length > 0) throw errors[0];
}

export async function settlePayments(client, gatewayUrls, payments, { timeoutMs, onError } = {}) {
  if (payments.some(({ sender }) => sender !== payments[0].sender)) throw new RangeError("payments must have one sender");
  const settlement = createSettlement(client, gatewayUrls, payments, onError);
  const openPayments = new Map((await selectUnusedKeys(settlement, payments)).map((payment) => [payment.id, payment]));
  const fromSequence = payments.reduce((sequence, it) => Math.min(sequence, it.fromSequence), Infinity);
  const batch = { address: payments[0]?.sender, fromSequence, openPayments, receipts: new Map() };
  await settleBatch(settlement, batch);
  // The others were refused, have expired, or can have the receipt of another attempt.
  const [results, entries] = [[], payments.entries()];
  const settleEntries = async () => {
    for (const [index, payment] of entries) {
      const receipt = !payment.witness && !payment.holdId && batch.receipts.get(payment.id);
      const isFinal = receipt && (!payment.keyedFields || FINAL_RESULTS.includes(receipt.result));
      results[index] = isFinal ? { status: deriveStatus(payment, receipt), receipt } : await settleSingly(settlement, payment, timeoutMs);
    }
  };
  await Promise.all(Array.from({ length: MAX_SINGLE_SETTLEMENT_COUNT }, settleEntries));
  return results;
}
