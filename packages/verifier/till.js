// Runs the sales of one lane. till.d.ts documents it, and docs/checkout.md has the rules.
import { formatAmount, parseAmount, toBaseUnits } from "./amounts.js";
import { ChainClock, readCorrectedTime, readLocalTime } from "./clock.js";
import { deletePayments, hasAbandonedPayment } from "./forks.js";
import { waitForHold } from "./hold.js";
import { VerifierError, applyRule, loadModule } from "./index.js";
import { convertBaseUnits } from "./migrations.js";
import { examinePage, findUnexaminedRange, isRefundable, pruneRefundSearch, removeExaminedRange, sumProvenRefunds, sumRefunds } from "./refunds.js";
import { CHECK_RETRY_DELAY_MS, PositionPublisher, advancePosition, createPublishedPosition } from "./rollback.js";
import { InvoiceError, applyAudit, applyPayment, compareSequences, findExpiredInvoices, findInvoice, findOpenInvoice, recordFreeze, selectPayments } from "./sales.js";
import { ReceiptSearch, isGatewayError, mergeShortRanges, sleep, tryGateways } from "./search.js";
import { TillStore } from "./store.js";
import { watchPayments } from "./watch.js";

const MAX_REFERENCE_SIZE = 64;
/** Time for which an acceptance waits for the proof that its payments are not refunded. */
const ACCEPTANCE_TIMEOUT_MS = 15_000;
/** Time for which an acceptance waits for each gateway's newest block. */
const NEWEST_BLOCK_TIMEOUT_MS = 3_000;
/** Time after the start of `followLane` for which a new invoice waits for a count of the lane's payments, or for the check of the lane. */
const FIRST_COUNT_TIMEOUT_MS = 5_000;
/** Two blocks after a final one can have commit certificates, and an audit omits its own block. */
const SETTLEMENT_BLOCK_COUNT = 3;
/** Number of slots from the time of a block to its finality. */
const FINALITY_SLOT_COUNT = 2;
const DEFAULT_HOLD_REQUEST_LIFETIME_S = 120;
const POLL_INTERVAL_MS = 25;
const FROZEN_MESSAGE = "two conflicting proofs have frozen the client";
const SHARED_LANE_MESSAGE = "another till has used this lane: omit reference, use another lane, or stop that till and pass replacesOtherTill";

export { InvoiceError };

/** Returns the public form of the stored `payment`. */
const copyPayment = (payment) => ({ ...structuredClone(payment), ...(payment.refunds.length > 0 && { refund: sumRefunds(payment) }) });

