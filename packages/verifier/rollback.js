// Detects restored records by the position that a till leaves with its gateways. It is internal to the package.
// crates/tilbury-terminal/src/position.rs has the protocol.
import { encodeHex } from "./index.js";
import { recordRestore } from "./sales.js";
import { TEMPORARY_CODES, isGatewayError } from "./search.js";

/**
 * @typedef {object} PublishedPosition
 * @property {string} secret The hexadecimal key that signs it. It controls no funds.
 * @property {number} counter
 * @property {number} nonce
 * @property {number} nextSequence The till has processed no payment from this one on.
 */

/** Time after the first answer for which a round waits for further gateways. */
const SPARE_GATEWAY_TIMEOUT_MS = 1_000;

const generateNonce = () => crypto.getRandomValues(new Uint32Array(1))[0];

/** @returns {PublishedPosition} */
export const createPublishedPosition = () => ({ secret: encodeHex(crypto.getRandomValues(new Uint8Array(32))), counter: 0, nonce: 0, nextSequence: 1 });

/**
 * @param {import("./store.js").TillStore} store
 * @param {{ counter?: number, nextSequence?: number }} [minimum]
 */
export function advancePosition({ progress }, { counter = 0, nextSequence = 0 } = {}) {
  const { published: old } = progress;
  progress.published = { ...old, counter: Math.max(old.counter, counter) + 1, nonce: generateNonce(), nextSequence: Math.max(old.nextSequence, nextSequence) };
}

export class PositionPublisher {
  #client;
  #getPosition;
  #changeState;
  /** Whether a round of this process has had an answer. That round has waited for all gateways, because one can have missed positions. */
  isChecked = false;
  /** @type {Promise<void> | null} */
  #pendingCheck = null;
  /** Whether any gateway has stored a position of this process. */
  #hasReply = false;

  /**
   * @param {import("./index.js").LightClient} client
   * @param {() => PublishedPosition & { address: string, lane: number }} getPosition It returns the latest saved one.
   * @param {(change: (store: import("./store.js").TillStore) => void) => Promise<void>} changeState
   */
  constructor(client, getPosition, changeState) {
    [this.#client, this.#getPosition, this.#changeState] = [client, getPosition, changeState];
  }

  /**
   * Returns whether the gateway has `replied` or, as one of release 0.4.0 does, `refused`, and `null` after another failure.
   * @param {string | URL} gatewayUrl
   */
  async #sendPosition(gatewayUrl) {
    let laterPosition;
    try {
      const reply = await this.#client.sendPosition(gatewayUrl, this.#getPosition());
      laterPosition = this.#client.findLaterPosition(this.#getPosition(), reply);
    } catch (error) {
      if (!isGatewayError(error)) throw error;
      return error.code && !TEMPORARY_CODES.includes(error.code) ? "refused" : null;
    }
    if (laterPosition) {
      await this.#changeState((store) => {
        advancePosition(store, laterPosition);
        recordRestore(store, laterPosition.nextSequence);
      });
    }
    return "replied";
  }

  /**
   * Completes that first round. It must precede `advancePosition`, because a higher counter would hide a later position of lost records.
   * @param {(string | URL)[]} gatewayUrls
   */
  async checkPosition(gatewayUrls) {
    if (this.isChecked) return;
    if (!this.#getPosition().secret) await this.#changeState(() => {});
    await (this.#pendingCheck ??= this.publishPosition(gatewayUrls).finally(() => (this.#pendingCheck = null)));
  }

  /**
   * Sends the saved position to all gateways, and resolves once enough have answered. A later reply is still applied.
   * @param {(string | URL)[]} gatewayUrls
   * @returns {Promise<void>}
   */
  publishPosition(gatewayUrls) {
    let [timer, hasAnswer] = [undefined, false];
    return new Promise((resolve, reject) => {
      const requests = gatewayUrls.map(async (gatewayUrl) => {
        const answer = await this.#sendPosition(gatewayUrl);
        this.#hasReply ||= answer === "replied";
        if (this.isChecked && answer === (this.#hasReply ? "replied" : "refused")) resolve();
        else if (answer && !hasAnswer) timer = setTimeout(resolve, SPARE_GATEWAY_TIMEOUT_MS);
        hasAnswer ||= answer !== null;
      });
      Promise.all(requests).then(() => resolve(), reject);
    }).then(() => {
      clearTimeout(timer);
      this.isChecked ||= hasAnswer;
    });
  }
}
