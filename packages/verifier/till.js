// Runs the sales of one lane. till.d.ts documents it, and docs/checkout.md has the rules.
import { watchPayments } from "./watch.js";

const MAX_REFERENCE_SIZE = 64;
/** Age of the latest audit above which an open invoice is unknown. */
const MAX_AUDIT_AGE_MS = 9_500;
/** The usual age of the latest final block. */
const FINALITY_DELAY_MS = 1_500;
const POLL_INTERVAL_MS = 25;

export class InvoiceError extends Error {
  name = "InvoiceError";
}

/** Amounts of one asset have equally many decimal places, so their digits are base units. */
const toBaseUnits = (value) => BigInt(value.replace(".", ""));

function formatAmount(baseUnits, decimals) {
  const digits = String(baseUnits).padStart(decimals + 1, "0");
  return decimals > 0 ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits;
}

const isUnresolved = (payment) => payment.parkedReason !== null && !payment.acceptedFor && !payment.refund;

export class Till {
  #client;
  #lane;
  #assets;
  #saveState;
  #state;
  #lastChange = Promise.resolve();
  /** The time of the latest audited block, and when it arrived on the monotonic clock if it showed progress. */
  #audit = { blockTimeMs: 0, arrivalTimeMs: -Infinity };

  constructor(client, { genesis, address, lane, state, saveState }) {
    [this.#client, this.#lane, this.#saveState] = [client, { address: address.toLowerCase(), lane }, saveState];
    this.#assets = JSON.parse(genesis).assets;
    const identity = `${client.getStatus().chain_id}/${this.#lane.address}/${lane}`;
    const position = { fromSequence: 1, gaps: [] };
    this.#state = state ?? { identity, position, invoices: [], payments: [], nextOutgoingSequence: 1, listedSinceMs: 0 };
    if (this.#state.identity !== identity) throw new RangeError(`state is of ${state.identity}, expected ${identity}`);
  }

  /** Applies `change` to a copy of the state, which takes effect once it is saved. Changes run one at a time. */
  #changeState(change) {
    const result = this.#lastChange.then(async () => {
      const state = structuredClone(this.#state);
      const value = change(state);
      await this.#saveState(state, this.#client.getState());
      this.#state = state;
      return value;
    });
    this.#lastChange = result.catch(() => {});
    return result;
  }

