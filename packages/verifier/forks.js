// Reads a till's lane again after a freeze, because the continuing chain can have other payments with the same sequence numbers.
// It is internal to the package.

/**
 * @typedef {import("./till.js").Payment} Payment
 * @typedef {import("./store.js").TillStore} TillStore
 */

/**
 * Deletes `payments`, and keeps the IDs of those from `sinceMs` on.
 * @param {TillStore} store
 * @param {Payment[]} payments
 * @param {number} sinceMs
 */
export function deletePayments(store, payments, sinceMs) {
  const { progress, prunedPayments } = store;
  progress.minRewindTimeMs = Math.max(progress.minRewindTimeMs ?? progress.listedSinceMs, sinceMs);
  for (const row of prunedPayments.listRows()) if (row.timestampMs < sinceMs) prunedPayments.deleteRow(row);
  for (const payment of payments) {
    const { id, sequence, timestampMs, amount } = payment;
    if (timestampMs >= sinceMs) prunedPayments.putRow({ id, sequence, timestampMs, amount });
    progress.listedSinceMs = Math.max(progress.listedSinceMs, timestampMs + 1);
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
 * @param {TillStore} store
 * @param {Payment[]} payments
 */
function abandonPayments(store, payments) {
  for (const payment of payments) store.payments.deleteRow(payment);
  if (payments.length > 0) store.progress.abandonedPayments = [...(store.progress.abandonedPayments ?? []), ...payments];
}

/**
 * Frees the sequence number of `payment`. If the till has processed the same transfer before a freeze, that record takes the number, and
 * the function returns `true`.
 * @param {TillStore} store
 * @param {Payment} payment
 */
export function reuseRecord(store, payment) {
  const { progress, payments, prunedPayments, invoices } = store;
  const laterRecords = progress.isRewound ? payments.findRows("id", payment.id).filter(({ sequence }) => sequence > payment.sequence) : [];
  abandonPayments(store, [payments.getRow(payment.sequence), ...laterRecords].filter(Boolean));
  // The ID of a payment with an idempotency key omits its content.
  const record = progress.abandonedPayments?.find((it) => ["id", "sender", "asset", "amount", "reference"].every((name) => it[name] === payment[name]));
  if (!record) {
    const prunedRow = prunedPayments.getRow(payment.id);
    const isPruned = progress.hasFrozen && prunedRow?.amount === payment.amount;
    if (isPruned) prunedPayments.putRow({ ...prunedRow, sequence: payment.sequence });
    return Boolean(isPruned);
  }
  progress.abandonedPayments = progress.abandonedPayments.filter((it) => it !== record);
  payments.putRow({ ...record, sequence: payment.sequence, timestampMs: payment.timestampMs });
  const invoice = invoices.getRow(record.acceptedFor ?? record.reference);
  if (invoice?.sequence === record.sequence) invoices.putRow({ ...invoice, sequence: payment.sequence });
  return true;
}

/**
 * Ends a rewind once the position has reached a recent audit. The continuing chain lacks the payments beyond it.
 * @param {TillStore} store
 */
export function finishRewind(store) {
  const { progress, payments } = store;
  if (!progress.isRewound) return;
  abandonPayments(store, payments.listRows().filter(({ sequence }) => sequence >= progress.position.fromSequence));
  delete progress.isRewound;
}
