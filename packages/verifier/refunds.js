// Finds the refunds of a till's payments among its account's outgoing receipts. It is internal to the package.
import { formatAmount, toBaseUnits } from "./amounts.js";
import { subtractRange } from "./search.js";

/**
 * @typedef {import("./till.js").Payment} Payment
 * @typedef {object} State
 * @property {import("./watch.js").Position} position
 * @property {Payment[]} payments
 * @property {number} nextOutgoingSequence The first outgoing receipt that no audit has counted.
 * @property {[number, number, number][]} unexaminedRanges The first and last of counted receipts that no gateway has
 *   proven yet, and the latest time that their blocks can have.
 * @property {{ id: string, paymentId: string, recipient: string, asset: string, amount: string }[]} unmatchedRefunds
 *   Refunds whose payment can be in a gap.
 */

/** Returns the fields of a state whose search starts at the first outgoing receipt. */
export const createRefundState = () => ({ nextOutgoingSequence: 1, unexaminedRanges: [], unmatchedRefunds: [] });

/**
 * Returns an unexamined range that can include a refund of `payment`.
 * @param {State} state
 * @param {Payment} payment
 */
export function findUnexaminedRange({ unexaminedRanges }, { timestampMs }) {
  return unexaminedRanges.find(([, , untilMs]) => timestampMs <= untilMs);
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
 * Records the refunds of known payments, and then forgets what can refund no other.
 * @param {State} state
 */
export function matchRefunds(state) {
  const payments = new Map(state.payments.map((payment) => [payment.id, payment]));
  state.unmatchedRefunds = state.unmatchedRefunds.filter(({ id, paymentId, recipient, asset, amount }) => {
    const payment = payments.get(paymentId);
    if (payment?.sender === recipient && payment.asset === asset) {
      // A search that has started again finds the stored refunds too.
      const index = payment.refunds.findIndex((refund) => refund.id === id);
      payment.refunds[index < 0 ? payment.refunds.length : index] = { id, amount };
    }
    return !payment;
  });
  if (state.position.gaps.length > 0) return;
  const sinceMs = state.payments.filter(isRefundable).reduce((timeMs, it) => Math.min(timeMs, it.timestampMs), Infinity);
  state.unexaminedRanges = state.unexaminedRanges.filter(([, , untilMs]) => sinceMs <= untilMs);
  state.unmatchedRefunds = [];
}

/**
 * Deletes each refund from before a freeze that a complete search has not found again. An audit must have followed that freeze.
 * @param {State} state
 */
export function deleteAbandonedRefunds(state) {
  for (const payment of state.payments) {
    if (!findUnexaminedRange(state, payment)) payment.refunds = payment.refunds.filter((refund) => !refund.precedesFreeze);
  }
}

/**
 * Adds the outgoing receipts that `audit` is the first to count. The payments that they can refund precede the audit.
 * @param {State} state
 * @param {{ timestampMs: number, outgoingSequence: number }} audit
 */
export function countOutgoingReceipts(state, { timestampMs, outgoingSequence }) {
  if (outgoingSequence < state.nextOutgoingSequence) return;
  // The audited state excludes its own block.
  state.unexaminedRanges.push([state.nextOutgoingSequence, outgoingSequence, timestampMs - 1]);
  state.nextOutgoingSequence = outgoingSequence + 1;
}

/**
 * @param {State} state
 * @param {import("./search.js").Page} page
 */
export function examinePage(state, page) {
  state.unexaminedRanges = subtractRange(state.unexaminedRanges, page.fromSequence, page.receipts.length);
  for (const range of state.unexaminedRanges) {
    if (range[1] < page.fromSequence) range[2] = Math.min(range[2], page.receipts[0].timestamp_ms);
  }
  for (const { id, result, transfer } of page.receipts) {
    if (result !== "success" || transfer?.reference?.kind !== "refund") continue;
    const { recipient, amount, reference } = transfer;
    state.unmatchedRefunds.push({ id, paymentId: reference.hex, recipient, asset: amount.asset, amount: amount.value });
  }
  matchRefunds(state);
}
