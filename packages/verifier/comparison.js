// Compares a watcher's gateways before it yields payments. It is internal to the package.
import { isGatewayError } from "./search.js";

/** Time for which payments wait for the other gateways. */
const COMPARISON_TIMEOUT_MS = 500;

export class GatewayComparison {
  #client;
  #gatewayUrls;
  /** The gateways whose previous comparison has not ended. They get no further request. */
  #pendingUrls = new Set();
  /** The gateways whose previous comparison was late. No payment waits for them. */
  #unresponsiveUrls = new Set();

  /**
   * @param {import("./index.js").LightClient} client
   * @param {(string | URL)[]} gatewayUrls
   */
  constructor(client, gatewayUrls) {
    [this.#client, this.#gatewayUrls] = [client, gatewayUrls];
  }

  /**
   * @param {string | URL} gatewayUrl
   * @param {string | URL} otherUrl
   */
  async #compareGateway(gatewayUrl, otherUrl) {
    const deadline = performance.now() + COMPARISON_TIMEOUT_MS;
    this.#pendingUrls.add(otherUrl);
    try {
      await this.#client.compareGateways(gatewayUrl, otherUrl);
    } catch (error) {
      if (!isGatewayError(error)) throw error;
    } finally {
      this.#pendingUrls.delete(otherUrl);
      if (performance.now() <= deadline) this.#unresponsiveUrls.delete(otherUrl);
      else this.#unresponsiveUrls.add(otherUrl);
    }
  }

  /**
   * Throws if another gateway proves in time that the chain of `gatewayUrl` has a fork. A later proof still freezes the client.
   * @param {string | URL} gatewayUrl
   */
  async checkChain(gatewayUrl) {
    const comparisons = this.#gatewayUrls.filter((url) => url !== gatewayUrl && !this.#pendingUrls.has(url)).map((url) => {
      const comparison = this.#compareGateway(gatewayUrl, url);
      // The next request of a frozen client throws.
      return this.#unresponsiveUrls.has(url) ? void comparison.catch(() => {}) : comparison;
    });
    let timer;
    const timeout = new Promise((resolve) => (timer = setTimeout(resolve, COMPARISON_TIMEOUT_MS)));
    await Promise.race([Promise.all(comparisons), timeout]).finally(() => clearTimeout(timer));
  }
}
