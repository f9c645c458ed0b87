// Runs the sales of one lane. till.d.ts documents it, and docs/checkout.md has the rules.
import { formatAmount, parseAmount, toBaseUnits } from "./amounts.js";
import { ChainClock } from "./clock.js";
import { VerifierError } from "./index.js";
import { convertBaseUnits } from "./migrations.js";
import { countOutgoingReceipts, createRefundSearch, deleteAbandonedRefunds, examinePage, findUnexaminedRange, isRefundable, matchRefunds, pruneRefundSearch, sumRefunds } from "./refunds.js";
import { ReceiptSearch, isGatewayError, sleep, subtractRange, tryGateways } from "./search.js";
import { TillStore, isUnresolved } from "./store.js";
import { watchPayments } from "./watch.js";

const MAX_REFERENCE_SIZE = 64;
/** Time for which an acceptance waits for the proof that its payments are not refunded. */
const ACCEPTANCE_TIMEOUT_MS = 15_000;
/** Time for which an acceptance waits for each gateway's newest block. */
const NEWEST_BLOCK_TIMEOUT_MS = 3_000;
/** Time after the start of `followLane` for which a new invoice waits for a count of the lane's payments. */
const FIRST_COUNT_TIMEOUT_MS = 5_000;
/** Two blocks after a final one can have commit certificates, and an audit omits its own block. */
const SETTLEMENT_BLOCK_COUNT = 3;
/** Time by which a correct local clock can be behind the chain's. */
const CLOCK_MARGIN_MS = 1_000;
const POLL_INTERVAL_MS = 25;
const FROZEN_MESSAGE = "two conflicting proofs have frozen the client";

export class InvoiceError extends Error {
  name = "InvoiceError";
}

const compareSequences = (first, second) => first.sequence - second.sequence;

/** Returns the public form of the stored `payment`. */
const copyPayment = (payment) => ({ ...structuredClone(payment), ...(payment.refunds.length > 0 && { refund: sumRefunds(payment) }) });

export class Till {
  #client;
  #lane;
  #assets;
  #genesisAssets;
  #store;
  #lastChange = Promise.resolve();
  #clock = new ChainClock();
  /** The gateways of `followLane` while it runs. */
  #gatewayUrls = null;
  /** The search of the latest `followLane`. Only that call may apply payments. */
  #activeTask;
  #waitingAcceptanceCount = 0;
  #auditedHeight = 0;
  #provenCount = 0;
  /** The monotonic time until which `#provenCount` is awaited. */
  #firstCountDeadline = 0;

