// Runs the sales of one lane. till.d.ts documents it, and docs/receive/checkout.md has the rules.
import { formatAmount, parseAmount, toBaseUnits } from "./amounts.js";
import { ChainClock, readCorrectedTime } from "./clock.js";
import { deletePayments, hasAbandonedPayment } from "./forks.js";
import { waitForHold } from "./hold.js";
import { VerifierError, applyRule, loadModule } from "./index.js";
import { convertBaseUnits } from "./migrations.js";
import { examinePage, findUnexaminedRange, isRefundable, pruneRefundSearch, removeExaminedRange, sumProvenRefunds, sumRefunds } from "./refunds.js";
import { InvoiceError, applyAudit, applyPayment, compareSequences, findExpiredInvoices, findInvoice, findOpenInvoice, recordFreeze, selectPayments } from "./sales.js";
import { ReceiptSearch, isGatewayError, mergeShortRanges, sleep, tryGateways } from "./search.js";
import { TillStore, isUnsettled } from "./store.js";
import { watchPayments } from "./watch.js";

const MAX_REFERENCE_SIZE = 64;
const NONCE_RANDOM_SIZE = 8;
/** Time for which an acceptance waits for the proof that its payments are not refunded. */
const ACCEPTANCE_TIMEOUT_MS = 15_000;
/** Time for which an acceptance waits for each gateway's newest block. */
const NEWEST_BLOCK_TIMEOUT_MS = 3_000;
/** Time after the start of `followLane` for which a new invoice waits for a count of the lane's payments. */
const FIRST_COUNT_TIMEOUT_MS = 5_000;
/** Two blocks after a final one can have commit certificates, and an audit omits its own block. */
const SETTLEMENT_BLOCK_COUNT = 3;
const DEFAULT_HOLD_REQUEST_LIFETIME_S = 120;
const POLL_INTERVAL_MS = 25;
const FROZEN_MESSAGE = "two conflicting proofs have frozen the client";
const UPGRADE_MESSAGE = 'a till needs the option handlesRecordedSales: since 0.6.0, a capture and the sale of an earlier Till are "recorded", not released';

export { InvoiceError };

/** Returns the public form of the stored `payment`. Only a released payment has the `parkedReason` null. */
function copyPayment(payment) {
  const { isRecorded, ...fields } = structuredClone(payment);
  if (isRecorded) fields.parkedReason ??= "recorded";
  return payment.refunds.length > 0 ? { ...fields, refund: sumRefunds(payment) } : fields;
}

/** @param {import("./search.js").Range} range */
const describeUnexaminedRange = ([first, last]) => `no gateway has proven the account's outgoing receipts ${first} to ${last}`;

/**
 * Returns the validity of a new invoice in milliseconds, unless its terms are invalid.
 * @param {string} reference
 * @param {number | undefined} expiresInS
 * @param {boolean} hasNonce
 */
function checkTerms(reference, expiresInS, hasNonce) {
  const [maxNameSize, defaultValidityMs, maxValidityMs] = applyRule("get_sale_limits");
  const size = new TextEncoder().encode(reference).length;
  const maxSize = hasNonce ? maxNameSize : MAX_REFERENCE_SIZE;
  if (size === 0 || size > maxSize || /[\p{Cc}\p{Cs}\uFFFD]/u.test(reference)) {
    throw new InvoiceError(`reference must have 1 to ${maxSize} bytes, and no control character`);
  }
  if (applyRule("split_reference", reference)[1]) throw new InvoiceError(`reference "${reference}" already ends with a nonce`);
  if (expiresInS === undefined) return hasNonce ? defaultValidityMs : maxValidityMs;
  if (!Number.isSafeInteger(expiresInS) || expiresInS <= 0 || expiresInS * 1000 > maxValidityMs) {
    throw new InvoiceError(`expiresInS ${expiresInS} is not a positive integer up to ${maxValidityMs / 1000}`);
  }
  return expiresInS * 1000;
}

export class Till {
  #client;
  #lane;
  #assets;
  #genesisAssets;
  #store;
  #lastChange;
  /** It exists before the first change. */
  #clock;
  /** The gateways of `followLane` while it runs. */
  #gatewayUrls = null;
  /** The search of the latest `followLane`. Only that call may apply payments. */
  #activeTask;
  #waitingAcceptanceCount = 0;
  #auditedHeight = 0;
  #provenCount = 0;
  /** The monotonic time until which `#provenCount` is awaited. */
  #firstCountDeadline = 0;
  #handlesRecordedSales;
  /** The nonces of the sales that this object has opened. It releases no others, and no copy of its records has this set. */
  #ownNonces = new Set();

