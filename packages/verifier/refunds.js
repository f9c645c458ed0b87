// Finds the refunds of a till's payments among its account's outgoing receipts. It is internal to the package.
import { formatAmount, toBaseUnits } from "./amounts.js";
import { applyRule } from "./index.js";

/**
 * @typedef {import("./till.js").Payment} Payment
 * @typedef {import("./store.js").TillStore} TillStore
 */

/** Returns the progress of a search that starts at the first outgoing receipt. */
export const createRefundSearch = () => ({ nextOutgoingSequence: 1, unexaminedRanges: [] });

/**
 * Returns the search of `store` after the rule `name` of crates/tilbury-terminal/src/refunds.rs. Block positions are timestamps.
 * @param {TillStore} store
 * @param {string} name
 * @param {...unknown} values
 */
function applySearchRule({ progress: { nextOutgoingSequence, unexaminedRanges } }, name, ...values) {
  return applyRule(name, { nextOutgoingSequence, unexaminedRanges }, ...values);
}

/**
 * Records that the outgoing receipts of `range` are skipped or, with the `timestampMs` of the first, examined.
 * @param {TillStore} store
 * @param {[number, number]} range
 * @param {number | null} timestampMs
 */
export function removeExaminedRange(store, range, timestampMs) {
  Object.assign(store.progress, applySearchRule(store, "remove_examined_range", range, timestampMs));
}

/**
 * Returns an unexamined range that can include a refund of `payment`.
 * @param {TillStore} store
 * @param {Payment} payment
 */
export function findUnexaminedRange(store, { timestampMs }) {
  return applySearchRule(store, "retain_refund_candidates", timestampMs).unexaminedRanges[0];
}

/** @param {import("./till.js").Refund[]} refunds */
const sumBaseUnits = (refunds) => refunds.reduce((sum, { amount }) => sum + toBaseUnits(amount), 0n);

/**
 * Returns the base units of the refunds of a payment, without those that can be of an abandoned fork.
 * @param {Payment} payment
 */
export const sumProvenRefunds = ({ refunds }) => sumBaseUnits(refunds.filter((refund) => !refund.precedesFreeze));

/**
 * Returns whether the search can find another refund of a payment.
 * @param {Payment} payment
 */
export const isRefundable = (payment) => sumProvenRefunds(payment) < toBaseUnits(payment.amount);

/**
 * Returns the total of the refunds of a payment that has any, under the ID of the first.
 * @param {Payment} payment
 */
export function sumRefunds({ amount, refunds }) {
  const total = { id: refunds[0].id, amount: formatAmount(sumBaseUnits(refunds), amount.split(".")[1]?.length ?? 0) };
  return refunds.some((refund) => refund.precedesFreeze) ? { ...total, precedesFreeze: true } : total;
}

/**
 * Moves the unmatched refunds of `paymentId` to that payment, if it is stored.
 * @param {TillStore} store
 * @param {string} paymentId
 */
export function matchRefunds({ payments, unmatchedRefunds }, paymentId) {
  for (const refund of unmatchedRefunds.findRows("paymentId", paymentId)) {
    const [[payment], { id, recipient, asset, amount }] = [payments.findRows("id", paymentId), refund];
    if (!payment) return;
    unmatchedRefunds.deleteRow(refund);
    if (payment.sender !== recipient || payment.asset !== asset) continue;
    // A search that has started again finds the stored refunds too.
    const index = payment.refunds.findIndex((stored) => stored.id === id);
    payments.putRow({ ...payment, refunds: payment.refunds.toSpliced(index < 0 ? Infinity : index, 1, { id, amount }) });
  }
}

/**
 * Returns the time of the oldest refundable payment, or of any that precedes every unexamined range, or `null`.
 * @param {TillStore} store
 */
function findRefundableTimeMs({ payments, progress }) {
  let minTimeMs = null;
  for (const { timestampMs } of payments.iterateIndex("refundable")) {
    minTimeMs = Math.min(minTimeMs ?? Infinity, timestampMs);
    if (progress.unexaminedRanges.every(([, , untilMs]) => timestampMs <= untilMs)) break;
  }
  return minTimeMs;
}

/**
 * Deletes the ranges and the unmatched refunds that can refund no payment.
 * @param {TillStore} store
 */
export function pruneRefundSearch(store) {
  const { progress, unmatchedRefunds } = store;
  if (progress.position.gaps.length > 0) return;
  Object.assign(progress, applySearchRule(store, "retain_refund_candidates", findRefundableTimeMs(store)));
  for (const refund of unmatchedRefunds.listRows()) unmatchedRefunds.deleteRow(refund);
}

/**
 * Deletes each refund from before a freeze that a complete search has not found again. An audit must have followed that freeze.
 * @param {TillStore} store
 */
export function deleteAbandonedRefunds(store) {
  for (const payment of store.payments.findRows("refundedBeforeFreeze")) {
    if (findUnexaminedRange(store, payment)) continue;
    store.payments.putRow({ ...payment, refunds: payment.refunds.filter((refund) => !refund.precedesFreeze) });
  }
}

/**
 * Adds the outgoing receipts that `audit` is the first to count. The payments that they can refund precede the audit.
 * @param {TillStore} store
 * @param {{ timestampMs: number, outgoingSequence: number }} audit
 */
export function countOutgoingReceipts(store, { timestampMs, outgoingSequence }) {
  Object.assign(store.progress, applySearchRule(store, "count_outgoing_receipts", outgoingSequence, timestampMs));
}

/**
 * @param {TillStore} store
 * @param {import("./search.js").Page} page
 */
export function examinePage(store, page) {
  removeExaminedRange(store, [page.fromSequence, page.fromSequence + page.receipts.length - 1], page.receipts[0].timestamp_ms);
  for (const { id, result, transfer } of page.receipts) {
    if (result !== "success" || transfer?.reference?.kind !== "refund") continue;
    const { recipient, amount, reference } = transfer;
    store.unmatchedRefunds.putRow({ id, paymentId: reference.hex, recipient, asset: amount.asset, amount: amount.value });
    matchRefunds(store, reference.hex);
  }
  pruneRefundSearch(store);
}
