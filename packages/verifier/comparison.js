// Compares a block with the chains of gateways before a result of it is used. It is internal to the package.
import { VerifierError } from "./index.js";
import { TEMPORARY_CODES, createErrorReporter, isGatewayError } from "./search.js";

/**
 * @typedef {object} Block A verified final block.
 * @property {number} height
 * @property {string} hash
 *
 * @typedef {Block & { state: Uint8Array, proof?: Uint8Array }} Claim `state` verifies `proof` or, without one, has finalized the block.
 */

/** Time for which a result waits for the other gateways. */
const COMPARISON_TIMEOUT_MS = 500;

/** @type {WeakMap<import("./index.js").LightClient, GatewayComparison>} */
const comparisonsByClient = new WeakMap();

/**
 * @param {import("./index.js").LightClient} client
 * @returns {Claim}
 */
export function getFinalizedClaim(client) {
  const { finalized_height: height, finalized_hash: hash } = client.getStatus();
  return { height, hash, state: client.getState() };
}

/** @type {(receipt: import("./index.js").Receipt) => Block} */
export const getReceiptBlock = ({ height, block_hash: hash }) => ({ height, hash });

class GatewayComparison {
  #client;
  /** @type {Map<string | URL, Map<string, Promise<boolean>>>} By gateway and block hash, the comparisons that have not ended. */
  #pendingComparisons = new Map();
  /** The gateways whose previous comparison was late. No result waits for them, and they get one request at a time. */
  #unresponsiveUrls = new Set();
  /** @type {Map<string | URL, Promise<import("./index.js").LightClient>>} For each gateway whose sets the client lacks, a client that follows it. */
  #verifiers = new Map();

  /** @param {import("./index.js").LightClient} client */
  constructor(client) {
    this.#client = client;
  }

  /**
   * A gateway can be in an earlier term, or its fork can have elected other sets. Only a state from before then verifies its block.
   * @param {string | URL} gatewayUrl
   * @param {number} [height]
   * @returns {Promise<Claim>}
   */
  async #fetchClaim(gatewayUrl, height) {
    try {
      return await this.#client.fetchClaim(gatewayUrl, height);
    } catch (error) {
      if (!isGatewayError(error) || !error.hasProof) throw error;
    }
    if (!this.#verifiers.has(gatewayUrl)) this.#verifiers.set(gatewayUrl, this.#client.createInitialClient());
    const verifier = await this.#verifiers.get(gatewayUrl);
    try {
      await verifier.startFromCheckpoint(gatewayUrl);
      return await verifier.fetchClaim(gatewayUrl, height);
    } catch (error) {
      if (error.recovery !== "import_checkpoint") throw error;
      // Only that client is expired or frozen.
      this.#verifiers.delete(gatewayUrl);
      throw new VerifierError({ message: error.message, recovery: "change_gateway" });
    }
  }

  /**
   * Freezes the client if `otherUrl` proves a fork. It returns `true` if that gateway has another block, and `gatewayUrl` withholds the
   * proof of `block` that a freeze needs.
   * @param {string | URL} gatewayUrl
   * @param {string | URL} otherUrl
   * @param {Block | Claim} block
   */
  async #compareGateway(gatewayUrl, otherUrl, block) {
    let isContradicted = false;
    try {
      const otherClaim = await this.#fetchClaim(otherUrl, block.height).catch(async (error) => {
        if (!["not_found", "not_final"].includes(error.code)) throw error;
        const head = await this.#fetchClaim(otherUrl);
        return head.height > block.height ? this.#fetchClaim(otherUrl, block.height) : head;
      });
      if (otherClaim.hash === block.hash) return false;
      isContradicted = otherClaim.height === block.height;
      this.#client.compareClaims(isContradicted && block.state ? block : await this.#fetchClaim(gatewayUrl, otherClaim.height), otherClaim);
    } catch (error) {
      if (!isGatewayError(error)) throw error;
    }
    return isContradicted;
  }

  /**
   * Returns the result of `#compareGateway`, or `false` if that is late. Concurrent results of one block share a comparison.
   * @param {string | URL} gatewayUrl
   * @param {string | URL} otherUrl
   * @param {Block | Claim} block
   * @returns {Promise<boolean>}
   */
  async findContradiction(gatewayUrl, otherUrl, block) {
    if (!this.#pendingComparisons.has(otherUrl)) this.#pendingComparisons.set(otherUrl, new Map());
    const [pending, isUnresponsive] = [this.#pendingComparisons.get(otherUrl), this.#unresponsiveUrls.has(otherUrl)];
    if (isUnresponsive ? pending.size === 0 : !pending.has(block.hash)) {
      const deadline = performance.now() + COMPARISON_TIMEOUT_MS;
      const comparison = this.#compareGateway(gatewayUrl, otherUrl, block);
      pending.set(block.hash, comparison);
      // After a late conflict, the next request of the frozen client throws.
      Promise.allSettled([comparison]).then(() => {
        pending.delete(block.hash);
        if (performance.now() < deadline) this.#unresponsiveUrls.delete(otherUrl);
      });
    }
    if (isUnresponsive) return false;
    let timer;
    const timeout = new Promise((resolve) => (timer = setTimeout(resolve, COMPARISON_TIMEOUT_MS))).then(() => {
      this.#unresponsiveUrls.add(otherUrl);
      return false;
    });
    return Promise.race([pending.get(block.hash), timeout]).finally(() => clearTimeout(timer));
  }
}

/**
 * Throws if another of `gatewayUrls` proves in time that `block`, which is from `gatewayUrl`, has a fork. A later proof still freezes the client.
 * @param {{ client: import("./index.js").LightClient, gatewayUrls: (string | URL)[] }} context
 * @param {string | URL} gatewayUrl
 * @param {Block | Claim} block
 */
export async function checkBlock({ client, gatewayUrls }, gatewayUrl, block) {
  if (!comparisonsByClient.has(client)) comparisonsByClient.set(client, new GatewayComparison(client));
  const comparisons = gatewayUrls.filter((url) => url !== gatewayUrl).map((url) => comparisonsByClient.get(client).findContradiction(gatewayUrl, url, block));
  if (!(await Promise.all(comparisons)).includes(true)) return;
  throw new VerifierError({ message: `another gateway proves another block than ${block.hash} at height ${block.height}`, recovery: "change_gateway" });
}

/**
 * Freezes `client` if `gatewayUrl` has another block than its earlier `claim`, which a much later header would not reveal. It returns
 * `not_final` if that gateway lacks that height so far, `failed` after a transient error, and otherwise `undisputed`.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {Claim} claim
 */
export async function checkEarlierClaim(client, gatewayUrl, claim) {
  try {
    if (claim.height === 0) return "undisputed";
    const otherClaim = await client.fetchClaim(gatewayUrl, claim.height);
    if (otherClaim.hash !== claim.hash) client.compareClaims(claim, otherClaim);
  } catch (error) {
    createErrorReporter()(error);
    if (error.code === "not_final") return "not_final";
    const isPermanent = error.hasProof || error.code === "wrong_height" || (error.httpStatus < 500 && error.httpStatus !== 408 && !TEMPORARY_CODES.includes(error.code));
    if (!isPermanent) return "failed";
  }
  return "undisputed";
}
