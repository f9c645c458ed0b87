// Detects restored records by the position that a till leaves with its gateways. It is internal to the package.
// crates/tilbury-terminal/src/position.rs has the protocol.
import { encodeHex } from "./index.js";
import { recordRestore } from "./sales.js";
import { isGatewayError, sleep } from "./search.js";

/**
 * @typedef {object} PublishedPosition
 * @property {string} secret The hexadecimal key that signs it. It controls no funds.
 * @property {number} counter
 * @property {number} nonce
 * @property {number} nextSequence The till has processed no payment from this one on.
 */

/** Time after the first answer for which a round waits for further gateways. */
const SPARE_GATEWAY_TIMEOUT_MS = 1_000;
/** Number of requests that a check sends to a gateway with a transient error. */
const CHECK_ATTEMPT_COUNT = 3;
export const CHECK_RETRY_DELAY_MS = 200;

/**
 * Returns whether `error` shows a gateway without a usable store of positions, or a proxy that does not pass them.
 * @param {{ httpStatus?: number, code?: string }} error
 */
const isPermanentRefusal = ({ httpStatus, code }) => code === "internal" || (httpStatus >= 400 && httpStatus <= 501 && ![408, 429, 500].includes(httpStatus));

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
  /** @type {import("./index.js").VerifierError | undefined} The latest failure of a gateway. */
  lastError;

  /**
   * @param {import("./index.js").LightClient} client
   * @param {() => PublishedPosition & { address: string, lane: number }} getPosition It returns the latest saved one.
   * @param {(change: (store: import("./store.js").TillStore) => void) => Promise<void>} changeState
   */
  constructor(client, getPosition, changeState) {
    [this.#client, this.#getPosition, this.#changeState] = [client, getPosition, changeState];
  }

  /**
   * Returns whether the gateway has `replied` or, as one of release 0.4.0 does, `refused`, and `null` after a transient error.
   * @param {string | URL} gatewayUrl
   * @param {number} attemptCount
   * @returns {Promise<"replied" | "refused" | null>}
   */
  async #sendPosition(gatewayUrl, attemptCount) {
    let reply, laterPosition;
    try {
      reply = await this.#client.sendPosition(gatewayUrl, this.#getPosition());
      laterPosition = this.#client.findLaterPosition(this.#getPosition(), reply);
    } catch (error) {
      if (!isGatewayError(error)) throw error;
      this.lastError = error;
      if (reply || isPermanentRefusal(error)) return "refused";
      return attemptCount > 1 ? sleep(CHECK_RETRY_DELAY_MS).then(() => this.#sendPosition(gatewayUrl, attemptCount - 1)) : null;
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
   * Runs that first round, and returns `isChecked`. That must precede `advancePosition`, because a higher counter would hide a later position of lost records.
   * @param {(string | URL)[]} gatewayUrls
   */
  async checkPosition(gatewayUrls) {
    if (this.isChecked) return true;
    if (!this.#getPosition().secret) await this.#changeState(() => {});
    await (this.#pendingCheck ??= this.publishPosition(gatewayUrls).finally(() => (this.#pendingCheck = null)));
    return this.isChecked;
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
        const answer = await this.#sendPosition(gatewayUrl, this.isChecked ? 1 : CHECK_ATTEMPT_COUNT);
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