  constructor(client, options) {
    const { genesis, address, lane, handlesRecordedSales } = options;
    this.#handlesRecordedSales = handlesRecordedSales === true;
    [this.#client, this.#lane] = [client, { address: address.toLowerCase(), lane }];
    this.#assets = this.#genesisAssets = JSON.parse(genesis).assets;
    this.#store = new TillStore(`${client.getStatus().chain_id}/${this.#lane.address}/${lane}`, options);
    this.#lastChange = loadModule().then(() => (this.#clock = new ChainClock(client.getStatus().slot_duration_ms)));
  }

  /** A program of an earlier release would neither deliver nor report a recorded sale. */
  #checkUpgrade() {
    if (!this.#handlesRecordedSales) throw new TypeError(UPGRADE_MESSAGE);
  }

  /** Runs `change` in a transaction of the store. Changes run one at a time. */
  async #changeState(change) {
    this.#checkUpgrade();
    const applyChange = () => {
      const value = change(this.#store);
      if (this.#client.getStatus().is_frozen) {
        recordFreeze(this.#store, this.#computeRewindTimeMs());
        this.#assets = this.#genesisAssets;
      }
      return value;
    };
    const result = this.#lastChange.then(() => this.#store.runTransaction(applyChange, this.#client.getState()));
    this.#lastChange = result.catch(() => {});
    return result;
  }

  /** Returns the time to which a freeze would rewind the lane, which is one trusting period before the finalized block. */
  #computeRewindTimeMs() {
    const { finalized_timestamp_ms: timeMs, expiry_ms: expiryMs } = this.#client.getStatus();
    return timeMs - (expiryMs - timeMs);
  }

  async *followLane(gatewayUrls) {
    this.#checkUpgrade();
    const isAuditDue = () => this.#waitingAcceptanceCount > 0 || findExpiredInvoices(this.#store, this.#clock.estimateTimeMs()).length > 0;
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
          const newRecords = payments.flatMap((receipt) => applyPayment(store, receipt, this.#ownNonces) ?? []);
          if (audit) applyAudit(store, audit);
          pruneRefundSearch(store);
          return newRecords;
        });
        if (audit) this.#clock.recordGatewayClocks(this.#client, gatewayUrls);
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
        const page = await task.search.findPage(mergeShortRanges(this.#store.progress.unexaminedRanges.toReversed()), (error) => task.errors.push(error));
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

  async openInvoice({ asset, amount, reference, expiresInS, hasNonce = true }) {
    const isGenerated = reference === undefined;
    if (isGenerated) reference = `INV-${crypto.randomUUID()}`;
    while (isGenerated && performance.now() < this.#firstCountDeadline) await sleep(POLL_INTERVAL_MS);
    if (!this.#findAsset(asset) && this.#gatewayUrls) await this.#fetchAssets().catch(() => {});
    const terms = { reference: reference.normalize("NFC"), ...this.#parseAmount(asset, amount) };
    await this.#changeState((store) => {
      this.#checkUnfrozen();
      const validityMs = checkTerms(terms.reference, expiresInS, hasNonce);
      if (!store.invoices.getRow(terms.reference)) {
        const expiresMs = applyRule("compute_expiry", this.#clock.estimateTimeMs(), validityMs);
        // No earlier payment can have a random reference, so those that a proof counts do not keep it from expiring.
        const firstSequence = Math.max(store.progress.position.fromSequence, hasNonce || isGenerated ? this.#provenCount + 1 : 1);
        const nonce = hasNonce && applyRule("encode_nonce", [...crypto.getRandomValues(new Uint8Array(NONCE_RANDOM_SIZE))]);
        if (nonce) this.#ownNonces.add(nonce);
        store.invoices.putRow({ ...terms, ...(nonce && { nonce }), expiresMs, status: "open", firstSequence });
      }
      const invoice = findOpenInvoice(store, reference);
      if (invoice.asset !== terms.asset || invoice.amount !== terms.amount) throw new InvoiceError(`invoice "${reference}" is already open with other terms`);
    });
    return this.getInvoice(reference);
  }

  /** Returns the public status of the stored `invoice`, which is paid. */
  #getPaidStatus({ nonce, sequence }) {
    const payment = this.#store.payments.getRow(sequence) ?? this.#store.prunedPayments.getRow(sequence);
    if (payment?.isDelivered) return "delivered";
    // The records can be a backup from between the payment and the handover of its goods.
    return this.#ownNonces.has(nonce) && !payment?.isRecorded ? "paid" : "recorded";
  }

  getInvoice(text) {
    const { firstSequence, nonce, ...invoice } = findInvoice(this.#store, text);
    const { reference, asset, amount, expiresMs } = invoice;
    delete invoice.isGenerated;
    invoice.paymentReference = nonce ? `${reference}~${nonce}` : reference;
    const fields = { chain: this.#client.getStatus().chain_id, lane: this.#lane.lane, asset, amount, reference: invoice.paymentReference };
    const entries = Object.entries(expiresMs === null ? fields : { ...fields, expires_ms: expiresMs });
    invoice.request = `tilbury:${this.#lane.address}?${entries.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
    invoice.parkedPayments = this.#store.payments.findRows("unresolvedReference", reference).sort(compareSequences).map(copyPayment);
    if (invoice.status === "paid" && hasAbandonedPayment(this.#store, reference)) {
      delete invoice.sequence;
      invoice.status = "unknown";
    }
    if (invoice.status === "paid") invoice.status = this.#getPaidStatus({ nonce, sequence: invoice.sequence });
    if (invoice.status !== "open") return invoice;
    const [lifetime, { position }] = [{ firstSequence, expiresMs }, this.#store.progress];
    const unpaidUntilMs = this.#clock && applyRule("find_unpaid_time", lifetime, position, this.#clock.auditRecord, Date.now());
    return unpaidUntilMs ? { ...invoice, unpaidUntilMs } : { ...invoice, status: "unknown" };
  }

  async waitForOutcome(reference, { signal } = {}) {
    this.#checkUpgrade();
    while (findInvoice(this.#store, reference).status === "open") {
      signal?.throwIfAborted();
      await sleep(POLL_INTERVAL_MS);
    }
    return this.getInvoice(reference);
  }

  async requestHold({ asset, amount, reference = `HOLD-${crypto.randomUUID()}`, expiresInS = DEFAULT_HOLD_REQUEST_LIFETIME_S, holdForS }) {
    await this.#lastChange;
    if (!this.#findAsset(asset) && this.#gatewayUrls) await this.#fetchAssets().catch(() => {});
    this.#checkUnfrozen();
    const transfer = { recipient: this.#lane.address, lane: this.#lane.lane, ...this.#parseAmount(asset, amount), reference: reference.normalize("NFC") };
    return this.#client.createHoldRequest({ ...transfer, timeMs: this.#clock.estimateTimeMs(), expiresInS, holdForS });
  }

  async waitForHold(request, options) {
    if (!this.#gatewayUrls) throw new InvoiceError("waitForHold needs a running followLane");
    await this.#lastChange;
    // The client's state is stored, also if a conflict has frozen it.
    return waitForHold(this.#client, this.#gatewayUrls, request, this.#clock, options).finally(() => this.#changeState(() => {}));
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

  /** Returns why a refund of one of `payments` in a block up to `bound.untilMs`, or below `bound.minHeight`, could be unknown. */
  #findMissingProof(store, payments, bound) {
    if (this.#clock.auditRecord.blockTimeMs < bound.untilMs || this.#auditedHeight < bound.minHeight) {
      return "followLane has no proof of a block after this call: its gateways fail or lag, or the local clock is ahead, or the clocks of all gateways are";
    }
    // Later audits count only receipts that follow the call, and a busy account always has some.
    bound.endSequence ??= store.progress.nextOutgoingSequence;
    const range = payments.map((payment) => findUnexaminedRange(store, payment)).find((it) => it?.[0] < bound.endSequence);
    return range && describeUnexaminedRange(range);
  }

  async acceptPayments(reference, sequences = [], { timeoutMs = ACCEPTANCE_TIMEOUT_MS } = {}) {
    const startTimeMs = performance.now();
    await this.#lastChange;
    // A `Date` header can be cached for a second.
    const gatewayTimeMs = readCorrectedTime(this.#client, this.#gatewayUrls ?? []).unixMs + 1_000;
    const bound = { untilMs: Math.max(this.#clock.computeLaterBlockTimeMs(), gatewayTimeMs), minHeight: Infinity };
    const findRefusal = (store) => {
      this.#checkUnfrozen();
      return this.#findMissingProof(store, selectPayments(store, reference, sequences), bound);
    };
    this.#waitingAcceptanceCount += 1;
    try {
      // It throws for a refusal that no proof can lift.
      findRefusal(this.#store);
      // A local clock that is behind hides the lag of the followed gateway.
      bound.minHeight = (await this.#fetchNewestHeight(startTimeMs + Math.min(timeoutMs, NEWEST_BLOCK_TIMEOUT_MS))) + SETTLEMENT_BLOCK_COUNT;
      while (findRefusal(this.#store) && performance.now() < startTimeMs + timeoutMs) await sleep(POLL_INTERVAL_MS);
    } finally {
      this.#waitingAcceptanceCount -= 1;
    }
    await this.#changeState((store) => {
      const refusal = findRefusal(store);
      if (refusal) throw new InvoiceError(`the payments may be refunded: ${refusal}`);
      const [invoice, payments] = [findOpenInvoice(store, reference), selectPayments(store, reference, sequences)];
      for (const payment of payments) store.payments.putRow({ ...payment, acceptedFor: invoice.reference });
      // Another copy of the records can have accepted a payment that was not made for this object's sales.
      const isReleased = [invoice, ...payments].every(({ nonce }) => this.#ownNonces.has(nonce));
      if (!isReleased) store.payments.putRow({ ...store.payments.getRow(payments.at(-1).sequence), isRecorded: true });
      store.invoices.putRow({ ...invoice, status: "paid", sequence: payments.at(-1).sequence });
    });
    return this.getInvoice(reference);
  }

  listUnsettledPayments() {
    return this.#store.payments.findRows("unsettled").sort(compareSequences).map(copyPayment);
  }

  markDelivered(sequence) {
    return this.#changeState(({ payments }) => {
      const payment = payments.getRow(sequence);
      if (payment?.isDelivered) return;
      if (!payment || !isUnsettled(payment)) throw new InvoiceError(`payment ${sequence} is not a recorded sale, or is refunded`);
      payments.putRow({ ...payment, isDelivered: true });
    });
  }

  skipOutgoingReceipts(firstSequence, lastSequence) {
    if (![firstSequence, lastSequence].every(Number.isSafeInteger) || firstSequence > lastSequence) {
      throw new RangeError(`${firstSequence} to ${lastSequence} is not a range of sequence numbers`);
    }
    return this.#changeState((store) => removeExaminedRange(store, [Math.max(firstSequence, 0), Math.max(lastSequence, 0)], null));
  }

  listPayments({ untilMs = Infinity, sinceMs = untilMs < Infinity ? 0 : undefined } = {}) {
    const [{ listedSinceMs }, payments] = [this.#store.progress, this.#store.payments.listRows()];
    if (sinceMs < listedSinceMs) throw new RangeError(`sinceMs ${sinceMs} is below ${listedSinceMs}, before which payments are pruned`);
    return payments.filter(({ timestampMs }) => timestampMs >= (sinceMs ?? 0) && timestampMs < untilMs).sort(compareSequences).map(copyPayment);
  }

  listAbandonedPayments() {
    const payments = (this.#store.progress.abandonedPayments ?? []).map(copyPayment);
    for (const payment of payments) delete payment.isPruned;
    return payments;
  }

  listGaps() {
    return structuredClone(this.#store.progress.position.gaps);
  }

  computeTotals(period) {
    const [totals, refundableTimesMs] = [{}, new Map()];
    for (const payment of this.listPayments(period)) {
      const { asset, amount, parkedReason, acceptedFor, isDelivered, timestampMs } = payment;
      const total = (totals[asset] ??= { released: "0", parked: "0", refunded: "0" });
      const amounts = { [[null, "recorded"].includes(parkedReason) || acceptedFor || isDelivered ? "released" : "parked"]: toBaseUnits(amount), refunded: sumProvenRefunds(payment) };
      for (const name of Object.keys(total)) {
        total[name] = formatAmount(toBaseUnits(total[name]) + (amounts[name] ?? 0n), amount.split(".")[1]?.length ?? 0);
      }
      if (isRefundable(payment)) refundableTimesMs.set(asset, Math.min(refundableTimesMs.get(asset) ?? Infinity, timestampMs));
    }
    for (const [asset, timestampMs] of refundableTimesMs) {
      const range = findUnexaminedRange(this.#store, { timestampMs });
      if (range) totals[asset].refundError = describeUnexaminedRange(range);
    }
    return totals;
  }

  prunePayments(beforeMs) {
    return this.#changeState((store) => {
      const isSettled = (payment) => payment.parkedReason === null || payment.acceptedFor || payment.isDelivered || !isRefundable(payment);
      const isPruned = (payment) => payment.timestampMs < beforeMs && isSettled(payment) && !isUnsettled(payment);
      const pruned = store.payments.listRows().filter(isPruned);
      deletePayments(store, pruned, this.#computeRewindTimeMs());
      return pruned.length;
    });
  }
}
