// The state of a till, and its transactions. It is internal to the package.
import { migrateState, removeObsoleteFields } from "./migrations.js";
import { createRefundSearch, isRefundable } from "./refunds.js";
import { Table } from "./table.js";

/**
 * @typedef {object} Progress The part of the state that does not grow with the number of sales.
 * @property {string} identity The format, the chain, the account and the lane.
 * @property {import("./watch.js").Position} position
 * @property {number} listedSinceMs The time after the last pruned payment.
 * @property {number} nextOutgoingSequence The first outgoing receipt that no audit has counted.
 * @property {[number, number, number][]} unexaminedRanges The first and last of counted receipts that no gateway has
 *   proven yet, and the latest time that their blocks can have.
 * @property {number} [restoreEndSequence] Release 0.5.0 has found that lost records have processed the payments below it.
 * @property {number} [restoreEndTimeMs] The same for the payments of earlier blocks.
 * @property {number} [minRewindTimeMs] Each later payment is in `payments` or `prunedPayments`. Without it, that is `listedSinceMs`.
 * @property {true} [hasFrozen] The client was frozen once, so a transfer can arrive a second time.
 * @property {true} [isRewound] A freeze has moved `position` below stored payments.
 * @property {(import("./till.js").Payment & { isPruned?: true })[]} [abandonedPayments] Those that the chain has lacked since a freeze.
 */

const PROGRESS_KEY = "progress";
/** Earlier releases refuse an identity with this prefix. They would release the open invoices of restored records. */
const FORMAT_PREFIX = "format-2/";
const TABLE_NAMES = ["invoices", "payments", "unmatchedRefunds", "prunedPayments"];

export class TillStore {
  /** @type {Progress} A transaction replaces its fields, and never changes their content. */
  progress;
  invoices = new Table("reference", { expiring: ({ status, expiresMs }) => status === "open" && expiresMs !== null });
  /** @type {Table<import("./till.js").Payment>} */
  payments = new Table("sequence", {
    id: ({ id }) => id,
    unresolvedReference: (payment) => isUnresolved(payment) && payment.reference,
    refundable: isRefundable,
    unsettled: isUnsettled,
    refundedBeforeFreeze: ({ refunds }) => refunds.some((refund) => refund.precedesFreeze),
    inBaseUnits: ({ asset }) => asset.startsWith("#"),
  });
  /** Refunds whose payment can be in a gap. */
  unmatchedRefunds = new Table("id", { paymentId: ({ paymentId }) => paymentId });
  /** @type {Table<import("./till.js").Payment>} The pruned payments that a rewind can meet again. */
  prunedPayments = new Table("sequence", { id: ({ id }) => id });
  #saveState;
  #saveRecords;
  /**
   * The records that the next save must also write: the rows of the option `state`, and those of a rejected save, which can have committed.
   * @type {import("./till.js").StoredRecord[]}
   */
  #unsavedRecords = [];

  /**
   * @param {string} identity
   * @param {import("./till.js").TillOptions} options
   */
  constructor(identity, { state, saveState, records, saveRecords }) {
    if (saveRecords ? saveState || !records : records) throw new TypeError("records and saveRecords must be passed together, and without saveState");
    [this.#saveState, this.#saveRecords] = [saveState, saveRecords];
    this.progress = { identity, position: { fromSequence: 1, gaps: [] }, listedSinceMs: 0, ...createRefundSearch() };
    const storedRecords = new Map(records);
    if (storedRecords.size > 0) this.#loadRecords(storedRecords);
    else if (state) this.#importState(migrateState(state));
    const storedIdentity = this.progress.identity.replace(FORMAT_PREFIX, "");
    if (storedIdentity !== identity) throw new RangeError(`state is of ${storedIdentity}, expected ${identity}`);
    this.progress = { ...removeObsoleteFields(this.progress), identity: FORMAT_PREFIX + identity };
  }

  /** @param {Map<string, object>} records */
  #loadRecords(records) {
    if (!records.get(PROGRESS_KEY)?.rowCounts) throw new RangeError(`records lack the object with the key "${PROGRESS_KEY}"`);
    const { rowCounts, ...progress } = records.get(PROGRESS_KEY);
    this.progress = progress;
    for (const name of TABLE_NAMES) {
      for (const [key, row] of records) if (row && key.startsWith(`${name}/`)) this[name].commitRow(row);
      const rowCount = this[name].countRows();
      if (rowCount !== (rowCounts[name] ?? 0)) throw new RangeError(`records have ${rowCount} ${name}, expected ${rowCounts[name]}`);
    }
  }

  /** @param {object} state */
  #importState(state) {
    this.progress = Object.fromEntries(Object.entries(state).filter(([name]) => !TABLE_NAMES.includes(name)));
    for (const name of TABLE_NAMES) for (const row of state[name] ?? []) this[name].commitRow(row);
    if (this.#saveRecords) this.#unsavedRecords = formatRecords(this.#mapTables((table) => table.listEntries()));
  }

  /** @param {(table: Table<object>, name: string) => unknown} getValue */
  #mapTables(getValue) {
    return Object.fromEntries(TABLE_NAMES.map((name) => [name, getValue(this[name], name)]));
  }

  /**
   * Runs `change`, whose writes become visible once they are saved. The previous transaction must have ended.
   * @template T
   * @param {() => T} change
   * @param {Uint8Array} clientState
   * @returns {Promise<T>}
   */
  async runTransaction(change, clientState) {
    const [previousProgress, progress] = [this.progress, { ...this.progress }];
    let result, summary, changes;
    try {
      this.progress = progress;
      result = change();
      summary = this.#saveRecords ? { rowCounts: this.#mapTables((table) => table.countRows()) } : this.#mapTables((table) => table.listRows());
    } finally {
      this.progress = previousProgress;
      changes = this.#mapTables((table) => table.rollBack());
    }
    const root = { ...progress, ...summary };
    if (this.#saveRecords) {
      const previousRows = this.#mapTables((table, name) => changes[name].map(([key]) => [key, table.getRow(key)]));
      this.#unsavedRecords = [...new Map([...this.#unsavedRecords, ...formatRecords(previousRows)])];
      await this.#saveRecords([...new Map([...this.#unsavedRecords, ...formatRecords(changes), [PROGRESS_KEY, root]])], clientState);
    } else {
      await this.#saveState(root, clientState);
    }
    [this.progress, this.#unsavedRecords] = [progress, []];
    for (const name of TABLE_NAMES) for (const [key, row] of changes[name]) this[name].commitRow(row, key);
    return result;
  }
}

/**
 * Returns whether `payment` is for a sale that is neither released, nor marked as delivered, nor refunded in full.
 * @param {import("./till.js").Payment} payment
 */
export function isUnsettled(payment) {
  const isUnknownSale = payment.parkedReason === "unknown_sale" && !payment.acceptedFor;
  const isRecordedSale = payment.isRecorded === true && (!payment.isCapture || payment.acceptedFor !== undefined);
  return (isRecordedSale || isUnknownSale) && !payment.isDelivered && isRefundable(payment);
}

/** @param {import("./till.js").Payment} payment */
export const isUnresolved = (payment) => payment.parkedReason !== null && !payment.acceptedFor && !payment.isDelivered && payment.refunds.length === 0;

/**
 * @param {Record<string, [string | number, object | undefined][]>} rowsByTable
 * @returns {import("./till.js").StoredRecord[]}
 */
const formatRecords = (rowsByTable) => TABLE_NAMES.flatMap((name) => rowsByTable[name].map(([key, row]) => [`${name}/${key}`, row ?? null]));
