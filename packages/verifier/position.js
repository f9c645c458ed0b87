// Checks the position at which a watcher starts. It is internal to the package.
import { VerifierError } from "./index.js";
import { ReceiptSearch } from "./search.js";

/** A position is correct if the payment before it precedes the start. Otherwise that payment would be skipped. */
export class PositionCheck {
  #client;
  #search;
  /** The sequence number before the position. */
  #sequence;
  #isProven;
  /** The block time of that payment, once a gateway has served it. */
  #paymentTimeMs;
  #monotonicStartMs = performance.now();
  /** The lower bound that final blocks give for the time of the start. */
  #minStartTimeMs;
  #refutingUrls = new Set();

  /**
   * @param {import("./index.js").LightClient} client
   * @param {(string | URL)[]} gatewayUrls
   * @param {{ address: string, lane: number }} lane
   * @param {number} fromSequence
   */
  constructor(client, gatewayUrls, lane, fromSequence) {
    [this.#client, this.#search] = [client, new ReceiptSearch(client, gatewayUrls, lane)];
    [this.#sequence, this.#isProven] = [fromSequence - 1, fromSequence <= 1];
    this.#minStartTimeMs = client.getStatus().finalized_timestamp_ms;
  }

  /** It counts back from now, because the local clock can have been corrected since the start. */
  #estimateStartTimeMs() {
    const { finalized_timestamp_ms: blockTimeMs, slot_duration_ms: slotDurationMs } = this.#client.getStatus();
    const elapsedMs = performance.now() - this.#monotonicStartMs;
    // A block is final after its child's slot has begun.
    this.#minStartTimeMs = Math.max(this.#minStartTimeMs, blockTimeMs + slotDurationMs - elapsedMs);
    return Math.max(this.#minStartTimeMs, Date.now() - elapsedMs);
  }

  /**
   * Returns whether the payment precedes the start. If no gateway retains it, its existence suffices.
   * @param {string | URL} gatewayUrl
   * @param {boolean} isCounted Whether that gateway's account proof counts the payment.
   */
  async #provePayment(gatewayUrl, isCounted) {
    if (this.#paymentTimeMs === undefined) {
      let receipts = await this.#search.fetchRetained(gatewayUrl, this.#sequence, this.#sequence);
      if (!receipts && isCounted) {
        receipts = (await this.#search.findPage([[this.#sequence, this.#sequence]]))?.receipts;
        if (!receipts) return true;
      }
      this.#paymentTimeMs = receipts?.[0]?.timestamp_ms;
    }
    return (this.#paymentTimeMs ?? Infinity) <= this.#estimateStartTimeMs();
  }

  /**
   * Throws a gateway error unless the position is proven, and a `RangeError` if `gatewayUrl` refutes it for the second time.
   * Every other gateway has then had a turn.
   * @param {string | URL} gatewayUrl
   * @param {{ timestampMs: number, counter: number, isNewBlock: boolean }} audit `counter` counts the payments of earlier blocks.
   *   `isNewBlock` is whether the block follows those that the client had verified.
   */
  async checkAudit(gatewayUrl, { timestampMs, counter, isNewBlock }) {
    if (this.#isProven) return;
    const [isCounted, followsStart] = [counter >= this.#sequence, timestampMs > this.#estimateStartTimeMs()];
    this.#isProven = (isCounted && !followsStart) || (await this.#provePayment(gatewayUrl, isCounted));
    if (this.#isProven) return;
    const buildError = (message) => new VerifierError({ message, recovery: "change_gateway" });
    const isLater = this.#paymentTimeMs !== undefined;
    if (isCounted && !isLater) throw buildError(`gateway withheld payment ${this.#sequence}`);
    const finding = isLater ? `that payment ${this.#sequence} follows the start` : `only ${counter} payments`;
    if (isNewBlock && followsStart) {
      const causes = `fromSequence ${this.#sequence + 1} is too high or of another fork, or the gateways lag and the local clock is behind`;
      if (this.#refutingUrls.has(gatewayUrl)) throw new RangeError(`gateways prove ${finding}: ${causes}`);
      this.#refutingUrls.add(gatewayUrl);
    }
    throw buildError(`gateway proves ${finding}, so fromSequence ${this.#sequence + 1} is unconfirmed`);
  }
}
