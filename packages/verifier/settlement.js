// Settles signed payments with the engine of crates/tilbury-orders, and answers its requests. pay.d.ts documents it.
import { KEY_PREFIX_LENGTH, VerifierError } from "./index.js";
import { fetchAudit, fetchReceiptPage, findKeyReceipts, mapConcurrently } from "./payer-queries.js";
import { confirmResult } from "./results.js";
import { createErrorReporter } from "./search.js";
import { submitPayments } from "./submission.js";

/**
 * @typedef {import("./pay.js").SignedPayment} SignedPayment
 * @typedef {import("./index.js").Receipt} Receipt
 *
 * @typedef {object} Settlement What the requests of one call share.
 * @property {import("./index.js").LightClient} client
 * @property {(string | URL)[]} gatewayUrls
 * @property {SignedPayment[]} payments They have one sender.
 * @property {(error: Error) => void} reportError It rethrows an error that is not a gateway's.
 * @property {number} sinceMs The earliest time of a block that describes the present.
 * @property {number} deadline The monotonic time after which no gateway is tried again.
 * @property {(payment: SignedPayment) => number} getTimeoutMs
 *
 * @typedef {{ receipts: Receipt[] } | { audit: object } | "pruned" | "timedOut"} Answer
 * @typedef {[number, { kind: string }]} Request Its ID and its content.
 */

/** Time after a payment's expiry for which gateways are asked for a proof of its result. */
const PROOF_TIMEOUT_MS = 60_000;
/** Number of hexadecimal digits of the chain ID with which a transaction starts. */
const CHAIN_PREFIX_LENGTH = 8;

let nextSettlementId = 0;

/**
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {SignedPayment[]} payments
 * @param {import("./pay.js").SettleOptions} options
 * @returns {Settlement}
 */
function createSettlement(client, gatewayUrls, payments, { timeoutMs, onError }) {
  if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
  if (payments.some(({ sender }) => sender !== payments[0].sender)) throw new RangeError("payments must have one sender");
  const { chain_id: chainId, finalized_timestamp_ms: finalizedTimeMs, slot_duration_ms: slotDurationMs } = client.getStatus();
  // A chain that starts from an exported state has the balances that such a payment has changed, and not its receipt.
  const foreignPayment = payments.find(({ transaction }) => transaction && !transaction.startsWith(chainId.slice(0, CHAIN_PREFIX_LENGTH)));
  if (foreignPayment) {
    const message = `payment ${foreignPayment.id} is signed for another chain than ${chainId}, and can have executed there`;
    throw new VerifierError({ message, recovery: null, code: "foreign_chain" });
  }
  const getTimeoutMs = ({ validUntilMs }) => timeoutMs ?? Math.max(validUntilMs - Date.now(), 0) + PROOF_TIMEOUT_MS;
  const deadline = performance.now() + payments.reduce((maxMs, payment) => Math.max(maxMs, getTimeoutMs(payment)), 0);
  const sinceMs = Math.max(Date.now() - slotDurationMs, finalizedTimeMs + 1);
  return { client, gatewayUrls, payments, reportError: createErrorReporter(onError), sinceMs, deadline, getTimeoutMs };
}

/** @param {SignedPayment} payment */
function describePayment({ transaction, validUntilMs, fromSequence, idempotencyKey, keyedFields, isIdEnforced }) {
  // JSON has no `Infinity`.
  const limitInteger = (value) => Math.min(value, Number.MAX_SAFE_INTEGER);
  const name = idempotencyKey ?? keyedFields?.key.name;
  return { transaction, validUntilMs: limitInteger(validUntilMs), fromSequence: limitInteger(fromSequence), name, isIdEnforced };
}

/**
 * Passes the answer of each of `requests` to `onAnswer`. Those of one kind share the gateways' responses.
 * @param {Settlement} settlement
 * @param {Request[]} requests
 * @param {(requestId: number, answer: Answer) => void} onAnswer
 */
function answerRequests(settlement, requests, onAnswer) {
  const groups = { audit: [], key: [], receipts: [], submission: [] };
  for (const [requestId, request] of requests) groups[request.kind].push({ ...request, setAnswer: (answer) => onAnswer(requestId, answer) });
  const answerAudits = async () => {
    const answer = await fetchAudit(settlement, groups.audit[0].afterHeight);
    groups.audit.forEach(({ setAnswer }) => setAnswer(answer));
  };
  return Promise.all([
    groups.audit.length > 0 && answerAudits(),
    findKeyReceipts(settlement, groups.key),
    mapConcurrently(groups.receipts, async ({ fromSequence, setAnswer }) => setAnswer(await fetchReceiptPage(settlement, fromSequence))),
    submitPayments(settlement, groups.submission),
  ]);
}

/**
 * Returns the status that the engine proves for each payment, with the receipt that shows it.
 * @param {Settlement} settlement
 * @returns {Promise<import("./pay.js").PaymentResult[]>}
 */
async function runEngine(settlement) {
  const { client, gatewayUrls, payments, sinceMs } = settlement;
  const settlementId = nextSettlementId++;
  const results = [];
  // A search can read many receipts, and a result names only one of a payment or of a key that the engine has requested.
  const prefixes = new Set(payments.map(({ id }) => id.slice(0, KEY_PREFIX_LENGTH)));
  const receipts = new Map();
  let answers = [];
  let openCount = payments.length;
  let start = { sender: payments[0].sender, sinceMs, gatewayCount: gatewayUrls.length, payments: payments.map(describePayment) };
  let continueEngine, failure;
  const addAnswer = (requestId, answer) => {
    for (const receipt of answer.receipts ?? []) if (prefixes.has(receipt.id.slice(0, KEY_PREFIX_LENGTH))) receipts.set(receipt.id, receipt);
    answers.push([requestId, answer]);
    continueEngine?.();
  };
  try {
    while (!failure) {
      const step = client.advanceSettlement({ settlementId, start, answers });
      start = undefined;
      answers = [];
      for (const { index, status, receiptId } of step.results) results[index] = receiptId ? { status, receipt: receipts.get(receiptId) } : { status };
      openCount -= step.results.length;
      if (openCount === 0) return results;
      for (const [, { id }] of step.requests) if (id) prefixes.add(id.slice(0, KEY_PREFIX_LENGTH));
      await new Promise((resolve) => {
        continueEngine = resolve;
        answerRequests(settlement, step.requests, addAnswer).catch((error) => ((failure ??= error), continueEngine()));
      });
    }
    throw failure;
  } finally {
    client.advanceSettlement({ settlementId, isEnded: true });
  }
}

export async function settlePayments(client, gatewayUrls, payments, options = {}) {
  const settlement = createSettlement(client, gatewayUrls, payments, options);
  if (payments.length === 0) return [];
  try {
    const results = await runEngine(settlement);
    return await mapConcurrently(results, (result, index) => confirmResult(settlement, payments[index], result));
  } finally {
    // A request to a slow gateway can outlive the call.
    Object.assign(settlement, { deadline: -Infinity, reportError() {} });
  }
}

export const settlePayment = async (client, gatewayUrls, payment, options) => (await settlePayments(client, gatewayUrls, [payment], options))[0];
