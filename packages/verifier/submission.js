// Submits signed payments until each has a receipt or has expired. It is internal to the package.
import { checkBlock, getReceiptBlock } from "./comparison.js";
import { HEDGING_INTERVAL_MS, MAX_REQUEST_LENGTH, POLL_INTERVAL_MS, mapConcurrently, pollGateways } from "./payer-queries.js";
import { TEMPORARY_CODES, sleep } from "./search.js";

/**
 * @typedef {import("./pay.js").SignedPayment} SignedPayment
 * @typedef {import("./settlement.js").Settlement} Settlement
 * @typedef {import("./settlement.js").Answer} Answer
 * @typedef {{ index: number, setAnswer: (answer: Answer) => void }} SubmissionRequest
 *
 * @typedef {object} Batch The payments that are submitted together.
 * @property {number} fromSequence The sender's first receipt that no gateway has served.
 * @property {Map<string, SubmissionRequest>} openRequests By the ID of the payment's receipt.
 */

/** Time without a receipt of the call's payments after which a batch leaves a gateway. */
const PROGRESS_TIMEOUT_MS = 4_000;

/**
 * Submits `payment` to one more gateway after each interval, and returns the first receipt of it or of its key. Once it has expired, the
 * answer has no receipt.
 * @param {Settlement} settlement
 * @param {SignedPayment} payment
 * @param {number} deadline
 * @returns {Promise<Answer>}
 */
async function submitSingly(settlement, { id, transaction, validUntilMs, keyedTransfer }, deadline) {
  const { client, gatewayUrls } = settlement;
  /** @type {Map<string | URL, number>} By gateway, the monotonic time of its next submission. */
  const submissionTimes = new Map();
  let isSettled = false;
  const pollGateway = async (url) => {
    const isExpired = Date.now() > validUntilMs;
    let refusal;
    if (!isExpired && !isSettled && performance.now() >= (submissionTimes.get(url) ?? -Infinity)) {
      // A refusal proves nothing: another gateway, or an earlier call, can have passed the payment on.
      refusal = await client.submitTransaction(url, transaction).catch((error) => error);
      if (refusal) settlement.reportError(refusal);
      if (refusal?.code !== "not_caught_up") submissionTimes.set(url, performance.now() + gatewayUrls.length * HEDGING_INTERVAL_MS);
    }
    const receipt = await (keyedTransfer ? client.fetchKeyReceipt(url, id) : client.fetchReceipt(url, id));
    if (receipt) await checkBlock(settlement, url, getReceiptBlock(receipt));
    if (receipt || isExpired) return { receipts: receipt ? [receipt] : [] };
    // A token's permissions do not change.
    return refusal?.code === "forbidden" ? null : undefined;
  };
  return (await pollGateways(settlement, pollGateway, deadline).finally(() => (isSettled = true))) ?? "timedOut";
}

/**
 * Submits the open payments, and reads the sender's receipts while they settle some. Progress extends `turn.deadline`.
 * @param {Settlement} settlement
 * @param {string | URL} gatewayUrl
 * @param {Batch} batch
 * @param {{ deadline: number }} turn
 */
async function followBatch(settlement, gatewayUrl, batch, turn) {
  const { client, gatewayUrls, payments } = settlement;
  const { openRequests } = batch;
  await client.startFromCheckpoint(gatewayUrl, gatewayUrls);
  const queue = [...openRequests.values()].map(({ index }) => payments[index]).filter(({ validUntilMs }) => Date.now() <= validUntilMs);
  const acceptedIds = new Set();
  while (queue.length + acceptedIds.size > 0 && openRequests.size > 0 && performance.now() < turn.deadline) {
    for (let isBusy = false; queue.length > 0 && openRequests.size > 0 && !isBusy; ) {
      const group = queue.splice(0, MAX_REQUEST_LENGTH);
      const refusals = await client.submitTransactions(gatewayUrl, group.map(({ transaction }) => transaction));
      const deferredPayments = group.filter((_, index) => TEMPORARY_CODES.includes(refusals[index]?.code));
      group.forEach(({ id }, index) => !refusals[index] && openRequests.has(id) && acceptedIds.add(id));
      queue.push(...deferredPayments);
      isBusy = deferredPayments.length > 0;
      if (!isBusy) turn.deadline = performance.now() + PROGRESS_TIMEOUT_MS;
    }
    const { fromSequence } = batch;
    const page = await client.fetchOutgoingReceipts(gatewayUrl, { address: payments[0].sender, fromSequence });
    if (page.some(({ id }) => openRequests.has(id))) await checkBlock(settlement, gatewayUrl, getReceiptBlock(page.at(-1)));
    batch.fromSequence = Math.max(batch.fromSequence, fromSequence + page.length);
    for (const receipt of page.filter(({ id }) => openRequests.has(id))) {
      openRequests.get(receipt.id).setAnswer({ receipts: [receipt] });
      openRequests.delete(receipt.id);
      acceptedIds.delete(receipt.id);
      turn.deadline = performance.now() + PROGRESS_TIMEOUT_MS;
    }
    if (page.length === 0) await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * Gives each gateway a turn, until a round settles no payment. A turn that stalls continues beside the next one, and beside the
 * single submissions.
 * @param {Settlement} settlement
 * @param {Batch} batch
 */
async function submitBatch(settlement, batch) {
  const { gatewayUrls } = settlement;
  const errors = [];
  for (let index = 0, idleTurnCount = 0; batch.openRequests.size > 0 && idleTurnCount < gatewayUrls.length; index += 1) {
    const turn = { deadline: performance.now() + PROGRESS_TIMEOUT_MS };
    const openCount = batch.openRequests.size;
    const completion = followBatch(settlement, gatewayUrls[index % gatewayUrls.length], batch, turn)
      .catch((error) => settlement.reportError(error))
      .catch((error) => errors.push(error))
      .then(() => (turn.deadline = -Infinity));
    while (performance.now() < turn.deadline) await Promise.race([completion, sleep(POLL_INTERVAL_MS)]);
    idleTurnCount = batch.openRequests.size < openCount ? 0 : idleTurnCount + 1;
  }
  if (errors.length > 0) throw errors[0];
}

/**
 * Submits the payment of each of `requests`, and answers it.
 * @param {Settlement} settlement
 * @param {SubmissionRequest[]} requests
 */
export async function submitPayments(settlement, requests) {
  const { payments } = settlement;
  if (payments.length === 1) {
    for (const { setAnswer } of requests) setAnswer(await submitSingly(settlement, payments[0], settlement.deadline));
    return;
  }
  const answeredIndices = new Set();
  const trackRequest = ({ index, setAnswer }) => [payments[index].id, { index, setAnswer: (answer) => (answeredIndices.add(index), setAnswer(answer)) }];
  const fromSequence = requests.reduce((sequence, { index }) => Math.min(sequence, payments[index].fromSequence), Infinity);
  await submitBatch(settlement, { fromSequence, openRequests: new Map(requests.map(trackRequest)) });
  // The others were refused, have expired, or share their key with another attempt. Each gets the whole timeout.
  await mapConcurrently(requests.filter(({ index }) => !answeredIndices.has(index)), async ({ index, setAnswer }) => {
    const deadline = performance.now() + settlement.getTimeoutMs(payments[index]);
    settlement.deadline = Math.max(settlement.deadline, deadline);
    setAnswer(await submitSingly(settlement, payments[index], deadline));
  });
}
