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
 *
 * @typedef {object} Round The requests that send one position to all gateways.
 * @property {number} unfailedCount The number of gateways that have not failed `CHECK_ATTEMPT_COUNT` times.
 * @property {boolean} hasAnswer
 * @property {boolean} hasEnded
 */

/** Time after the first answer for which a round waits for further gateways. */
const SPARE_GATEWAY_TIMEOUT_MS = 1_000;
/** The same for a check whose first answer is a refusal, which reveals nothing. */
const FIRST_REPLY_TIMEOUT_MS = 5_000;
/** Number of transient errors of every gateway after which a check fails, and of rounds that a till loses before it parks payments. */
const CHECK_ATTEMPT_COUNT = 3;
export const CHECK_RETRY_DELAY_MS = 200;
/** Number of replies that a check requests from one URL, because a load balancer has passed each position to only one backend. */
const SAMPLE_COUNT = 32;
const CONCURRENT_SAMPLE_COUNT = 8;

/**
 * Returns whether `error` shows a gateway without a usable store of positions, or a proxy that does not pass them. A gateway that
 * refuses the token can have a position, and serves no payments either.
 * @param {{ httpStatus?: number, code?: string }} error
 */
function isPermanentRefusal({ httpStatus, code }) {
  if (["unauthorized", "forbidden"].includes(code)) return false;
  return code === "internal" || (httpStatus >= 400 && httpStatus <= 501 && ![408, 429, 500].includes(httpStatus));
}

const generateNonce = () => crypto.getRandomValues(new Uint32Array(1))[0];

/** @param {import("./store.js").TillStore} store */
export function createPublishedPosition({ progress, isNew }) {
  progress.published = { secret: encodeHex(crypto.getRandomValues(new Uint8Array(32))), counter: 0, nonce: 0, nextSequence: 1 };
  progress[isNew ? "hasUncheckedLane" : "hasUncheckedSecret"] = true;
}

/**
 * @param {import("./store.js").TillStore} store
 * @param {{ counter?: number, nextSequence?: number }} [minimum]
 */
export function advancePosition({ progress }, { counter = 0, nextSequence = 0 } = {}) {
  const { published: old } = progress;
  delete progress.hasUnpublishedChange;
  progress.published = { ...old, counter: Math.max(old.counter, counter) + 1, nonce: generateNonce(), nextSequence: Math.max(old.nextSequence, nextSequence) };
}

export class PositionPublisher {
  #client;
  #lane;
  #store;
  #changeState;
  #estimateStartTimeMs;
  /** Whether a round of this process has had an answer. That round has waited for all gateways, because one can have missed positions. */
  isChecked = false;
  /** @type {Promise<void> | null} */
  #pendingCheck = null;
  /** Whether any gateway has stored a position of this process. */
  #hasReply = false;
  /** @type {Map<string | URL, number>} By gateway, the highest counter that it has stored or permanently refused. */
  #answeredCounters = new Map();
  /** @type {Set<string | URL>} The gateways to which `publishChanges` is sending the position again. */
  #pendingResendUrls = new Set();
  #pendingRoundCount = 0;
  #knowsOtherConsumer = false;
  /** The number of times since the check that a gateway has had the position of another copy, which is then running. */
  #successorCount = 0;
  #hasPublishedPayments = false;
  /** @type {import("./index.js").VerifierError | undefined} The latest failure of a gateway. */
  lastError;

