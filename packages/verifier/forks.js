// Reads a till's lane again after a freeze, because the continuing chain can have other payments with the same sequence numbers.
// It is internal to the package.

/**
 * @typedef {import("./till.js").Payment} Payment
 * @typedef {import("./store.js").TillStore} TillStore
 */

/**
 * Deletes `payments`, and keeps those from `sinceMs` on as pruned ones.
 * @param {TillStore} store
 * @param {Payment[]} payments
 * @param {number} sinceMs
 */
export function deletePayments(store, payments, sinceMs) {
  const { progress, prunedPayments } = store;
  progress.minRewindTimeMs = Math.max(progress.minRewindTimeMs ?? progress.listedSinceMs, sinceMs);
  for (const row of prunedPayments.listRows()) if (row.timestampMs < sinceMs) prunedPayments.deleteRow(row);
  for (const payment of payments) {
    if (payment.timestampMs >= sinceMs) prunedPayments.putRow(payment);
    progress.listedSinceMs = Math.max(progress.listedSinceMs, payment.timestampMs + 1);
    store.payments.deleteRow(payment);
  }
}

/**
 * Moves the position back to the first payment from `sinceMs` on, after which all are known.
 * @param {TillStore} store
 * @param {number} sinceMs
 */
export function rewindLane({ progress, payments, prunedPayments }, sinceMs) {
  const minTimeMs = Math.max(sinceMs, progress.minRewindTimeMs ?? progress.listedSinceMs);
  const recentPayments = [...payments.listRows(), ...prunedPayments.listRows()].filter(({ timestampMs }) => timestampMs >= minTimeMs);
  const fromSequence = recentPayments.reduce((lowest, { sequence }) => Math.min(lowest, sequence), progress.position.fromSequence);
  progress.position = { fromSequence, gaps: progress.position.gaps.filter(([first]) => first < fromSequence) };
  progress.isRewound = progress.hasFrozen = true;
}

/**
 * Moves the stored and the pruned payments that `selectRows` returns to the abandoned ones.
 * @param {TillStore} store
 * @param {(table: TillStore["payments"]) => (Payment | undefined)[]} selectRows
 */
function abandonPayments({ progress, payments, prunedPayments }, selectRows) {
  for (const table of [payments, prunedPayments]) {
    const rows = selectRows(table).filter(Boolean);
    for (const row of rows) table.deleteRow(row);
    const records = rows.map((row) => (table === prunedPayments ? { ...row, isPruned: true } : row));
    if (records.length > 0) progress.abandonedPayments = [...(progress.abandonedPayments ?? []), ...records];
  }
}

/**
 * Returns the reference of the invoice that `payment` has settled, if any.
 * @param {Payment} payment
 */
const getSettledReference = ({ acceptedFor, parkedReason, reference }) => acceptedFor ?? (parkedReason === null ? reference : null);

/**
 * Returns whether the chain lacks a payment that has settled the invoice `reference`.
 * @param {TillStore} store
 * @param {string} reference
 */
export const hasAbandonedPayment = ({ progress }, reference) => progress.abandonedPayments?.some((payment) => getSettledReference(payment) === reference);

/**
 * Frees the sequence number and the ID of `payment`. If the till has processed the same transfer before a freeze, that record takes the
 * number, and the function returns `true`.
 * @param {TillStore} store
 * @param {Payment} payment
 */
export function reuseRecord(store, payment) {
  const { progress, payments, prunedPayments, invoices } = store;
  if (!progress.hasFrozen) return false;
  abandonPayments(store, (table) => [table.getRow(payment.sequence)]);
  abandonPayments(store, (table) => table.findRows("id", payment.id));
  // The ID of a payment with an idempotency key omits its content.
  const match = progress.abandonedPayments?.find((it) => ["id", "sender", "asset", "amount", "reference", "nonce"].every((name) => it[name] === payment[name]));
  if (!match) return false;
  progress.abandonedPayments = progress.abandonedPayments.filter((it) => it !== match);
  const { isPruned, ...record } = match;
  (isPruned ? prunedPayments : payments).putRow({ ...record, sequence: payment.sequence, timestampMs: payment.timestampMs });
  const invoice = invoices.getRow(getSettledReference(record));
  if (invoice?.sequence === record.sequence) invoices.putRow({ ...invoice, sequence: payment.sequence });
  return true;
}

/**
 * Ends a rewind once the position has reached a recent audit. The continuing chain lacks the payments beyond it.
 * @param {TillStore} store
 */
export function finishRewind(store) {
  const { progress } = store;
  if (!progress.isRewound) return;
  abandonPayments(store, (table) => table.listRows().filter(({ sequence }) => sequence >= progress.position.fromSequence));
  delete progress.isRewound;
}