  #estimateChainTimeMs() {
    const { blockTimeMs, arrivalTimeMs } = this.#audit;
    return Number.isFinite(arrivalTimeMs) ? blockTimeMs + FINALITY_DELAY_MS + performance.now() - arrivalTimeMs : Date.now();
  }

  async *followLane(gatewayUrls) {
    const isOverdue = ({ status, expiresMs }) => status === "open" && (expiresMs ?? Infinity) < this.#estimateChainTimeMs();
    const options = { ...this.#lane, ...this.#state.position, isAuditDue: () => this.#state.invoices.some(isOverdue) };
    try {
      for await (const { payments, position, audit, error } of watchPayments(this.#client, gatewayUrls, options)) {
        const refunds = audit && position.gaps.length === 0 ? await this.#fetchRefunds(audit) : null;
        const records = await this.#changeState((state) => {
          state.position = position;
          if (audit) applyAudit(state, audit.timestampMs, refunds);
          return payments.map((receipt) => applyPayment(state, receipt));
        });
        if (audit) this.#recordAudit(audit);
        yield { payments: structuredClone(records), error };
      }
    } finally {
      // A frozen state holds the evidence.
      await this.#changeState(() => {});
    }
  }

  /** A block that is old by the local clock counts as progress only if it is newer than the previous one. */
  #recordAudit({ timestampMs, isStale }) {
    const { blockTimeMs, arrivalTimeMs } = this.#audit;
    const hasAdvanced = timestampMs > blockTimeMs && (!isStale || blockTimeMs > 0);
    this.#audit = { blockTimeMs: Math.max(blockTimeMs, timestampMs), arrivalTimeMs: hasAdvanced ? performance.now() : arrivalTimeMs };
  }

  /** Returns the next outgoing receipts that can refund a parked payment, and the sequence number after them. */
  async #fetchRefunds({ gatewayUrl, outgoingSequence }) {
    const { payments, nextOutgoingSequence: fromSequence } = this.#state;
    const hasParked = payments.some((payment) => payment.parkedReason !== null && !payment.refund);
    const endSequence = Math.max(fromSequence, outgoingSequence + 1);
    if (!hasParked || fromSequence === endSequence) return { receipts: [], nextSequence: endSequence };
    try {
      const page = await this.#client.fetchOutgoingReceipts(gatewayUrl, { address: this.#lane.address, fromSequence });
      const receipts = page.slice(0, endSequence - fromSequence);
      return { receipts, nextSequence: fromSequence + receipts.length };
    } catch (error) {
      if (error.recovery === "import_checkpoint" || error.name !== "VerifierError") throw error;
      return { receipts: [], nextSequence: fromSequence + (error.code === "pruned" ? 1 : 0) };
    }
  }

  #parseAmount(asset, amount) {
    const record = this.#assets.find(({ code }) => code === asset.toUpperCase());
    if (!record) throw new InvoiceError(`asset ${asset} is not one of the genesis document`);
    const [, whole, fraction = ""] = (typeof amount === "string" && /^(\d+)(?:\.(\d+))?$/.exec(amount)) || [];
    const baseUnits = whole && fraction.length <= record.decimals ? BigInt(whole + fraction.padEnd(record.decimals, "0")) : 0n;
    if (baseUnits <= 0n || baseUnits >= 1n << 64n) {
      throw new InvoiceError(`amount ${amount} is not a positive decimal string with at most ${record.decimals} places`);
    }
    return { asset: record.code, amount: formatAmount(baseUnits, record.decimals) };
  }

  async openInvoice({ asset, amount, reference = `INV-${crypto.randomUUID()}`, expiresInS }) {
    const terms = { reference: reference.normalize("NFC"), ...this.#parseAmount(asset, amount) };
    const size = new TextEncoder().encode(terms.reference).length;
    if (size === 0 || size > MAX_REFERENCE_SIZE || /[\p{Cc}\p{Cs}\uFFFD]/u.test(reference)) {
      throw new InvoiceError(`reference must have 1 to ${MAX_REFERENCE_SIZE} bytes, and no control character`);
    }
    if (expiresInS !== undefined && !(Number.isSafeInteger(expiresInS) && expiresInS > 0)) {
      throw new InvoiceError(`expiresInS ${expiresInS} is not a positive integer`);
    }
    // A payer's transfer is valid until a whole second.
    const expiresMs = expiresInS ? (Math.ceil(this.#estimateChainTimeMs() / 1000) + expiresInS) * 1000 : null;
    await this.#changeState((state) => {
      if (!state.invoices.some((invoice) => invoice.reference === terms.reference)) {
        state.invoices.push({ ...terms, expiresMs, status: "open", firstSequence: state.position.fromSequence });
      }
      const invoice = findOpenInvoice(state, reference);
      if (invoice.asset !== terms.asset || invoice.amount !== terms.amount || !invoice.expiresMs !== !expiresMs) {
        throw new InvoiceError(`invoice "${reference}" is already open with other terms`);
      }
    });
    return this.getInvoice(reference);
  }

  getInvoice(text) {
    const { firstSequence, ...invoice } = findInvoice(this.#state, text);
    const { reference, asset, amount, expiresMs } = invoice;
    const fields = { chain: this.#client.getStatus().chain_id, lane: this.#lane.lane, asset, amount, reference };
    const entries = Object.entries(expiresMs === null ? fields : { ...fields, expires_ms: expiresMs });
    invoice.request = `tilbury:${this.#lane.address}?${entries.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
    invoice.parkedPayments = structuredClone(this.#state.payments.filter((it) => it.reference === reference && isUnresolved(it)));
    if (invoice.status !== "open") return invoice;
    const isCurrent = performance.now() - this.#audit.arrivalTimeMs <= MAX_AUDIT_AGE_MS;
    if (!isCurrent || !isCompleteFrom(this.#state, firstSequence)) return { ...invoice, status: "unknown" };
    return { ...invoice, unpaidUntilMs: this.#audit.blockTimeMs };
  }

  async waitForOutcome(reference, { signal } = {}) {
    while (findInvoice(this.#state, reference).status === "open") {
      signal?.throwIfAborted();
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
    return this.getInvoice(reference);
  }

  async cancelInvoice(reference) {
    await this.#changeState((state) => {
      if (["open", "paid"].includes(findInvoice(state, reference).status)) findOpenInvoice(state, reference).status = "cancelled";
    });
    return this.getInvoice(reference);
  }

  async acceptPayments(reference, sequences = []) {
    await this.#changeState((state) => {
      const invoice = findOpenInvoice(state, reference);
      const isSelected = (it) => (sequences.length > 0 ? sequences.includes(it.sequence) : it.reference === invoice.reference);
      const payments = state.payments.filter((it) => isSelected(it) && isUnresolved(it) && it.asset === invoice.asset);
      const unusable = sequences.find((sequence) => !payments.some((payment) => payment.sequence === sequence));
      if (unusable !== undefined) throw new InvoiceError(`payment ${unusable} is not parked in ${invoice.asset}, or is resolved`);
      if (payments.reduce((sum, { amount }) => sum + toBaseUnits(amount), 0n) < toBaseUnits(invoice.amount)) {
        throw new InvoiceError(`the parked payments are below the price of ${invoice.amount}`);
      }
      for (const payment of payments) payment.acceptedFor = invoice.reference;
      Object.assign(invoice, { status: "paid", sequence: payments.at(-1).sequence });
    });
    return this.getInvoice(reference);
  }

  listPayments({ sinceMs = this.#state.listedSinceMs, untilMs = Infinity } = {}) {
    const { listedSinceMs, payments } = this.#state;
    if (sinceMs < listedSinceMs) throw new RangeError(`sinceMs ${sinceMs} is below ${listedSinceMs}, before which payments are pruned`);
    return structuredClone(payments.filter(({ timestampMs }) => timestampMs >= sinceMs && timestampMs < untilMs));
  }

  computeTotals(period) {
    const totals = {};
    for (const { asset, amount, parkedReason, acceptedFor, refund } of this.listPayments(period)) {
      const total = (totals[asset] ??= { released: "0", parked: "0", refunded: "0" });
      const amounts = { [parkedReason === null || acceptedFor ? "released" : "parked"]: amount, refunded: refund?.amount };
      for (const name of Object.keys(total)) {
        total[name] = formatAmount(toBaseUnits(total[name]) + toBaseUnits(amounts[name] ?? "0"), amount.split(".")[1]?.length ?? 0);
      }
    }
    return totals;
  }

  prunePayments(beforeMs) {
    return this.#changeState((state) => {
      const isPruned = (payment) => payment.timestampMs < beforeMs && !isUnresolved(payment);
      const pruned = state.payments.filter(isPruned);
      state.listedSinceMs = pruned.reduce((timeMs, it) => Math.max(timeMs, it.timestampMs + 1), state.listedSinceMs);
      state.payments = state.payments.filter((payment) => !isPruned(payment));
      return pruned.length;
    });
  }
}

function findInvoice({ invoices }, reference) {
  const invoice = invoices.find((candidate) => candidate.reference === reference.normalize("NFC"));
  if (!invoice) throw new InvoiceError(`no invoice has the reference "${reference}"`);
  return invoice;
}

function findOpenInvoice(state, reference) {
  const invoice = findInvoice(state, reference);
  if (invoice.status === "open") return invoice;
  throw new InvoiceError(`invoice "${reference}" is already ${invoice.status}; a new sale needs a new reference`);
}

const isCompleteFrom = ({ position }, sequence) => position.gaps.every(([, last]) => last < sequence);

function findParkedReason(invoice, { reference, asset, amount, timestampMs }) {
  if (!invoice) return reference === null ? "no_invoice_reference" : "unknown_invoice";
  if (invoice.status === "paid") return "invoice_already_paid";
  if (invoice.status !== "open") return `invoice_${invoice.status}`;
  if (timestampMs > (invoice.expiresMs ?? Infinity)) return "invoice_expired";
  if (invoice.asset !== asset) return "wrong_asset";
  return invoice.amount === amount ? null : "wrong_amount";
}

function applyPayment(state, { id, sender, timestamp_ms: timestampMs, transfer }) {
  const reference = transfer.reference?.kind === "invoice" ? transfer.reference.text : null;
  const { asset, value: amount } = transfer.amount;
  const payment = { sequence: transfer.incoming_sequence, id, sender, asset, amount, reference, timestampMs };
  const invoice = state.invoices.find((candidate) => candidate.reference === reference);
  payment.parkedReason = findParkedReason(invoice, payment);
  if (payment.parkedReason === null) Object.assign(invoice, { status: "paid", sequence: payment.sequence });
  state.payments.push(payment);
  return payment;
}

function applyAudit(state, blockTimeMs, refunds) {
  for (const invoice of state.invoices) {
    const hasExpired = invoice.status === "open" && (invoice.expiresMs ?? Infinity) < blockTimeMs;
    if (hasExpired && isCompleteFrom(state, invoice.firstSequence)) invoice.status = "expired";
  }
  for (const { id, result, transfer } of refunds?.receipts ?? []) {
    const payment = transfer?.reference?.kind === "refund" && state.payments.find((it) => it.id === transfer.reference.hex);
    if (result === "success" && payment?.parkedReason && payment.sender === transfer.recipient && payment.asset === transfer.amount.asset) {
      payment.refund ??= { id, amount: transfer.amount.value };
    }
  }
  state.nextOutgoingSequence = refunds?.nextSequence ?? state.nextOutgoingSequence;
}
