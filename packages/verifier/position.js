// Fetches what the check of a watcher's first position needs. It is internal to the package.
import { readCorrectedTime } from "./clock.js";
import { VerifierError, applyRule } from "./index.js";
import { ReceiptSearch } from "./search.js";

export class PositionCheck {
  #client;
  #gatewayUrls;
  #search;
  /** The sequence number before the position. */
  #sequence;
  #check;
  #verdict;

  /**
   * @param {import("./index.js").LightClient} client
   * @param {(string | URL)[]} gatewayUrls
   * @param {{ address: string, lane: number }} lane
   * @param {number} fromSequence
   * @param {{ finalizedTimeMs: number, monotonicMs: number }} start
   */
  constructor(client, gatewayUrls, lane, fromSequence, start) {
    [this.#client, this.#search, this.#sequence] = [client, new ReceiptSearch(client, gatewayUrls, lane), fromSequence - 1];
    this.#gatewayUrls = gatewayUrls;
    const slotDurationMs = client.getStatus().slot_duration_ms;
    this.#check = applyRule("create_start_check", fromSequence, gatewayUrls.length, slotDurationMs, start.finalizedTimeMs, start.monotonicMs);
  }

  /**
   * @param {string | URL} gatewayUrl
   * @param {boolean} isCounted Whether that gateway's account proof counts the payment.
   */
  async #fetchPreviousPayment(gatewayUrl, isCounted) {
    let receipts = await this.#search.fetchRetained(gatewayUrl, this.#sequence, this.#sequence);
    if (!receipts && isCounted) receipts = (await this.#search.findPage([[this.#sequence, this.#sequence]]))?.receipts;
    if (!receipts) return "pruned";
    return receipts.length > 0 ? { verified: receipts[0].timestamp_ms } : "absent";
  }

  /**
   * Throws a gateway error unless the position is proven, and a `RangeError` if it is refuted.
   * @param {string | URL} gatewayUrl
   * @param {{ blockTimeMs: number, paymentCount: number, isNewBlock: boolean, turnIndex: number }} audit
   */
  async checkAudit(gatewayUrl, audit) {
    if (this.#verdict === "proven") return;
    const isCounted = audit.paymentCount >= this.#sequence;
    const updateVerdict = (payment) => {
      const finalizedTimeMs = this.#client.getStatus().finalized_timestamp_ms;
      [this.#verdict, this.#check] = applyRule("check_start_audit", this.#check, { ...audit, finalizedTimeMs }, payment, readCorrectedTime(this.#client, this.#gatewayUrls));
    };
    updateVerdict("unrequested");
    if (this.#verdict === "needs_payment") updateVerdict(await this.#fetchPreviousPayment(gatewayUrl, isCounted));
    if (this.#verdict === "proven") return;
    const countFinding = isCounted ? `a payment ${this.#sequence} that it has withheld` : `only ${audit.paymentCount} payments`;
    const finding = this.#check.paymentTimeMs === null ? countFinding : `that payment ${this.#sequence} follows the start`;
    const causes = `fromSequence ${this.#sequence + 1} is too high or of another fork, or the gateways lag and the local clock is behind`;
    if (this.#verdict === "refuted") throw new RangeError(`gateways prove ${finding}: ${causes}`);
    throw new VerifierError({ message: `gateway proves ${finding}, so fromSequence ${this.#sequence + 1} is unconfirmed`, recovery: "change_gateway" });
  }
}
