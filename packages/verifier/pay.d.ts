import type { Bytes, HoldRequest, LightClient, PaymentContent, PaymentFields, Receipt, VerifierError } from "./index.js";

/** An Ed25519 account key. It can wrap a non-extractable `CryptoKey` or a key service. */
export interface Signer {
  /** The 32 bytes of the public key. */
  publicKey: Bytes;
  /** The account that pays, if this key is one of its limited keys. The default is the key's own address. */
  account?: string;
  sign(message: Uint8Array): Promise<Bytes>;
}

export interface KeyOptions {
  /** The order's ID, which the chain executes once. A UUIDv7 can execute for ten minutes from its own time, and any other name at any time. */
  idempotencyKey?: string;
  /** The Unix time after which this attempt cannot execute. Attempts need not agree on it. */
  deadlineMs?: number;
  /** The text of the file from `tilbury account change-over`. On a chain that release 0.5.0 has used, a name needs it. */
  changeover?: string;
}

export interface PaymentOptions extends Pick<PaymentFields, "recipient" | "asset" | "amount" | "reference" | "lane">, KeyOptions {
  /** Pay the asset's account price for an `idempotencyKey` that is no UUIDv7. By default that is refused as `key_price`. */
  acceptsKeyPrice?: boolean;
  /** For how long the payment can execute. The default is 30,000, and the maximum 240,000. */
  validityMs?: number;
  /**
   * Sign even if the asset's fee and account price together exceed 10 whole units, 1,000 base units and a tenth of the amount.
   * By default that is refused as `high_fee`.
   */
  acceptsHighFee?: boolean;
  /** @deprecated It has no effect. */
  acceptsHistoryGap?: boolean;
}

/** A signed payment, which executes at most once. It can be stored as JSON. */
export interface SignedPayment {
  id: string;
  /** The transaction in hexadecimal. */
  transaction: string;
  sender: string;
  validUntilMs: number;
  /** The lowest outgoing sequence number that its receipt can have. */
  fromSequence: number;
  /** The order's ID, if it has one. */
  idempotencyKey?: string;
  /** What the receipt must say, if the payment has an idempotency key. */
  keyedTransfer?: PaymentContent;
  /** Whether the ledger refuses every repetition of its ID. That is false before the account's changeover. */
  isIdEnforced?: boolean;
  /** Set only by release 0.5.0, whose keys the command line of 0.4.0 could retry. */
  keyedFields?: PaymentFields;
  /** The ID of the hold that it places. */
  holdId?: string;
  /** A further receipt, which distinguishes this hold or quote from another one with its key. */
  witness?: { id: string; transfer?: PaymentContent; body?: string };
}

/**
 * `paid` (for a hold, `held`), `failed` and `expired` are proven and final; only after the last two is it safe to sign the payment anew.
 * `held` means that the hold is open, and `ended` that it was placed, and has since been captured, released or has expired.
 * `unknown` means that no gateway proved a result in time: call `settlePayment` again.
 * `conflict` means that the idempotency key has executed with other content, or in a run of the command line that can be retried.
 * A payment with a key is `expired` only once its UUIDv7 has, because another attempt can execute: after `unknown`, sign it anew with the same key.
 */
export type PaymentResult = { status: "paid" | "held" | "ended" | "failed" | "conflict"; receipt: Receipt } | { status: "expired" | "unknown" };

export interface SettleOptions {
  /** The time after which no gateway is tried again. By default it ends 60 s after the payment's expiry. */
  timeoutMs?: number;
  /** Receives each refusal or failure of a gateway. They are unproven, and end the call only if every gateway forbids the submission. */
  onError?: (error: VerifierError) => void;
}

/** Returns the signer of a file that `tilbury key generate --unencrypted --kind account` wrote. A limited key needs its `account`. */
export function importKeyFile(keyFileText: string, options?: Pick<Signer, "account">): Promise<Signer>;

/** Builds and signs a payment, and sends nothing. Each call makes a new one, so store the result before settling it. */
export function signPayment(
  client: LightClient,
  gatewayUrls: (string | URL)[],
  signer: Signer,
  options: PaymentOptions,
): Promise<SignedPayment>;

/**
 * Submits `payment` to one more gateway every 2 s until its result is proven. It can be repeated, after a crash too. It
 * throws only if the client's state is expired or frozen, an argument is invalid, or `payment` is for another chain (`foreign_chain`).
 */
export function settlePayment(
  client: LightClient,
  gatewayUrls: (string | URL)[],
  payment: SignedPayment,
  options?: SettleOptions,
): Promise<PaymentResult>;

/** As `signPayment` for many orders, with one proof of the fees. It signs none if one is invalid. */
export function signPayments(client: LightClient, gatewayUrls: (string | URL)[], signer: Signer, orders: PaymentOptions[]): Promise<SignedPayment[]>;

/** As `settlePayment` for many payments of one sender, which it submits and proves in pages. `timeoutMs` applies to each that this leaves open. */
export function settlePayments(client: LightClient, gatewayUrls: (string | URL)[], payments: SignedPayment[], options?: SettleOptions): Promise<PaymentResult[]>;

/** As `signPayment`, for a hold that its recipient can capture until `holdUntilMs`, with the preimage of the hexadecimal SHA-256 `hashLock`. */
export function signHold(
  client: LightClient,
  gatewayUrls: (string | URL)[],
  signer: Signer,
  options: PaymentOptions & { holdUntilMs: number; hashLock?: string },
): Promise<SignedPayment>;

/** Returns what the URI of a merchant's request asks for. Show it to the customer before `signRequestedHold`. */
export function reviewHoldRequest(client: LightClient, gatewayUrls: (string | URL)[], request: string): Promise<HoldRequest>;

/** As `signHold`, for a merchant's request. The ledger places it once: a later attempt has the result `hold_exists`, and is `failed` unless that hold is the signer's and open. */
export function signRequestedHold(
  client: LightClient,
  gatewayUrls: (string | URL)[],
  signer: Signer,
  request: string,
  options?: Pick<PaymentOptions, "validityMs" | "acceptsHighFee">,
): Promise<SignedPayment>;

type QuotedAmount = PaymentContent["amount"];

/** Every leg and fee of a quote. The dealer pays the fees. */
export interface QuoteView {
  order: string;
  dealer: string;
  customer: string;
  expires_ms: number;
  legs: {
    role: "payout" | "payment" | "commission";
    from: string;
    to: string;
    lane: number;
    amount: QuotedAmount;
    reference: string | null;
    /** A bridge pays out only to a partner address. */
    reference_kind: "invoice" | "partner_address" | "refund" | null;
    fee: QuotedAmount;
    id: string;
  }[];
  customer_pays: QuotedAmount[];
  max_fees: QuotedAmount[];
}

/** Checks the signatures in the text of a quote file, and returns its content. The dealer wrote it, so compare it with the order. */
export function reviewQuote(client: LightClient, gatewayUrls: (string | URL)[], quote: string): Promise<QuoteView>;

/** Signs `quote` as its customer, if it has the key of `order`. Of all quotes for an order, at most one is `paid`. */
export function signQuote(
  client: LightClient,
  gatewayUrls: (string | URL)[],
  signer: Signer,
  quote: string,
  order: KeyOptions & { idempotencyKey: string; acceptsHistoryGap?: boolean },
): Promise<SignedPayment>;
