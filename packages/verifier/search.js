// Searches gateways for the receipts of missing ranges. It is internal to the package.
import { VerifierError } from "./index.js";

/**
 * @typedef {import("./index.js").LightClient} LightClient
 * @typedef {import("./index.js").Receipt} Receipt
 * @typedef {[number, number, ...number[]]} Range The first and the last sequence number, and the owner's values.
 * @typedef {{ fromSequence: number, receipts: Receipt[] }} Page
 */

/** An honest gateway's page has fewer receipts only if it has no more. */
const MIN_FULL_PAGE_LENGTH = 16;

/** The codes of a gateway that is starting, was paused or is busy. */
export const TEMPORARY_CODES = ["no_answer", "not_caught_up", "overloaded", "rate_limited"];
const ROUND_DELAY_MS = 500;
/** Time after its failure for which a search asks a gateway only if the others serve nothing. */
const FAILURE_BACKOFF_MS = 300_000;

/** @param {unknown} error */
export const isGatewayError = (error) => error instanceof VerifierError && ![null, "import_checkpoint"].includes(error.recovery);

/**
 * Returns a function that passes the error of a gateway to `onError`, and rethrows any other.
 * @param {(error: VerifierError) => void} [onError]
 */
export const createErrorReporter = (onError) => (error) => {
  if (!isGatewayError(error)) throw error;
  onError?.(error);
};

/** @param {number} delayMs */
export const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/**
 * Returns the result of `request` with the first of `gatewayUrls` that does not fail.
 * @template T
 * @param {LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {(gatewayUrl: string | URL) => Promise<T>} request
 * @param {number} [timeoutMs] Time within which a round with a temporary failure is repeated.
 * @returns {Promise<T>}
 */
export async function tryGateways(client, gatewayUrls, request, timeoutMs = 0) {
  const deadline = performance.now() + timeoutMs;
  for (let index = 0, failureCount = 0, isTemporary = false; ; index += 1) {
    const { known_term: knownTerm } = client.getStatus();
    try {
      return await request(gatewayUrls[index % gatewayUrls.length]);
    } catch (error) {
      // A long catch-up ends its gateway's turn, and is no failure.
      failureCount = client.getStatus().known_term > knownTerm ? 0 : failureCount + 1;
      if (!isGatewayError(error)) throw error;
      isTemporary ||= TEMPORARY_CODES.includes(error.code);
      if (failureCount < gatewayUrls.length) continue;
      if (!isTemporary || performance.now() >= deadline) throw error;
      [failureCount, isTemporary] = [0, false];
      await sleep(ROUND_DELAY_MS);
    }
  }
}

/**
 * Gives `client` the chain's present assets and fees.
 * @param {LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 */
export const fetchAssets = (client, gatewayUrls) => tryGateways(client, gatewayUrls, (url) => client.startFromCheckpoint(url, gatewayUrls).then(() => client.fetchGovernance(url)));

/**
 * Joins adjacent `ranges`, in either order, while one page can cover them.
 * @param {Range[]} ranges
 */
export function mergeShortRanges(ranges) {
  const mergedRanges = [];
  for (const [first, last] of ranges) {
    const [otherFirst, otherLast] = mergedRanges.at(-1) ?? [];
    const union = [Math.min(first, otherFirst), Math.max(last, otherLast)];
    const isMergeable = (last + 1 === otherFirst || otherLast + 1 === first) && union[1] - union[0] < MIN_FULL_PAGE_LENGTH;
    if (isMergeable) mergedRanges.pop();
    mergedRanges.push(isMergeable ? union : [first, last]);
  }
  return mergedRanges;
}

/** The search in one stream: a lane or, without `lane`, an account's outgoing receipts. */
export class ReceiptSearch {
  #client;
  #gatewayUrls;
  #stream;
  #gatewayIndex = 0;
  /** @type {Map<number, number>} By index, the monotonic time until which a gateway is asked last. */
  #retryTimes = new Map();

  /**
   * @param {LightClient} client
   * @param {(string | URL)[]} gatewayUrls
   * @param {{ address: string, lane?: number }} stream
   */
  constructor(client, gatewayUrls, stream) {
    [this.#client, this.#gatewayUrls, this.#stream] = [client, gatewayUrls, { ...stream, refillsGaps: true }];
  }

  /**
   * Returns consecutive receipts within one of `ranges`, or `null` if no gateway serves any now.
   * @param {Range[]} ranges
   * @param {(error: VerifierError) => void} [reportError]
   * @param {(gatewayUrl: string | URL, page: Page) => Promise<void>} [checkPage] Its rejection is a failure of that gateway.
   * @returns {Promise<Page | null>}
   */
  async findPage(ranges, reportError, checkPage) {
    const gatewayCount = this.#gatewayUrls.length;
    const hasFailed = (index) => performance.now() < (this.#retryTimes.get(index) ?? -Infinity);
    const indices = this.#gatewayUrls.map((_, offset) => (this.#gatewayIndex + offset) % gatewayCount);
    for (const index of indices.sort((first, second) => hasFailed(first) - hasFailed(second))) {
      const page = await this.#searchGateway(this.#gatewayUrls[index], ranges, checkPage).catch((error) => {
        createErrorReporter(reportError)(error);
        this.#retryTimes.set(index, performance.now() + FAILURE_BACKOFF_MS);
      });
      this.#gatewayIndex = page?.receipts.length >= MIN_FULL_PAGE_LENGTH ? index : index + 1;
      if (page) return page;
    }
    return null;
  }

  /**
   * @param {string | URL} gatewayUrl
   * @param {Range[]} ranges
   * @param {(gatewayUrl: string | URL, page: Page) => Promise<void>} [checkPage]
   * @returns {Promise<Page | null>}
   */
  async #searchGateway(gatewayUrl, ranges, checkPage) {
    for (const [first, last] of ranges) {
      let [fromSequence, receipts] = [first, await this.fetchRetained(gatewayUrl, first, last)];
      if (!receipts?.length && first < last) {
        fromSequence = await this.#client.fetchFirstRetainedSequence(gatewayUrl, { ...this.#stream, fromSequence });
        if (fromSequence > first && fromSequence <= last) receipts = await this.fetchRetained(gatewayUrl, fromSequence, last);
      }
      if (!receipts?.length) continue;
      await checkPage?.(gatewayUrl, { fromSequence, receipts });
      return { fromSequence, receipts };
    }
    return null;
  }

  /**
   * @param {string | URL} gatewayUrl
   * @param {number} fromSequence
   * @param {number} toSequence
   * @returns {Promise<Receipt[] | null>} `null` if the gateway has pruned `fromSequence`.
   */
  async fetchRetained(gatewayUrl, fromSequence, toSequence) {
    const method = this.#stream.lane === undefined ? "fetchOutgoingReceipts" : "fetchPayments";
    try {
      return (await this.#client[method](gatewayUrl, { ...this.#stream, fromSequence })).slice(0, toSequence + 1 - fromSequence);
    } catch (error) {
      if (error.code !== "pruned") throw error;
      return null;
    }
  }
}
