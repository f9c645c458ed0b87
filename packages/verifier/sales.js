// Applies the rules of invoices to a till's store. It is internal to the package.
import { toBaseUnits } from "./amounts.js";
import { finishRewind, reuseRecord, rewindLane } from "./forks.js";
import { applyRule } from "./index.js";
import { countOutgoingReceipts, createRefundSearch, deleteAbandonedRefunds, matchRefunds } from "./refunds.js";
import { isUnresolved } from "./store.js";

/** The reason for parking a payment that release 0.5.0 has attributed to lost records. */
const POSSIBLY_RELEASED_REASON = "possibly_released";

export class InvoiceError extends Error {
  name = "InvoiceError";
}

/** @type {(first: { sequence: number }, second: { sequence: number }) => number} */
export const compareSequences = (first, second) => first.sequence - second.sequence;

/**
 * @param {import("./store.js").TillStore} store
 * @param {string} reference
 */
export function findInvoice({ invoices }, reference) {
  const invoice = invoices.getRow(reference.normalize("NFC"));
  if (!invoice) throw new InvoiceError(`no invoice has the reference "${reference}"`);
  return invoice;
}

/**
 * @param {import("./store.js").TillStore} store
 * @param {string} reference
 */
export function findOpenInvoice(store, reference) {
  const invoice = findInvoice(store, reference);
  if (invoice.status === "open") return invoice;
  throw new InvoiceError(`invoice "${reference}" is already ${invoice.status}; a new sale needs a new reference`);
}

/**
 * Returns the parked payments `sequences`, or else those with `reference`, if they can settle that invoice.
 * @param {import("./store.js").TillStore} store
 * @param {string} reference
 * @param {number[]} sequences
 */
export function selectPayments(store, reference, sequences) {
  const invoice = findOpenInvoice(store, reference);
  if (!sequences.every((sequence) => Number.isSafeInteger(sequence) && sequence > 0)) throw new InvoiceError(`sequences ${sequences} are not positive integers`);
  const namedPayments = [...new Set(sequences)].flatMap((sequence) => store.payments.getRow(sequence) ?? []);
  const candidates = sequences.length > 0 ? namedPayments.filter(isUnresolved) : store.payments.findRows("unresolvedReference", invoice.reference);
  const describePayment = (payment) => ({ sequence: payment.sequence, value: getAssetAmount(payment), namesInvoice: payment.reference === invoice.reference });
  const result = applyRule("select_payments", getAssetAmount(invoice), candidates.sort(compareSequences).map(describePayment), sequences);
  if (result.Err?.unacceptable !== undefined) throw new InvoiceError(`payment ${result.Err.unacceptable} is not parked in ${invoice.asset}, or is resolved`);
  if (result.Err) throw new InvoiceError(`the parked payments are below the price of ${invoice.amount}`);
  const payments = result.Ok.map((sequence) => store.payments.getRow(sequence));
  if (payments.some((it) => it.precedesFreeze)) throw new InvoiceError("a payment was parked before a freeze, and can be of an abandoned fork");
  if (payments.some((it) => it.precedesRestore)) throw new InvoiceError("a payment was parked before a restore, and the lost records can have accepted it");
  return payments;
}

/**
 * The chain that continues after a freeze can have other payments below the position, and other outgoing receipts.
 * @param {import("./store.js").TillStore} store
 * @param {number} sinceMs The earliest time of a block that can be of an abandoned fork.
 */
export function recordFreeze(store, sinceMs) {
  rewindLane(store, sinceMs);
  const markRow = (row) => ({ ...row, precedesFreeze: true });
  for (const payment of store.payments.listRows()) {
    const isParked = payment.parkedReason !== null && !payment.acceptedFor;
    if (!isParked && payment.refunds.length === 0) continue;
    store.payments.putRow({ ...(isParked ? markRow(payment) : payment), refunds: payment.refunds.map(markRow) });
  }
  for (const invoice of store.invoices.listRows()) if (invoice.status === "open") store.invoices.putRow({ ...invoice, firstSequence: 0 });
  for (const refund of store.unmatchedRefunds.listRows()) store.unmatchedRefunds.deleteRow(refund);
  Object.assign(store.progress, createRefundSearch());
}

const getAssetAmount = ({ asset, amount }) => ({ asset, baseUnits: String(toBaseUnits(amount)) });
const getLifetime = ({ firstSequence, expiresMs }) => ({ firstSequence, expiresMs });

/**
 * Returns the open invoices that an audit of a block with the time `untilMs` ends.
 * @param {import("./store.js").TillStore} store
 * @param {number} untilMs
 */
export function findExpiredInvoices({ invoices, progress }, untilMs) {
  return invoices.findRows("expiring").filter((invoice) => invoice.expiresMs <= untilMs && applyRule("has_expired", getLifetime(invoice), progress.position, untilMs));
}

/**
 * Returns the new record, or `null` if the till has processed that payment before a freeze.
 * @param {import("./store.js").TillStore} store
 * @param {import("./index.js").Receipt} receipt
 * @param {Set<string>} ownNonces The nonces of the sales that this `Till` has opened.
 */
export function applyPayment(store, { id, sender, purpose, timestamp_ms: timestampMs, transfer }, ownNonces) {
  const hasInvoiceReference = transfer.reference?.kind === "invoice";
  const text = hasInvoiceReference ? transfer.reference.text : null;
  const [reference, nonce] = typeof text === "string" ? applyRule("split_reference", text) : [text, null];
  const { asset, value: amount } = transfer.amount;
  const payment = { sequence: transfer.incoming_sequence, id, sender, asset, amount, reference, ...(nonce && { nonce }), timestampMs, refunds: [] };
  if (reuseRecord(store, payment)) return null;
  const invoice = store.invoices.getRow(reference);
  const incoming = { value: getAssetAmount(payment), timestampMs, hasInvoiceReference, isCapture: purpose === "capture" };
  const phase = invoice?.status === "paid" ? { paid: invoice.sequence } : invoice?.status;
  const sale = invoice && {
    invoice: { price: getAssetAmount(invoice), phase, lifetime: getLifetime(invoice) },
    nonce: invoice.nonce,
    isOfCurrentRun: ownNonces.has(invoice.nonce),
  };
  const [parkedReason, isReleased] = applyRule("decide_payment", incoming, nonce, sale);
  const { restoreEndSequence = 0, restoreEndTimeMs = 0 } = store.progress;
  payment.parkedReason = payment.sequence < restoreEndSequence || timestampMs < restoreEndTimeMs ? POSSIBLY_RELEASED_REASON : parkedReason;
  if (payment.parkedReason === null && !isReleased) payment.isRecorded = true;
  if (incoming.isCapture) payment.isCapture = true;
  // A valid capture has at most the name of an invoice.
  if (payment.parkedReason === null && invoice && !incoming.isCapture) store.invoices.putRow({ ...invoice, status: "paid", sequence: payment.sequence });
  store.payments.putRow(payment);
  matchRefunds(store, id);
  return store.payments.getRow(payment.sequence);
}

/**
 * @param {import("./store.js").TillStore} store
 * @param {{ timestampMs: number, outgoingSequence: number, isStale: boolean }} audit
 */
export function applyAudit(store, audit) {
  if (!audit.isStale) finishRewind(store);
  for (const invoice of findExpiredInvoices(store, audit.timestampMs)) store.invoices.putRow({ ...invoice, status: "expired" });
  countOutgoingReceipts(store, audit);
  deleteAbandonedRefunds(store);
}