  /**
   * @param {import("./index.js").LightClient} client
   * @param {{ address: string, lane: number }} lane
   * @param {import("./store.js").TillStore} store
   * @param {(change: (store: import("./store.js").TillStore) => void) => Promise<void>} changeState
   * @param {() => number} estimateStartTimeMs It returns the time of the first block that was not final at the start of this process.
   */
  constructor(client, lane, store, changeState, estimateStartTimeMs) {
    [this.#client, this.#lane, this.#store, this.#changeState, this.#estimateStartTimeMs] = [client, lane, store, changeState, estimateStartTimeMs];
  }

  #getPosition() {
    return { ...this.#lane, ...this.#store.progress.published };
  }

  /**
   * Returns whether the gateway has `replied` or, as one of release 0.4.0 does, `refused`, and `null` after a transient error.
   * @param {string | URL} gatewayUrl
   * @param {boolean} isCheck
   * @param {boolean} [closesConnection]
   * @returns {Promise<"replied" | "refused" | null>}
   */
  async #sendPosition(gatewayUrl, isCheck, closesConnection = isCheck) {
    const [{ hasUncheckedSecret, hasUncheckedLane }, { counter }] = [this.#store.progress, this.#getPosition()];
    const recordAnswer = (answer) => {
      this.#answeredCounters.set(gatewayUrl, Math.max(this.#answeredCounters.get(gatewayUrl) ?? -1, counter));
      this.#hasReply ||= answer === "replied";
      return answer;
    };
    let reply, finding;
    try {
      reply = await this.#client.sendPosition(gatewayUrl, this.#getPosition(), { closesConnection });
      finding = this.#client.readPositionReply(this.#getPosition(), reply);
    } catch (error) {
      if (!isGatewayError(error)) throw error;
      this.lastError = error;
      return reply || isPermanentRefusal(error) ? recordAnswer("refused") : null;
    }
    if (finding.successor) {
      await this.#changeState((store) => {
        // Another backend can have reported the same position.
        if (!this.#client.readPositionReply(this.#getPosition(), reply).successor) return;
        if (!isCheck) this.#successorCount += 1;
        advancePosition(store, finding.successor);
        recordRestore(store, { nextSequence: finding.successor.nextSequence });
      });
    } else if (finding.hasOtherConsumer && hasUncheckedSecret && !this.#knowsOtherConsumer) {
      // These records can be a backup from before the upgrade, whose successors have another secret.
      await this.#changeState((store) => recordRestore(store, { timeMs: this.#estimateStartTimeMs() }));
      this.#knowsOtherConsumer = true;
    } else if (finding.hasOtherConsumer && hasUncheckedLane && !this.#knowsOtherConsumer) {
      await this.#changeState(({ progress }) => (progress.sharesLane = true));
      this.#knowsOtherConsumer = true;
    }
    return recordAnswer("replied");
  }

