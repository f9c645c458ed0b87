export type Bytes = Uint8Array | ArrayBuffer;

/** A refusal. The trusted state is unchanged, unless a conflicting proof froze the client or `code` is `unpaid`. */
export class VerifierError extends Error {
  /** What to do next. `null` if the caller's own input is invalid. */
  recovery: "catch_up" | "request_ancestry" | "import_checkpoint" | "change_gateway" | null;
  /** `unpaid` for a valid proof of a receipt that is no payment, `no_answer` after 5 s, `too_slow` after 15 s, `high_fee`, `history_gap`, or the code of a gateway's refusal. */
  code: string | null;
}

export interface Options {
  /** The text of the genesis document, from a trusted source. Parsing it in JavaScript would round large integers. */
  genesis: string;
  /** An earlier result of `getState`. Its settings replace `finality` and `maxClockDriftMs`. */
  state?: Bytes;
  /** The accepted certificates. The default is `direct-child`. */
  finality?: "direct-child" | "commit";
  /** How far a header may be ahead of the local clock. The default is 60,000. */
  maxClockDriftMs?: number;
  /** The address of the key that signs checkpoint files. The default is that of `state`, or else the genesis document's authority. */
  operatorKey?: string;
}

export interface Status {
  chain_id: string;
  finalized_height: number;
  finalized_hash: string;
  finalized_timestamp_ms: number;
  slot_duration_ms: number;
  protocol_version: number;
  known_term: number;
  expiry_ms: number;
  operator_key: string | null;
  is_frozen: boolean;
  /** The genesis time of a chain that starts from an exported state. */
  export_time_ms: number | null;
}

export interface VerifyOptions {
  /** Return the receipts of failed transfers and of staking actions too. By default they are refused as `unpaid`. */
  acceptsUnpaid?: boolean;
}

/** An exact decimal `value`, such as `"12.50"`, of the asset with the code `asset`. An asset that the client does not know is `#` and its index, in base units. */
export interface Amount {
  asset: string;
  value: string;
}

export interface Receipt {
  id: string;
  sender: string;
  outgoing_sequence: number;
  fee: Amount;
  /** The Unix time of its block, in the results of the `fetch` methods. */
  timestamp_ms?: number;
  /** The height of its block, likewise. */
  height?: number;
  /** The hash of its block, likewise. */
  block_hash?: string;
  /** Every value except `success` means "not paid". */
  result: string;
  /** Set for a refund, a capture, or another step of a hold. */
  purpose?: "refund" | "capture" | "hold";
  /** The ID of that hold, or of the refunded payment. */
  related_id?: string;
  transfer: {
    recipient: string;
    lane: number;
    amount: Amount;
    incoming_sequence: number;
    reference: { kind: "invoice" | "partner_address" | "refund"; hex: string; text: string | null } | null;
  } | null;
}

export type PaymentContent = Pick<NonNullable<Receipt["transfer"]>, "recipient" | "lane" | "amount" | "reference">;

export interface PaymentFields {
  sender: string;
  recipient: string;
  /** The asset's code, such as `"USD"`. */
  asset: string;
  /** An exact decimal, such as `"12.50"`. It is never rounded. The sender pays the fee in addition. */
  amount: string;
  /** The recipient's invoice identifier. */
  reference?: string;
  /** The recipient's lane. The default is 0. */
  lane?: number;
  salt: number;
  validUntilMs: number;
  /** Makes the payment a hold. The times are Unix seconds. */
  hold?: { expiryS: number; hashLock?: string; requestExpiryS?: number };
  /** An idempotency key, with its deadline in Unix seconds. `signPayment` derives it from an order's ID. */
  key?: { name: string; deadlineS: number; partIndex?: number };
  /** The address of the key that signs, if it is not `sender`. */
  signer?: string;
  /** In hexadecimal. */
  signature?: string;
}

/** A final block, with the receipts of a payment proof or the account of an account proof. */
export interface VerifiedBlock {
  height: number;
  hash: string;
  timestamp_ms: number;
  receipts?: Receipt[];
  governance?: { authority: string; assets: { code: string; decimals: number; supply: string; fee: string; account_price: string }[] };
  /** The account after all earlier blocks. An absent account has no balances and no lanes. */
  account?: {
    address: string;
    balances: Amount[];
    outgoing_sequence: number;
    lanes: { lane: number; incoming_sequence: number }[];
  };
}