  constructor(client, options) {
    const { genesis, address, lane } = options;
    [this.#client, this.#lane] = [client, { address: address.toLowerCase(), lane }];
    this.#assets = this.#genesisAssets = JSON.parse(genesis).assets;
    this.#store = new TillStore(`${client.getStatus().chain_id}/${this.#lane.address}/${lane}`, options);
  }

  /** Runs `change` in a transaction of the store. Changes run one at a time. */
  #changeState(change) {
    const applyChange = () => {
      const value = change(this.#store);
      if (this.#client.getStatus().is_frozen) {
        recordFreeze(this.#store);
        this.#assets = this.#genesisAssets;
      }
      return value;
    };
    const result = this.#lastChange.then(() => this.#store.runTransaction(applyChange, this.#client.getState()));
    this.#lastChange = result.catch(() => {});
    return result;
  }

  async *followLane(gatewayUrls) {
    const isOverdue = ({ expiresMs, firstSequence }) => expiresMs < this.#clock.estimateTimeMs() && isCompleteFrom(this.#store, firstSequence);
    const isAuditDue = () => this.#waitingAcceptanceCount > 0 || this.#store.invoices.findRows("expiring").some(isOverdue);
    const search = new ReceiptSearch(this.#client, gatewayUrls, { address: this.#lane.address });
    const task = { search, errors: [], isRunning: false, isStopped: false };
    [this.#gatewayUrls, this.#activeTask] = [gatewayUrls, task];
    this.#firstCountDeadline = performance.now() + FIRST_COUNT_TIMEOUT_MS;
    let updateCount = 0;
    try {
      await this.#lastChange;
      for await (const update of watchPayments(this.#client, gatewayUrls, { ...this.#lane, ...this.#store.progress.position, isAuditDue })) {
        const { payments, position, provenCount, audit, error } = update;
        [this.#provenCount, updateCount] = [provenCount ?? 0, updateCount + 1];
        // Each update before the first count is the failure of a gateway.
        if (provenCount !== undefined || updateCount === gatewayUrls.length) this.#firstCountDeadline = 0;
        const records = await this.#changeState((store) => {
          if (this.#client.getStatus().is_frozen) throw new VerifierError({ message: FROZEN_MESSAGE, recovery: "import_checkpoint" });
          if (this.#activeTask !== task) throw new Error("a later call of followLane has replaced this one");
          store.progress.position = position;
          const newRecords = payments.map((receipt) => applyPayment(store, receipt));
          if (audit) applyAudit(store, audit);
          pruneRefundSearch(store);
          return newRecords;
        });
        this.#clock.recordUpdate(update, gatewayUrls.length);
        this.#auditedHeight = Math.max(this.#auditedHeight, audit?.height ?? 0);
        if (audit && !task.isRunning) this.#searchRefunds(task);
        yield { payments: records.map(copyPayment), error };
        for (const searchError of task.errors.splice(0)) {
          if (!isGatewayError(searchError)) throw searchError;
          yield { payments: [], error: searchError };
        }
      }
    } finally {
      task.isStopped = true;
      if (this.#activeTask === task) [this.#gatewayUrls, this.#firstCountDeadline, this.#provenCount] = [null, 0, 0];
      // A frozen state holds the evidence.
      await this.#changeState(() => {});
    }
  }

  /** Examines the outgoing receipts that gateways serve. It runs in the background, so that a slow gateway delays no payment. */
  async #searchRefunds(task) {
    task.isRunning = true;
    try {
      if (this.#store.payments.findRows("inBaseUnits").length > 0) {
        await this.#fetchAssets();
        if (!task.isStopped) await this.#changeState((store) => convertBaseUnits(store, this.#assets));
      }
      while (!task.isStopped) {
        // The newest ranges come first, because a new payment waits only for them.
        const page = await task.search.findPage(this.#store.progress.unexaminedRanges.toReversed(), (error) => task.errors.push(error));
        if (!page || task.isStopped) break;
        await this.#changeState((store) => examinePage(store, page));
      }
    } catch (error) {
      task.errors.push(error);
    }
    task.isRunning = false;
  }

  async #fetchAssets() {
    const { governance } = await tryGateways(this.#client, this.#gatewayUrls, (url) => this.#client.fetchGovernance(url));
    if (governance.assets.length > this.#assets.length) this.#assets = governance.assets;
  }

  #findAsset(asset) {
    return this.#assets.find(({ code }) => code === asset.toUpperCase());
  }

  #checkUnfrozen() {
    if (this.#client.getStatus().is_frozen) throw new InvoiceError(FROZEN_MESSAGE);
  }

  #parseAmount(asset, amount) {
    const record = this.#findAsset(asset);
    if (!record) throw new InvoiceError(`asset ${asset} is not one of the genesis document, and no gateway has proven it`);
    const baseUnits = parseAmount(amount, record.decimals);
    if (baseUnits <= 0n || baseUnits >= 1n << 64n) {
      throw new InvoiceError(`amount ${amount} is not a positive decimal string with at most ${record.decimals} places`);
    }
    return { asset: record.code, amount: formatAmount(baseUnits, record.decimals) };
  }

  async openInvoice({ asset, amount, reference, expiresInS }) {
    // No earlier payment can have a generated reference, so those that a proof counts do not keep it from expiring.
    const isGenerated = reference === undefined;
    if (isGenerated) reference = `INV-${crypto.randomUUID()}`;
    while (isGenerated && performance.now() < this.#firstCountDeadline) await sleep(POLL_INTERVAL_MS);
    if (!this.#findAsset(asset) && this.#gatewayUrls) await this.#fetchAssets().catch(() => {});
    const terms = { reference: reference.normalize("NFC"), ...this.#parseAmount(asset, amount) };
    const size = new TextEncoder().encode(terms.reference).length;
    if (size === 0 || size > MAX_REFERENCE_SIZE || /[\p{Cc}\p{Cs}\uFFFD]/u.test(reference)) {
      throw new InvoiceError(`reference must have 1 to ${MAX_REFERENCE_SIZE} bytes, and no control character`);
    }
    if (expiresInS !== undefined && !(Number.isSafeInteger(expiresInS) && expiresInS > 0)) {
      throw new InvoiceError(`expiresInS ${expiresInS} is not a positive integer`);
    }
    // A payer's transfer is valid until a whole second.
    const expiresMs = expiresInS ? (Math.ceil(this.#clock.estimateTimeMs() / 1000) + expiresInS) * 1000 : null;
    await this.#changeState((store) => {
      this.#checkUnfrozen();
      if (!store.invoices.getRow(terms.reference)) {
        const firstSequence = Math.max(store.progress.position.fromSequence, isGenerated ? this.#provenCount + 1 : 1);
        store.invoices.putRow({ ...terms, expiresMs, status: "open", firstSequence });
      }
      const invoice = findOpenInvoice(store, reference);
      if (invoice.asset !== terms.asset || invoice.amount !== terms.amount || !invoice.expiresMs !== !expiresMs) {
        throw new InvoiceError(`invoice "${reference}" is already open with other terms`);
      }
    });
    return this.getInvoice(reference);
  }

  getInvoice(text) {
    const { firstSequence, ...invoice } = findInvoice(this.#store, text);
    const { reference, asset, amount, expiresMs } = invoice;
    const fields = { chain: this.#client.getStatus().chain_id, lane: this.#lane.lane, asset, amount, reference };
    const entries = Object.entries(expiresMs === null ? fields : { ...fields, expires_ms: expiresMs });
    invoice.request = `tilbury:${this.#lane.address}?${entries.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
    invoice.parkedPayments = this.#store.payments.findRows("unresolvedReference", reference).sort(compareSequences).map(copyPayment);
    if (invoice.status !== "open") return invoice;
    if (!this.#clock.isCurrent() || !isCompleteFrom(this.#store, firstSequence)) return { ...invoice, status: "unknown" };
    return { ...invoice, unpaidUntilMs: this.#clock.blockTimeMs };
  }

  async waitForOutcome(reference, { signal } = {}) {
    while (findInvoice(this.#store, reference).status === "open") {
      signal?.throwIfAborted();
      await sleep(POLL_INTERVAL_MS);
    }
    return this.getInvoice(reference);
  }

  async cancelInvoice(reference) {
    await this.#changeState((store) => {
      if (["cancelled", "expired"].includes(findInvoice(store, reference).status)) return;
      store.invoices.putRow({ ...findOpenInvoice(store, reference), status: "cancelled" });
    });
    return this.getInvoice(reference);
  }

  /** Returns the height of the newest block that a gateway proves before the monotonic `deadline`. */
  async #fetchNewestHeight(deadline) {
    while (!this.#gatewayUrls && performance.now() < deadline) await sleep(POLL_INTERVAL_MS);
    let [height, isComplete] = [0, false];
    const requests = (this.#gatewayUrls ?? []).map(async (gatewayUrl) => {
      const block = await this.#client.fetchAccount(gatewayUrl, this.#lane.address);
      height = Math.max(height, block.height);
    });
    Promise.allSettled(requests).then(() => (isComplete = true));
    while (!isComplete && performance.now() < deadline) await sleep(POLL_INTERVAL_MS);
    return height;
  }

  /** Returns why a refund of one of `payments` in a block up to `untilMs`, or below `minHeight`, could be unknown. */
  #findMissingProof(store, payments, untilMs, minHeight) {
    if (this.#clock.blockTimeMs <= untilMs || this.#auditedHeight < minHeight) {
      return "followLane has no proof of a block after this call: its gateways fail or lag, or the local clock is ahead";
    }
    const range = payments.map((payment) => findUnexaminedRange(store, payment)).find(Boolean);
    return range && `no gateway has proven the account's outgoing receipts ${range[0]} to ${range[1]}`;
  }

  async acceptPayments(reference, sequences = [], { timeoutMs = ACCEPTANCE_TIMEOUT_MS } = {}) {
    const startTimeMs = performance.now();
    // An estimate below the local clock can come from gateways that all lag.
    const untilMs = Math.max(this.#clock.estimateTimeMs(), Date.now() + CLOCK_MARGIN_MS);
    let minHeight = 0;
    const findRefusal = (store) => {
      this.#checkUnfrozen();
      return this.#findMissingProof(store, selectPayments(store, reference, sequences), untilMs, minHeight);
    };
    this.#waitingAcceptanceCount += 1;
    try {
      await this.#lastChange;
      // It throws for a refusal that no proof can lift.
      findRefusal(this.#store);
      // A local clock that is behind hides the lag of the followed gateway.
      minHeight = (await this.#fetchNewestHeight(startTimeMs + Math.min(timeoutMs, NEWEST_BLOCK_TIMEOUT_MS))) + SETTLEMENT_BLOCK_COUNT;
      while (findRefusal(this.#store) && performance.now() < startTimeMs + timeoutMs) await sleep(POLL_INTERVAL_MS);
    } finally {
      this.#waitingAcceptanceCount -= 1;
    }
    await this.#changeState((store) => {
      const refusal = findRefusal(store);
      if (refusal) throw new InvoiceError(`the payments may be refunded: ${refusal}`);
      const [invoice, payments] = [findOpenInvoice(store, reference), selectPayments(store, reference, sequences)];
      for (const payment of payments) store.payments.putRow({ ...payment, acceptedFor: invoice.reference });
      store.invoices.putRow({ ...invoice, status: "paid", sequence: payments.at(-1).sequence });
    });
    return this.getInvoice(reference);
  }

  skipOutgoingReceipts(firstSequence, lastSequence) {
    if (![firstSequence, lastSequence].every(Number.isSafeInteger) || firstSequence > lastSequence) {
      throw new RangeError(`${firstSequence} to ${lastSequence} is not a range of sequence numbers`);
    }
    return this.#changeState((store) => {
      store.progress.unexaminedRanges = subtractRange(store.progress.unexaminedRanges, firstSequence, lastSequence + 1 - firstSequence);
    });
  }

  listPayments({ untilMs = Infinity, sinceMs = untilMs < Infinity ? 0 : undefined } = {}) {
    const [{ listedSinceMs }, payments] = [this.#store.progress, this.#store.payments.listRows()];
    if (sinceMs < listedSinceMs) throw new RangeError(`sinceMs ${sinceMs} is below ${listedSinceMs}, before which payments are pruned`);
    return payments.filter(({ timestampMs }) => timestampMs >= (sinceMs ?? 0) && timestampMs < untilMs).sort(compareSequences).map(copyPayment);
  }

  listGaps() {
    return structuredClone(this.#store.progress.position.gaps);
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
    return this.#changeState((store) => {
      const isSettled = (payment) => payment.parkedReason === null || payment.acceptedFor || !isRefundable(payment);
      const isPruned = (payment) => payment.timestampMs < beforeMs && isSettled(payment);
      const pruned = store.payments.listRows().filter(isPruned);
      store.progress.listedSinceMs = pruned.reduce((timeMs, it) => Math.max(timeMs, it.timestampMs + 1), store.progress.listedSinceMs);
      for (const payment of pruned) store.payments.deleteRow(payment);
      return pruned.length;
    });
  }
}

function findInvoice({ invoices }, reference) {
  const invoice = invoices.getRow(reference.normalize("NFC"));
  if (!invoice) throw new InvoiceError(`no invoice has the reference "${reference}"`);
  return invoice;
}

function findOpenInvoice(store, reference) {
  const invoice = findInvoice(store, reference);
  if (invoice.status === "open") return invoice;
  throw new InvoiceError(`invoice "${reference}" is already ${invoice.status}; a new sale needs a new reference`);
}

/** Returns the parked payments `sequences`, or else those with `reference`, if they can settle that invoice. */
function selectPayments(store, reference, sequences) {
  const invoice = findOpenInvoice(store, reference);
  const namedPayments = [...new Set(sequences)].flatMap((sequence) => store.payments.getRow(sequence) ?? []);
  const candidates = sequences.length > 0 ? namedPayments.filter(isUnresolved) : store.payments.findRows("unresolvedReference", invoice.reference);
  const payments = candidates.filter(({ asset }) => asset === invoice.asset).sort(compareSequences);
  const unusable = sequences.find((sequence) => !payments.some((payment) => payment.sequence === sequence));
  if (unusable !== undefined) throw new InvoiceError(`payment ${unusable} is not parked in ${invoice.asset}, or is resolved`);
  if (payments.some((it) => it.precedesFreeze)) throw new InvoiceError("a payment was parked before a freeze, and can be of an abandoned fork");
  if (payments.reduce((sum, { amount }) => sum + toBaseUnits(amount), 0n) < toBaseUnits(invoice.amount)) {
    throw new InvoiceError(`the parked payments are below the price of ${invoice.amount}`);
  }
  return payments;
}

/** The chain that continues after a freeze can have other payments below the position, and other outgoing receipts. */
function recordFreeze(store) {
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

/** An invoice that was open at a freeze has the `sequence` 0. */
const isCompleteFrom = ({ progress }, sequence) => sequence > 0 && progress.position.gaps.every(([, last]) => last < sequence);

function findParkedReason(invoice, { reference, asset, amount, timestampMs }) {
  if (!invoice) return reference === null ? "no_invoice_reference" : "unknown_invoice";
  if (invoice.status === "paid") return "invoice_already_paid";
  if (invoice.status !== "open") return `invoice_${invoice.status}`;
  if (timestampMs > (invoice.expiresMs ?? Infinity)) return "invoice_expired";
  if (invoice.asset !== asset) return "wrong_asset";
  return invoice.amount === amount ? null : "wrong_amount";
}

function applyPayment(store, { id, sender, timestamp_ms: timestampMs, transfer }) {
  const reference = transfer.reference?.kind === "invoice" ? transfer.reference.text : null;
  const { asset, value: amount } = transfer.amount;
  const payment = { sequence: transfer.incoming_sequence, id, sender, asset, amount, reference, timestampMs, refunds: [] };
  const invoice = store.invoices.getRow(reference);
  payment.parkedReason = findParkedReason(invoice, payment);
  if (payment.parkedReason === null) store.invoices.putRow({ ...invoice, status: "paid", sequence: payment.sequence });
  store.payments.putRow(payment);
  matchRefunds(store, id);
  return store.payments.getRow(payment.sequence);
}

function applyAudit(store, audit) {
  for (const invoice of store.invoices.findRows("expiring")) {
    if (invoice.expiresMs < audit.timestampMs && isCompleteFrom(store, invoice.firstSequence)) store.invoices.putRow({ ...invoice, status: "expired" });
  }
  countOutgoingReceipts(store, audit);
  deleteAbandonedRefunds(store);
}
