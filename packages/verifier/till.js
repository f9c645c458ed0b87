// Runs the sales of one lane. till.d.ts documents it, and docs/checkout.md has the rules.
import { formatAmount, parseAmount, toBaseUnits } from "./amounts.js";
import { ChainClock } from "./clock.js";
import { VerifierError } from "./index.js";
import { convertBaseUnits, migrateState } from "./migrations.js";
import { countOutgoingReceipts, createRefundState, deleteAbandonedRefunds, examinePage, findUnexaminedRange, isRefundable, matchRefunds, sumRefunds } from "./refunds.js";
import { ReceiptSearch, isGatewayError, sleep, subtractRange, tryGateways } from "./search.js";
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

const isUnresolved = (payment) => payment.parkedReason !== null && !payment.acceptedFor && payment.refunds.length === 0;

/** Returns the public form of the stored `payment`. */
const copyPayment = (payment) => ({ ...structuredClone(payment), ...(payment.refunds.length > 0 && { refund: sumRefunds(payment) }) });

export class Till {
  #client;
  #lane;
  #assets;
  #genesisAssets;
  #saveState;
  #state;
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

  constructor(client, { genesis, address, lane, state, saveState }) {
    [this.#client, this.#lane, this.#saveState] = [client, { address: address.toLowerCase(), lane }, saveState];
    this.#assets = this.#genesisAssets = JSON.parse(genesis).assets;
    const identity = `${client.getStatus().chain_id}/${this.#lane.address}/${lane}`;
    const position = { fromSequence: 1, gaps: [] };
    this.#state = state ? migrateState(state) : { identity, position, invoices: [], payments: [], listedSinceMs: 0, ...createRefundState() };
    if (this.#state.identity !== identity) throw new RangeError(`state is of ${state.identity}, expected ${identity}`);
  }

  /** Applies `change` to a copy of the state, which takes effect once it is saved. Changes run one at a time. */
  #changeState(change) {
    const result = this.#lastChange.then(async () => {
      const state = structuredClone(this.#state);
      const value = change(state);
      if (this.#client.getStatus().is_frozen) {
        recordFreeze(state);
        this.#assets = this.#genesisAssets;
      }
      await this.#saveState(state, this.#client.getState());
      this.#state = state;
      return value;
    });
    this.#lastChange = result.catch(() => {});
    return result;
  }