/** A light client. `nowMs` defaults to `Date.now()`. The `fetch` methods learn the assets that were added after genesis. */
export class LightClient {
  private constructor();
  static create(options: Options): Promise<LightClient>;
  getStatus(): Status;
  /** Returns the trusted state. Persist it before acting on a verified result, and after a conflict. */
  getState(): Uint8Array;
  /** Returns the encoded conflict that froze the client. */
  getConflict(): Uint8Array | null;
  /** Recovers an expired or frozen client, or provisions a new one, from a file that the operator signed. */
  importCheckpoint(file: Bytes, nowMs?: number): Status;
  /** Verifies a proof of any kind. The caller must check that the result is about what it asked for. */
  verifyProof(proof: Bytes, nowMs?: number, options?: VerifyOptions): VerifiedBlock;
  /** Verifies a message of a WebSocket subscription. Returns `null` for a heartbeat or a catch-up page. */
  verifyMessage(message: Bytes, nowMs?: number, options?: VerifyOptions): VerifiedBlock | null;
  verifyCatchUpPage(page: Bytes, nowMs?: number): { is_complete: boolean };
  /** Fetches and verifies catch-up pages up to the gateway's finalized block. */
  catchUp(gatewayUrl: string | URL): Promise<Status>;
  /** As `importCheckpoint`, with the operator's latest file at the gateway, or a higher one at `gatewayUrls`. All their files must be on one chain. */
  fetchCheckpoint(gatewayUrl: string | URL, gatewayUrls?: (string | URL)[]): Promise<Status>;
  /** As `fetchCheckpoint`, if the client is new and its genesis block has expired. It refuses a state that is about to expire. */
  startFromCheckpoint(gatewayUrl: string | URL, gatewayUrls?: (string | URL)[]): Promise<void>;
  /** Returns the gateway's finalized block with the `account` of `address`. The block can be of any age. */
  fetchAccount(gatewayUrl: string | URL, address: string): Promise<VerifiedBlock>;
  /** Returns the gateway's finalized block with the assets, whose codes and precisions the client then knows. */
  fetchGovernance(gatewayUrl: string | URL): Promise<VerifiedBlock>;
  /** Returns the final receipt of a transaction, successful or not. `null` is the gateway's claim that it has none. */
  fetchReceipt(gatewayUrl: string | URL, id: string): Promise<Receipt | null>;
  /** As `fetchReceipt`, for the first receipt with the idempotency key of the receipt `id`, and with any deadline or content. */
  fetchKeyReceipt(gatewayUrl: string | URL, id: string): Promise<Receipt | null>;
  /** Submits a hexadecimal transaction. Neither acceptance nor refusal proves anything; see `settlePayment`. */
  submitTransaction(gatewayUrl: string | URL, transaction: string): Promise<void>;
  /** As `submitTransaction`, for up to 2,048. Returns each one's refusal, or `null`. */
  submitTransactions(gatewayUrl: string | URL, transactions: string[]): Promise<(VerifierError | null)[]>;
  /** Returns a request that is made at the Unix time `timeMs`; see `Till.requestHold`. */
  createHoldRequest(
    fields: Pick<PaymentFields, "recipient" | "lane" | "asset" | "amount"> & { reference: string; timeMs: number; expiresInS: number; holdForS: number },
  ): HoldRequest;
  /** Returns the content of a request's URI, whose asset the client must know. */
  parseHoldRequest(request: string): HoldRequest;
  /**
   * Returns what the hold's receipt proves, or `null`. With `isStateProof` it uses the state, which also shows an older hold and the request's expiry.
   * `placed` needs the newest verified block, from `sinceMs` on, and at most 5 s and 4 slots before `chainTimeMs`, by default the local time.
   */
  fetchHoldOutcome(gatewayUrl: string | URL, request: string, options?: { isStateProof?: boolean; sinceMs?: number; chainTimeMs?: number }): Promise<HoldOutcome | null>;
  /** Returns the address of an Ed25519 public key. */
  formatAddress(publicKey: Bytes): string;
  /** Returns the ID and the transfer of a payment's receipt, the bytes to sign and, given their signature, the transaction; see `signPayment`. */
  buildPayment(fields: PaymentFields): { id: string; transfer: PaymentContent; message: number[]; transaction: string | null };
  /**
   * Returns the start of the first range after `fromSequence` that the gateway claims to retain, by default of its last range.
   * All lower receipts are proven to exist. Without `lane`, they are the account's outgoing receipts.
   */
  fetchFirstRetainedSequence(
    gatewayUrl: string | URL,
    stream: { address: string; lane?: number; fromSequence?: number },
  ): Promise<number>;
  /** Returns the account's next final receipts as a sender, checked to be consecutive from `fromSequence`. */
  fetchOutgoingReceipts(gatewayUrl: string | URL, stream: { address: string; fromSequence: number }): Promise<Receipt[]>;
  /** Returns the lane's next final payments, checked to be successful and consecutive from `fromSequence`. */
  fetchPayments(
    gatewayUrl: string | URL,
    lane: { address: string; lane: number; fromSequence: number },
  ): Promise<Receipt[]>;
}

/** A merchant's request for one hold. */
export interface HoldRequest {
  /** The URI for a QR code. */
  request: string;
  /** The ID by which the merchant captures or releases the hold. */
  holdId: string;
  /** The ID of the receipt that proves its placement. */
  receiptId: string;
  /** The ID of the receipt that ends the hold. */
  endReceiptId: string;
  /** The payment that a capture of the whole amount makes. */
  transfer: PaymentContent;
  /** The Unix time until which a customer can place it. */
  expiresMs: number;
  /** The Unix time until which the merchant can capture it. */
  holdUntilMs: number;
}

/** `placed`: `holder` has placed the hold, and it is open. `expired`: it is not open, and nobody can place it any more. */
export type HoldOutcome = { status: "placed"; holder: string } | { status: "expired" };