  /**
   * As `#sendPosition`, but it repeats the request after a transient error, and samples the backends of a URL that replies.
   * @param {string | URL} gatewayUrl
   * @param {Round} round
   */
  async #checkGateway(gatewayUrl, round) {
    let answer = await this.#sendPosition(gatewayUrl, true);
    for (let attemptCount = 1; !answer; attemptCount += 1) {
      if (attemptCount === CHECK_ATTEMPT_COUNT) round.unfailedCount -= 1;
      // After another gateway's answer, a failing one has as much time as a silent one.
      if (round.hasEnded || (round.unfailedCount === 0 && !round.hasAnswer)) break;
      await sleep(CHECK_RETRY_DELAY_MS);
      answer = await this.#sendPosition(gatewayUrl, true);
    }
    // No other copy has the secret that a new till has just created.
    const needsSamples = !this.#store.isNew || this.#store.progress.hasUncheckedLane;
    if (answer === "replied" && needsSamples) await this.#sampleBackends(gatewayUrl, true);
    return answer;
  }

  /**
   * Sends the position to the other backends of a URL that has replied.
   * @param {string | URL} gatewayUrl
   * @param {boolean} isCheck
   */
  async #sampleBackends(gatewayUrl, isCheck) {
    let remainingCount = SAMPLE_COUNT - 1;
    const sendSamples = async () => {
      while (remainingCount-- > 0 && (await this.#sendPosition(gatewayUrl, isCheck, true)));
    };
    await Promise.all(Array.from({ length: CONCURRENT_SAMPLE_COUNT }, sendSamples));
  }

  /**
   * Runs that first round, and returns `isChecked`. That must precede `advancePosition`, because a higher counter would hide a later
   * position of lost records.
   * @param {(string | URL)[]} gatewayUrls
   */
  async checkPosition(gatewayUrls) {
    if (this.isChecked) return true;
    if (!this.#getPosition().secret) await this.#changeState(() => {});
    await (this.#pendingCheck ??= this.publishPosition(gatewayUrls).finally(() => (this.#pendingCheck = null)));
    return this.isChecked;
  }

  /**
   * Completes the check, publishes the changes that have preceded it, and sends the position to each gateway that has missed it.
   * @param {(string | URL)[]} gatewayUrls
   */
  async publishChanges(gatewayUrls) {
    if (!(await this.checkPosition(gatewayUrls))) return;
    if (this.#store.progress.hasUnpublishedChange) await this.#changeState((store) => advancePosition(store));
    if (this.#pendingRoundCount > 0) return;
    const isDue = (url) => !this.#pendingResendUrls.has(url) && (this.#answeredCounters.get(url) ?? -1) < this.#getPosition().counter;
    const resendPosition = (url) => {
      this.#pendingResendUrls.add(url);
      return this.#sendPosition(url, false).finally(() => this.#pendingResendUrls.delete(url));
    };
    await Promise.all(gatewayUrls.filter(isDue).map(resendPosition));
  }

  /**
   * Publishes the present counter if necessary, and returns `false` if a running copy keeps taking it first. The next counter would
   * replace that copy's position at the gateways without revealing it.
   * @param {(string | URL)[]} gatewayUrls
   */
  async #confirmCounter(gatewayUrls) {
    if (this.#successorCount === 0 && gatewayUrls.some((url) => this.#answeredCounters.get(url) >= this.#getPosition().counter)) return true;
    for (let attemptCount = 0; attemptCount < CHECK_ATTEMPT_COUNT; attemptCount += 1) {
      const knownCount = this.#successorCount;
      await this.publishPosition(gatewayUrls, knownCount > 0);
      if (knownCount === this.#successorCount) return true;
    }
    return false;
  }

  /**
   * Publishes that the till processes the payments below `nextSequence`. A running copy can have a nearer gateway, so the first round, and
   * each after such a copy is known, waits for all. A round is repeated if a gateway has kept that copy's position instead.
   * @param {(string | URL)[]} gatewayUrls
   * @param {number} nextSequence
   * @returns {Promise<number | null>} The counter of the last round.
   */
  async publishPayments(gatewayUrls, nextSequence) {
    const isParked = () => nextSequence <= (this.#store.progress.restoreEndSequence ?? 0);
    if (!isParked() && !(await this.#confirmCounter(gatewayUrls))) await this.#changeState((store) => recordRestore(store, { nextSequence }));
    if (isParked()) return null;
    await this.#changeState((store) => advancePosition(store, { nextSequence }));
    let knownCount, counter;
    while (knownCount !== this.#successorCount && !isParked()) {
      [knownCount, { counter }] = [this.#successorCount, this.#getPosition()];
      await this.publishPosition(gatewayUrls, !this.#hasPublishedPayments || knownCount > 0);
    }
    this.#hasPublishedPayments = true;
    return counter;
  }

  /**
   * Sends the saved position to all gateways, and resolves once enough have answered. A later reply is still applied.
   * @param {(string | URL)[]} gatewayUrls
   * @param {boolean} [awaitsAllGateways] Whether it also waits for the other gateways and their backends.
   */
  async publishPosition(gatewayUrls, awaitsAllGateways = !this.isChecked) {
    const [isCheck, timers] = [!this.isChecked, []];
    /** @type {Round} */
    const round = { unfailedCount: gatewayUrls.length, hasAnswer: false, hasEnded: false };
    this.#pendingRoundCount += 1;
    await new Promise((resolve, reject) => {
      const requests = gatewayUrls.map(async (gatewayUrl) => {
        const answer = await (isCheck ? this.#checkGateway(gatewayUrl, round) : this.#sendPosition(gatewayUrl, false));
        const isSufficient = answer === (this.#hasReply ? "replied" : "refused");
        if (isSufficient && !awaitsAllGateways) resolve();
        else if (answer) timers.push(setTimeout(resolve, isCheck && answer === "refused" ? FIRST_REPLY_TIMEOUT_MS : SPARE_GATEWAY_TIMEOUT_MS));
        round.hasAnswer ||= answer !== null;
        // One of two copies must reach every backend: at first the one that has started with records, and then the one that has lost.
        const needsSamples = awaitsAllGateways && !isCheck && (!this.#store.isNew || this.#successorCount > 0);
        if (answer === "replied" && needsSamples) await this.#sampleBackends(gatewayUrl, false);
      });
      Promise.all(requests).then(() => resolve(), reject);
    }).finally(() => {
      for (const timer of timers) clearTimeout(timer);
      this.#pendingRoundCount -= 1;
      round.hasEnded = true;
    });
    if (!round.hasAnswer) return;
    const flagName = ["hasUncheckedSecret", "hasUncheckedLane"].find((name) => this.#store.progress[name]);
    if (flagName) await this.#changeState(({ progress }) => delete progress[flagName]);
    this.isChecked = true;
  }
}
