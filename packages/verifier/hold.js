// Reads a request for a hold, and waits for its outcome. It is internal to the package.
import { checkBlock, getFinalizedClaim } from "./comparison.js";
import { createErrorReporter, fetchAssets, sleep } from "./search.js";

/** @typedef {import("./index.js").LightClient} LightClient */

const POLL_INTERVAL_MS = 100;
const MS_PER_SECOND = 1_000;
/** Number of requests for the receipt per request for the state. */
const POLLS_PER_STATE_PROOF = 10;
/** Time after a request's expiry for which gateways are asked for a proof of its outcome. */
const PROOF_TIMEOUT_MS = 60_000;

/**
 * Returns the content of `request`. It fetches the assets if the client cannot parse it without them.
 * @param {LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {string} request
 */
export async function reviewHoldRequest(client, gatewayUrls, request) {
  try {
    return client.parseHoldRequest(request);
  } catch {
    await fetchAssets(client, gatewayUrls);
    return client.parseHoldRequest(request);
  }
}

/**
 * Returns whether the gateway denies that the hold was placed below `height`, or proves its end. A refusal of its state names no
 * block, so it can be from a backend that lags.
 * @param {LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {import("./index.js").HoldRequest} request
 * @param {number} height
 */
async function deniesOpenHold(client, gatewayUrl, { receiptId, endReceiptId }, height) {
  let lastHeight;
  const terms = await client.fetchReceipt(gatewayUrl, receiptId, { onDenial: (searchedHeights) => (lastHeight = searchedHeights?.[1]) });
  return terms ? (await client.fetchReceipt(gatewayUrl, endReceiptId)) !== null : lastHeight >= height - 1;
}

/**
 * Polls all gateways at once, so that a slow one delays no sale.
 * @param {LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {string} request
 * @param {import("./clock.js").ChainClock} clock
 * @param {{ signal?: AbortSignal, onError?: (error: Error) => void }} [options]
 */
export async function waitForHold(client, gatewayUrls, request, clock, { signal, onError } = {}) {
  // A state proof omits the receipts of its own block, and a gateway that is behind proves a hold that has ended since.
  const { finalized_timestamp_ms: finalizedTimeMs, slot_duration_ms: slotDurationMs } = client.getStatus();
  const startTimeMs = performance.now();
  const buildTimeLimits = () => {
    const chainTimeMs = clock.estimateTimeMs();
    return { chainTimeMs, sinceMs: Math.max(finalizedTimeMs + 1, chainTimeMs - Math.ceil(performance.now() - startTimeMs) - slotDurationMs) };
  };
  const content = await reviewHoldRequest(client, gatewayUrls, request);
  const { expiresMs, transfer } = content;
  let deadline = performance.now() + Math.max(expiresMs - Date.now(), 0) + PROOF_TIMEOUT_MS;
  const reportError = createErrorReporter(onError);
  const denyingUrls = new Set();
  const pollGateway = async (gatewayUrl) => {
    let block;
    // A restricted gateway does not prove that a hold is not open. Its refusal counts once it has proven a block after the request's expiry.
    const recordRefusal = async (error) => {
      if (error.code !== "forbidden") throw error;
      if (!(block?.timestamp_ms >= expiresMs + MS_PER_SECOND)) block = await client.fetchAccount(gatewayUrl, transfer.recipient);
      else if (await deniesOpenHold(client, gatewayUrl, content, block.height)) denyingUrls.add(gatewayUrl);
      return denyingUrls.size === new Set(gatewayUrls).size ? { status: "expired" } : null;
    };
    // A placement is in the client's finalized block, or in its parent.
    const checkOutcome = (outcome) => outcome && checkBlock({ client, gatewayUrls }, gatewayUrl, getFinalizedClaim(client)).then(() => outcome);
    for (let index = 1; performance.now() < deadline; index += 1) {
      signal?.throwIfAborted();
      const options = { isStateProof: index % POLLS_PER_STATE_PROOF === 0, ...buildTimeLimits() };
      const outcome = await client.fetchHoldOutcome(gatewayUrl, request, options).catch(recordRefusal).then(checkOutcome).catch(reportError);
      if (outcome) return outcome;
      await sleep(POLL_INTERVAL_MS);
    }
    return { status: "unknown" };
  };
  return Promise.race(gatewayUrls.map(pollGateway)).finally(() => (deadline = 0));
}