/** @param {import("./search.js").Range} range */
const describeUnexaminedRange = ([first, last]) => `no gateway has proven the account's outgoing receipts ${first} to ${last}`;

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
  #publisher;
  #replacesOtherTill;
  #minCreationTimeMs = 0;
  #constructionTime = readLocalTime();

  constructor(client, options) {
    const { genesis, address, lane, replacesOtherTill } = options;
    this.#replacesOtherTill = replacesOtherTill === true;
    [this.#client, this.#lane] = [client, { address: address.toLowerCase(), lane }];
    this.#assets = this.#genesisAssets = JSON.parse(genesis).assets;
    this.#store = new TillStore(`${client.getStatus().chain_id}/${this.#lane.address}/${lane}`, options);
    this.#publisher = new PositionPublisher(client, this.#lane, this.#store, (change) => this.#changeState(change), () => this.#estimateCreationTimeMs());
    this.#lastChange = loadModule().then(() => (this.#clock = new ChainClock(client.getStatus().slot_duration_ms)));
  }

  /** Runs `change` in a transaction of the store. Changes run one at a time. */
  #changeState(change) {
    const applyChange = () => {
      if (!this.#store.progress.published) createPublishedPosition(this.#store);
      if (this.#store.isNew) this.#store.progress.creationTimeMs = this.#estimateCreationTimeMs();
      if (this.#replacesOtherTill) for (const name of ["hasUncheckedLane", "sharesLane"]) delete this.#store.progress[name];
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

  /** Returns the time of the first block that was not final at the construction. Audits and final blocks correct the local clock. */
  #estimateCreationTimeMs() {
    const { finalized_timestamp_ms: finalizedTimeMs, slot_duration_ms: slotDurationMs } = this.#client.getStatus();
    const elapsedMs = readLocalTime().monotonicMs - this.#constructionTime.monotonicMs;
    const timeMs = Math.min(this.#constructionTime.unixMs, this.#clock.estimateTimeMs() - elapsedMs);
    // The monotonic clock can stop in a suspension, after which a block bounds that time no longer.
    if (Date.now() - this.#constructionTime.unixMs < elapsedMs + slotDurationMs) this.#minCreationTimeMs = finalizedTimeMs - elapsedMs;
    return Math.max(timeMs - FINALITY_SLOT_COUNT * slotDurationMs, this.#minCreationTimeMs);
  }

  /**
   * Learns from the gateways whether the records are restored, and tells them that the till processes `payments`. It yields their
   * errors until one has answered, and returns the published counter.
   * @param {(string | URL)[]} gatewayUrls
   * @param {import("./index.js").Receipt[]} payments
   */
  async *#publishPayments(gatewayUrls, payments) {
    while (!(await this.#publisher.checkPosition(gatewayUrls))) {
      yield { payments: [], error: this.#publisher.lastError };
      await sleep(CHECK_RETRY_DELAY_MS);
    }
    return this.#publisher.publishPayments(gatewayUrls, payments.at(-1).transfer.incoming_sequence + 1);
  }

  /**
   * Runs `change`, which closes an invoice, and publishes a position, so that a restore of the open invoice is detected.
   * @param {(store: TillStore) => void} change
   */
  async #closeInvoice(change) {
    await this.#changeState((store) => {
      change(store);
      if (this.#publisher.isChecked) advancePosition(store);
      else store.progress.hasUnpublishedChange = true;
    });
    this.#publishSavedPosition();
  }

  /** It does not wait, because the change is saved, and `followLane` repeats a publication that fails. */
  #publishSavedPosition() {
    this.#publisher.publishPosition(this.#gatewayUrls ?? []).catch((error) => this.#activeTask.errors.push(error));
  }

  async *followLane(gatewayUrls) {
    const isAuditDue = () => this.#waitingAcceptanceCount > 0 || findExpiredInvoices(this.#store, this.#clock.estimateTimeMs()).length > 0;
    const search = new ReceiptSearch(this.#client, gatewayUrls, { address: this.#lane.address });
    const task = { search, errors: [], isRunning: false, isStopped: false };
    [this.#gatewayUrls, this.#activeTask] = [gatewayUrls, task];
    this.#firstCountDeadline = performance.now() + FIRST_COUNT_TIMEOUT_MS;
    const startPublication = () => void this.#publisher.publishChanges(gatewayUrls).catch((error) => task.errors.push(error));
    let updateCount = 0;
    try {
      await this.#lastChange;
      startPublication();
      for await (const update of watchPayments(this.#client, gatewayUrls, { ...this.#lane, ...this.#store.progress.position, isAuditDue })) {
        const { payments, position, provenCount, audit, error } = update;
        [this.#provenCount, updateCount] = [provenCount ?? 0, updateCount + 1];
        // Each update before the first count is the failure of a gateway.
        if (provenCount !== undefined || updateCount === gatewayUrls.length) this.#firstCountDeadline = 0;
        const counter = payments.length > 0 ? yield* this.#publishPayments(gatewayUrls, payments) : null;
        if (payments.length === 0 && !error) startPublication();
        const records = await this.#changeState((store) => {
          if (this.#client.getStatus().is_frozen) throw new VerifierError({ message: FROZEN_MESSAGE, recovery: "import_checkpoint" });
          if (this.#activeTask !== task) throw new Error("a later call of followLane has replaced this one");
          store.progress.position = position;
          const newRecords = payments.flatMap((receipt) => applyPayment(store, receipt) ?? []);
          // Records from between the announcement and this change would otherwise have the latest position.
          if (store.progress.published.counter === counter) advancePosition(store);
          if (audit) applyAudit(store, audit);
          pruneRefundSearch(store);
          return newRecords;
        });
        if (payments.length > 0) this.#publishSavedPosition();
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

  /** Waits until a new till's gateways have answered whether its lane has another till, or have failed. */
  async #waitForLaneCheck() {
    const { published, hasUncheckedLane } = this.#store.progress;
    if (this.#replacesOtherTill || !this.#gatewayUrls || !(published ? hasUncheckedLane : this.#store.isNew)) return;
    let deadline = performance.now() + FIRST_COUNT_TIMEOUT_MS;
    // `followLane` reports the errors.
    Promise.allSettled([this.#publisher.checkPosition(this.#gatewayUrls)]).then(() => (deadline = 0));
    while (performance.now() < deadline) await sleep(POLL_INTERVAL_MS);
  }

  async openInvoice({ asset, amount, reference, expiresInS }) {
    // No earlier payment can have a generated reference, so those that a proof counts do not keep it from expiring.
    const isGenerated = reference === undefined;
    if (isGenerated) reference = `INV-${crypto.randomUUID()}`;
    else await this.#waitForLaneCheck();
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
    await this.#changeState((store) => {
      this.#checkUnfrozen();
      const expiresMs = expiresInS ? applyRule("compute_expiry", this.#clock.estimateTimeMs(), expiresInS * 1000) : null;
      if (!store.invoices.getRow(terms.reference)) {
        if (store.progress.sharesLane && !isGenerated) throw new InvoiceError(SHARED_LANE_MESSAGE);
        const firstSequence = Math.max(store.progress.position.fromSequence, isGenerated ? this.#provenCount + 1 : 1);
        store.invoices.putRow({ ...terms, expiresMs, status: "open", firstSequence, isGenerated });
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
    delete invoice.isGenerated;
    const fields = { chain: this.#client.getStatus().chain_id, lane: this.#lane.lane, asset, amount, reference };
    const entries = Object.entries(expiresMs === null ? fields : { ...fields, expires_ms: expiresMs });
    invoice.request = `tilbury:${this.#lane.address}?${entries.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
    invoice.parkedPayments = this.#store.payments.findRows("unresolvedReference", reference).sort(compareSequences).map(copyPayment);
    if (invoice.status === "paid" && hasAbandonedPayment(this.#store, reference)) {
      delete invoice.sequence;
      invoice.status = "unknown";
    }
    if (invoice.status !== "open") return invoice;
    const [lifetime, { position }] = [{ firstSequence, expiresMs }, this.#store.progress];
    const unpaidUntilMs = this.#clock && applyRule("find_unpaid_time", lifetime, position, this.#clock.auditRecord, Date.now());
    return unpaidUntilMs ? { ...invoice, unpaidUntilMs } : { ...invoice, status: "unknown" };
  }

  async waitForOutcome(reference, { signal } = {}) {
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
    await this.#closeInvoice((store) => {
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
    const isChecked = await this.#publisher.checkPosition(this.#gatewayUrls ?? []);
    await this.#closeInvoice((store) => {
      const refusal = findRefusal(store);
      if (refusal) throw new InvoiceError(`the payments may be refunded: ${refusal}`);
      if (!isChecked) throw new InvoiceError(`no gateway has answered whether the records are restored: ${this.#publisher.lastError?.message}`);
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
      const { asset, amount, parkedReason, acceptedFor, timestampMs } = payment;
      const total = (totals[asset] ??= { released: "0", parked: "0", refunded: "0" });
      const amounts = { [parkedReason === null || acceptedFor ? "released" : "parked"]: toBaseUnits(amount), refunded: sumProvenRefunds(payment) };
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
      const isSettled = (payment) => payment.parkedReason === null || payment.acceptedFor || !isRefundable(payment);
      const isPruned = (payment) => payment.timestampMs < beforeMs && isSettled(payment);
      const pruned = store.payments.listRows().filter(isPruned);
      deletePayments(store, pruned, this.#computeRewindTimeMs());
      return pruned.length;
    });
  }
}
