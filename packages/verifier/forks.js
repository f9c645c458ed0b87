// Reads a till's lane again after a freeze, because the continuing chain can have other payments with the same sequence numbers.
// It is internal to the package.

/**
 * @typedef {import("./till.js").Payment} Payment
 * @typedef {import("./store.js").TillStore} TillStore
 */

/**
 * Moves the position back to the first payment from `sinceMs` on, after which none is pruned.
 * @param {TillStore} store
 * @param {number} sinceMs
 */
export function rewindLane({ progress, payments }, sinceMs) {
  const recentPayments = payments.listRows().filter(({ timestampMs }) => timestampMs >= Math.max(sinceMs, progress.listedSinceMs));
  const fromSequence = recentPayments.reduce((lowest, { sequence }) => Math.min(lowest, sequence), progress.position.fromSequence);
  progress.position = { fromSequence, gaps: progress.position.gaps.filter(([first]) => first < fromSequence) };
  progress.isRewound = true;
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
  const { progress, payments, invoices } = store;
  const laterRecords = progress.isRewound ? payments.findRows("id", payment.id).filter(({ sequence }) => sequence > payment.sequence) : [];
  abandonPayments(store, [payments.getRow(payment.sequence), ...laterRecords].filter(Boolean));
  // The ID of a payment with an idempotency key omits its content.
  const record = progress.abandonedPayments?.find((it) => ["id", "sender", "asset", "amount", "reference"].every((name) => it[name] === payment[name]));
  if (!record) return false;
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