  async *followLane(gatewayUrls) {
    const isOverdue = ({ status, expiresMs, firstSequence }) =>
      status === "open" && (expiresMs ?? Infinity) < this.#clock.estimateTimeMs() && isCompleteFrom(this.#state, firstSequence);
    const isAuditDue = () => this.#waitingAcceptanceCount > 0 || this.#state.invoices.some(isOverdue);
    const search = new ReceiptSearch(this.#client, gatewayUrls, { address: this.#lane.address });
    const task = { search, errors: [], isRunning: false, isStopped: false };
    [this.#gatewayUrls, this.#activeTask] = [gatewayUrls, task];
    this.#firstCountDeadline = performance.now() + FIRST_COUNT_TIMEOUT_MS;
    let updateCount = 0;
    try {
      await this.#lastChange;
      for await (const update of watchPayments(this.#client, gatewayUrls, { ...this.#lane, ...this.#state.position, isAuditDue })) {
        const { payments, position, provenCount, audit, error } = update;
        [this.#provenCount, updateCount] = [provenCount ?? 0, updateCount + 1];
        // Each update before the first count is the failure of a gateway.
        if (provenCount !== undefined || updateCount === gatewayUrls.length) this.#firstCountDeadline = 0;
        const records = await this.#changeState((state) => {
          if (this.#client.getStatus().is_frozen) throw new VerifierError({ message: FROZEN_MESSAGE, recovery: "import_checkpoint" });
          if (this.#activeTask !== task) throw new Error("a later call of followLane has replaced this one");
          state.position = position;
          const newRecords = payments.map((receipt) => applyPayment(state, receipt));
          if (audit) applyAudit(state, audit);
          matchRefunds(state);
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
      if (this.#state.payments.some(({ asset }) => asset.startsWith("#"))) {
        await this.#fetchAssets();
        if (!task.isStopped) await this.#changeState((state) => convertBaseUnits(state, this.#assets));
      }
      while (!task.isStopped) {
        // The newest ranges come first, because a new payment waits only for them.
        const page = await task.search.findPage(this.#state.unexaminedRanges.toReversed(), (error) => task.errors.push(error));
        if (!page || task.isStopped) break;
        await this.#changeState((state) => examinePage(state, page));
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
    await this.#changeState((state) => {
      this.#checkUnfrozen();
      if (!state.invoices.some((invoice) => invoice.reference === terms.reference)) {
        const firstSequence = Math.max(state.position.fromSequence, isGenerated ? this.#provenCount + 1 : 1);
        state.invoices.push({ ...terms, expiresMs, status: "open", firstSequence });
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
    invoice.parkedPayments = this.#state.payments.filter((it) => it.reference === reference && isUnresolved(it)).map(copyPayment);
    if (invoice.status !== "open") return invoice;
    if (!this.#clock.isCurrent() || !isCompleteFrom(this.#state, firstSequence)) return { ...invoice, status: "unknown" };
    return { ...invoice, unpaidUntilMs: this.#clock.blockTimeMs };
  }

  async waitForOutcome(reference, { signal } = {}) {
    while (findInvoice(this.#state, reference).status === "open") {
      signal?.throwIfAborted();
      await sleep(POLL_INTERVAL_MS);
    }
    return this.getInvoice(reference);
  }

  async cancelInvoice(reference) {
    await this.#changeState((state) => {
      if (["open", "paid"].includes(findInvoice(state, reference).status)) findOpenInvoice(state, reference).status = "cancelled";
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
  #findMissingProof(state, payments, untilMs, minHeight) {
    if (this.#clock.blockTimeMs <= untilMs || this.#auditedHeight < minHeight) {
      return "followLane has no proof of a block after this call: its gateways fail or lag, or the local clock is ahead";
    }
    const range = payments.map((payment) => findUnexaminedRange(state, payment)).find(Boolean);
    return range && `no gateway has proven the account's outgoing receipts ${range[0]} to ${range[1]}`;
  }

  async acceptPayments(reference, sequences = [], { timeoutMs = ACCEPTANCE_TIMEOUT_MS } = {}) {
    const startTimeMs = performance.now();
    // An estimate below the local clock can come from gateways that all lag.
    const untilMs = Math.max(this.#clock.estimateTimeMs(), Date.now() + CLOCK_MARGIN_MS);
    let minHeight = 0;
    const findRefusal = (state) => {
      this.#checkUnfrozen();
      return this.#findMissingProof(state, selectPayments(state, reference, sequences), untilMs, minHeight);
    };
    this.#waitingAcceptanceCount += 1;
    try {
      await this.#lastChange;
      // It throws for a refusal that no proof can lift.
      findRefusal(this.#state);
      // A local clock that is behind hides the lag of the followed gateway.
      minHeight = (await this.#fetchNewestHeight(startTimeMs + Math.min(timeoutMs, NEWEST_BLOCK_TIMEOUT_MS))) + SETTLEMENT_BLOCK_COUNT;
      while (findRefusal(this.#state) && performance.now() < startTimeMs + timeoutMs) await sleep(POLL_INTERVAL_MS);
    } finally {
      this.#waitingAcceptanceCount -= 1;
    }
    await this.#changeState((state) => {
      const refusal = findRefusal(state);
      if (refusal) throw new InvoiceError(`the payments may be refunded: ${refusal}`);
      const [invoice, payments] = [findOpenInvoice(state, reference), selectPayments(state, reference, sequences)];
      for (const payment of payments) payment.acceptedFor = invoice.reference;
      Object.assign(invoice, { status: "paid", sequence: payments.at(-1).sequence });
    });
    return this.getInvoice(reference);
  }

  skipOutgoingReceipts(firstSequence, lastSequence) {
    if (![firstSequence, lastSequence].every(Number.isSafeInteger) || firstSequence > lastSequence) {
      throw new RangeError(`${firstSequence} to ${lastSequence} is not a range of sequence numbers`);
    }
    return this.#changeState((state) => {
      state.unexaminedRanges = subtractRange(state.unexaminedRanges, firstSequence, lastSequence + 1 - firstSequence);
    });
  }

  listPayments({ untilMs = Infinity, sinceMs = untilMs < Infinity ? 0 : undefined } = {}) {
    const { listedSinceMs, payments } = this.#state;
    if (sinceMs < listedSinceMs) throw new RangeError(`sinceMs ${sinceMs} is below ${listedSinceMs}, before which payments are pruned`);
    return payments.filter(({ timestampMs }) => timestampMs >= (sinceMs ?? 0) && timestampMs < untilMs).map(copyPayment);
  }

  listGaps() {
    return structuredClone(this.#state.position.gaps);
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
      const isSettled = (payment) => payment.parkedReason === null || payment.acceptedFor || !isRefundable(payment);
      const isPruned = (payment) => payment.timestampMs < beforeMs && isSettled(payment);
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

/** Returns the parked payments `sequences`, or else those with `reference`, if they can settle that invoice. */
function selectPayments(state, reference, sequences) {
  const invoice = findOpenInvoice(state, reference);
  const isSelected = (it) => (sequences.length > 0 ? sequences.includes(it.sequence) : it.reference === invoice.reference);
  const payments = state.payments.filter((it) => isSelected(it) && isUnresolved(it) && it.asset === invoice.asset);
  const unusable = sequences.find((sequence) => !payments.some((payment) => payment.sequence === sequence));
  if (unusable !== undefined) throw new InvoiceError(`payment ${unusable} is not parked in ${invoice.asset}, or is resolved`);
  if (payments.some((it) => it.precedesFreeze)) throw new InvoiceError("a payment was parked before a freeze, and can be of an abandoned fork");
  if (payments.reduce((sum, { amount }) => sum + toBaseUnits(amount), 0n) < toBaseUnits(invoice.amount)) {
    throw new InvoiceError(`the parked payments are below the price of ${invoice.amount}`);
  }
  return payments;
}

/** The chain that continues after a freeze can have other payments below the position, and other outgoing receipts. */
function recordFreeze(state) {
  for (const payment of state.payments) {
    if (payment.parkedReason !== null && !payment.acceptedFor) payment.precedesFreeze = true;
    for (const refund of payment.refunds) refund.precedesFreeze = true;
  }
  for (const invoice of state.invoices.filter(({ status }) => status === "open")) invoice.firstSequence = 0;
  Object.assign(state, createRefundState());
}

/** An invoice that was open at a freeze has the `sequence` 0. */
const isCompleteFrom = ({ position }, sequence) => sequence > 0 && position.gaps.every(([, last]) => last < sequence);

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
  const payment = { sequence: transfer.incoming_sequence, id, sender, asset, amount, reference, timestampMs, refunds: [] };
  const invoice = state.invoices.find((candidate) => candidate.reference === reference);
  payment.parkedReason = findParkedReason(invoice, payment);
  if (payment.parkedReason === null) Object.assign(invoice, { status: "paid", sequence: payment.sequence });
  state.payments.push(payment);
  return payment;
}

function applyAudit(state, audit) {
  for (const invoice of state.invoices) {
    const hasExpired = invoice.status === "open" && (invoice.expiresMs ?? Infinity) < audit.timestampMs;
    if (hasExpired && isCompleteFrom(state, invoice.firstSequence)) invoice.status = "expired";
  }
  countOutgoingReceipts(state, audit);
  deleteAbandonedRefunds(state);
}
