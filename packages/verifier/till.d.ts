import type { HoldOutcome, HoldRequest, LightClient, VerifierError } from "./index.js";

/** An operation on an invoice is refused, and has changed nothing. */
export class InvoiceError extends Error {}

/** A key and its value, which is plain JSON data. The value `null` deletes the key. Keys are case-sensitive. */
export type StoredRecord = [key: string, value: object | null];

export interface TillOptions {
  /** The text of the genesis document. Invoices can be in its assets and, while `followLane` runs, in later ones. */
  genesis: string;
  address: string;
  lane: number;
  /**
   * Confirms that the program handles the status and the `parkedReason` "recorded", which release 0.5.0 did not have. Without it, the
   * till only reads its records. The first change converts them, after which earlier releases refuse them.
   */
  handlesRecordedSales?: boolean;
  /** Every record that `saveRecords` has stored, in any order. Any backup of them is safe; see "Storage" in the README. */
  records?: Iterable<StoredRecord>;
  /** Stores the changed records and the client's state, atomically and durably. It must not modify the values. It requires `records`. */
  saveRecords?(changedRecords: StoredRecord[], clientState: Uint8Array): void | Promise<void>;
  /** The last value that `saveState` stored. It is ignored once there are `records`. */
  state?: object;
  /** In place of `saveRecords`: stores the till's whole state, which is plain JSON data, and the client's, under the same conditions. */
  saveState?(state: object, clientState: Uint8Array): void | Promise<void>;
}

export interface Refund {
  id: string;
  amount: string;
  /** It was found before a freeze, and the chain that continued is not yet proven to have or to lack it. */
  precedesFreeze?: true;
}

export interface Payment {
  sequence: number;
  id: string;
  sender: string;
  asset: string;
  amount: string;
  /** Its reference, without a nonce. */
  reference: string | null;
  nonce?: string;
  /** It captures a hold. */
  isCapture?: true;
  /** The Unix time of its block. */
  timestampMs: number;
  /**
   * `null` if it released the goods. `recorded` is a valid payment on which another `Till` can have acted, such as a capture: act on it
   * once per `id`. `unknown_sale` is for a sale that these records lack.
   */
  parkedReason: string | null;
  /** `markDelivered` has settled it. */
  isDelivered?: true;
  /** The invoice for which it was accepted. */
  acceptedFor?: string;
  /** It was parked when the client froze, so it cannot be accepted. Refund it if the chain that continued has it. */
  precedesFreeze?: true;
  /** Release 0.5.0 found it in restored records, so it cannot be accepted. Refund it if your own records show no sale for it. */
  precedesRestore?: true;
  /** Its proven refunds. */
  refunds: Refund[];
  /** The sum of `refunds`, with the ID of the first. It is absent if there is none. */
  refund?: Refund;
}

export interface Invoice {
  reference: string;
  asset: string;
  amount: string;
  expiresMs: number | null;
  /** The payment request, for a QR code. */
  request: string;
  /** The reference in `request`, which ends with the sale's nonce. */
  paymentReference: string;
  /** Only the `Till` that has opened an invoice reports it as `paid`. `recorded` is paid too, and its goods may have been handed over. */
  status: "open" | "paid" | "recorded" | "delivered" | "cancelled" | "expired" | "unknown";
  /** If it is open: no earlier block has paid it. */
  unpaidUntilMs?: number;
  /** If it is paid: the payment. */
  sequence?: number;
  /** The parked payments with its reference that are neither accepted nor refunded. */
  parkedPayments: Payment[];
}

/**
 * It includes `sinceMs` and excludes `untilMs`. Without either, it has every stored payment. Any other period must start after
 * the last pruned payment.
 */
export interface Period {
  sinceMs?: number;
  untilMs?: number;
}

/** The invoices and payments of one lane. Every change is saved before it takes effect. */
export class Till {
  constructor(client: LightClient, options: TillOptions);
  /** Processes the lane while it is iterated, and yields the new payments. It throws as `watchPayments` does, and once a later call runs. */
  followLane(gatewayUrls: (string | URL)[]): AsyncGenerator<{ payments: Payment[]; error?: VerifierError }, never>;
  /**
   * `amount` is a decimal string, and `reference` has at most 50 bytes. `expiresInS` is 15 minutes by default, and at most 14 days.
   * With `hasNonce: false`, a payer can type the reference, the default is 14 days, and the payment is only recorded. Repeating an open
   * invoice returns it.
   */
  openInvoice(terms: { asset: string; amount: string; reference?: string; expiresInS?: number; hasNonce?: boolean }): Promise<Invoice>;
  /** Returns a request to reserve `amount`. A customer has `expiresInS`, by default 120, and the merchant then has `holdForS` to capture. */
  requestHold(terms: { asset: string; amount: string; holdForS: number; reference?: string; expiresInS?: number }): Promise<HoldRequest>;
  /**
   * Resolves once a gateway of `followLane` proves the outcome of the URI `request`. The till does not store requests, so pass the
   * same one after a restart. The status is `unknown` if no gateway has proven one a minute after the request's expiry.
   */
  waitForHold(request: string, options?: { signal?: AbortSignal; onError?: (error: VerifierError) => void }): Promise<HoldOutcome | { status: "unknown" }>;
  getInvoice(reference: string): Invoice;
  /** Resolves once the invoice is paid, recorded, cancelled or expired. It is `unknown` if `listAbandonedPayments` has its payment. */
  waitForOutcome(reference: string, options?: { signal?: AbortSignal }): Promise<Invoice>;
  /** Rejects if a payment came first. */
  cancelInvoice(reference: string): Promise<Invoice>;
  /**
   * Settles an open invoice with the parked payments `sequences`, or else with all that have its reference. It waits until
   * `followLane` has proven that none was refunded before the call, and rejects after `timeoutMs`, by default 15,000. The
   * status is `paid` only if this `Till` has opened the invoice and the sale of each payment, and otherwise `recorded`.
   */
  acceptPayments(reference: string, sequences?: number[], options?: { timeoutMs?: number }): Promise<Invoice>;
  /** Returns the payments of recorded invoices, and those of an `unknown_sale`, that are neither delivered nor refunded in full. */
  listUnsettledPayments(): Payment[];
  /** Stores that the goods of one of those payments have been handed over. Repeating it has no effect. */
  markDelivered(sequence: number): Promise<void>;
  /** Ends the search for refunds in outgoing receipts that no gateway retains. First check in your own records that they have none. */
  skipOutgoingReceipts(firstSequence: number, lastSequence: number): Promise<void>;
  /** Returns the payments in sequence order. */
  listPayments(period?: Period): Payment[];
  /** Returns the payments from before a freeze that the continuing chain lacks. Lists and totals omit them. */
  listAbandonedPayments(): Payment[];
  /** Returns the first and last sequence number of each range that no gateway has served. Lists and totals lack those payments. */
  listGaps(): [number, number][];
  /** Returns the amounts by asset code, as of the latest audit. With `refundError`, which names unread receipts, `refunded` is a lower bound. */
  computeTotals(period?: Period): Record<string, { released: string; parked: string; refunded: string; refundError?: string }>;
  /** Deletes earlier payments, except unsettled ones, and parked ones that are neither accepted nor fully refunded, and returns their number. Nothing is released again. */
  prunePayments(beforeMs: number): Promise<number>;
}
