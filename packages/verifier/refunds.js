// Finds the refunds of a till's payments among its account's outgoing receipts. It is internal to the package.
import { formatAmount, toBaseUnits } from "./amounts.js";
import { subtractRange } from "./search.js";

/**
 * @typedef {import("./till.js").Payment} Payment
 * @typedef {import("./store.js").TillStore} TillStore
 */

/** Returns the progress of a search that starts at the first outgoing receipt. */
export const createRefundSearch = () => ({ nextOutgoingSequence: 1, unexaminedRanges: [] });

/**
 * Returns an unexamined range that can include a refund of `payment`.
 * @param {TillStore} store
 * @param {Payment} payment
 */
export function findUnexaminedRange({ progress }, { timestampMs }) {
  return progress.unexaminedRanges.find(([, , untilMs]) => timestampMs <= untilMs);
}

/** @param {import("./till.js").Refund[]} refunds */
const sumBaseUnits = (refunds) => refunds.reduce((sum, { amount }) => sum + toBaseUnits(amount), 0n);

/**
 * Returns whether the search can find another refund of a payment.
 * @param {Payment} payment
 */
export const isRefundable = ({ amount, refunds }) => sumBaseUnits(refunds.filter((refund) => !refund.precedesFreeze)) < toBaseUnits(amount);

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
 * @param {TillStore} store
 * @param {number} untilMs
 */
function hasRefundablePayment({ payments }, untilMs) {
  for (const { timestampMs } of payments.iterateIndex("refundable")) if (timestampMs <= untilMs) return true;
  return false;
}

/**
 * Deletes the ranges and the unmatched refunds that can refund no payment.
 * @param {TillStore} store
 */
export function pruneRefundSearch(store) {
  const { progress, unmatchedRefunds } = store;
  if (progress.position.gaps.length > 0) return;
  progress.unexaminedRanges = progress.unexaminedRanges.filter(([, , untilMs]) => hasRefundablePayment(store, untilMs));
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
export function countOutgoingReceipts({ progress }, { timestampMs, outgoingSequence }) {
  if (outgoingSequence < progress.nextOutgoingSequence) return;
  // The audited state excludes its own block.
  progress.unexaminedRanges = [...progress.unexaminedRanges, [progress.nextOutgoingSequence, outgoingSequence, timestampMs - 1]];
  progress.nextOutgoingSequence = outgoingSequence + 1;
}

/**
 * @param {TillStore} store
 * @param {import("./search.js").Page} page
 */
export function examinePage(store, page) {
  const limitTime = ([first, last, untilMs]) => [first, last, last < page.fromSequence ? Math.min(untilMs, page.receipts[0].timestamp_ms) : untilMs];
  store.progress.unexaminedRanges = subtractRange(store.progress.unexaminedRanges, page.fromSequence, page.receipts.length).map(limitTime);
  for (const { id, result, transfer } of page.receipts) {
    if (result !== "success" || transfer?.reference?.kind !== "refund") continue;
    const { recipient, amount, reference } = transfer;
    store.unmatchedRefunds.putRow({ id, paymentId: reference.hex, recipient, asset: amount.asset, amount: amount.value });
    matchRefunds(store, reference.hex);
  }
  pruneRefundSearch(store);
}
