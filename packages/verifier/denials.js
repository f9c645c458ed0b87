// Searches all gateways for a receipt that may not exist. It is internal to the package.
// A denial is the claim of the one backend that sent it, about the heights that it names.
import { sleep } from "./search.js";

/**
 * @typedef {import("./index.js").Receipt} Receipt
 * @typedef {(gatewayUrl: string | URL, onDenial: (searchedHeights?: number[]) => void) => Promise<Receipt | null>} ReceiptRequest
 */

const POLL_INTERVAL_MS = 100;
/** Time for which a gateway that is behind is asked again. */
const RETRY_TIMEOUT_MS = 2_000;
/** Number of denials with missing heights after which no backend of a URL is taken to have those heights. */
const SAMPLE_COUNT = 8;
/** Time after a sufficient denial for which a check waits for another gateway's proof. */
const CONTRADICTION_TIMEOUT_MS = 500;

/** @type {Set<string>} The gateways that were too late for a check. None waits for them until they answer in time again. */
const unresponsiveUrls = new Set();

/**
 * Returns the receipt, or the first height from which the gateway denies it up to `lastHeight`, or else `undefined`.
 * @param {string | URL} gatewayUrl
 * @param {ReceiptRequest} request
 * @param {{ firstHeight: number, lastHeight: number, blockCount: number, deadline: number }} search
 */
async function askGateway(gatewayUrl, request, search) {
  for (let sampleCount = 0; ; ) {
    let heights = [];
    const receipt = await request(gatewayUrl, (searchedHeights = []) => (heights = searchedHeights));
    if (receipt) return receipt;
    sampleCount = heights[1] >= search.lastHeight ? sampleCount + 1 : 0;
    if (sampleCount > 0 && heights[1] - heights[0] >= search.blockCount) return search.firstHeight;
    if (sampleCount === SAMPLE_COUNT || (sampleCount > 0 && heights[0] <= search.firstHeight)) return heights[0];
    if (sampleCount > 0) continue;
    await sleep(POLL_INTERVAL_MS);
    if (performance.now() >= search.deadline) return undefined;
  }
}

/**
 * Returns the receipt of `request`, `null` if it is denied, or else `undefined`.
 *
 * A conclusion needs every gateway's denial up to `lastHeight`, and one from `firstHeight` on. For a check before a submission, either
 * suffices, once the other responsive gateways have had the time to contradict it.
 * @param {import("./results.js").Settlement} settlement
 * @param {ReceiptRequest} request
 * @param {{ firstHeight: number, lastHeight: number, blockCount?: number, isConclusion: boolean }} scope A denial of `blockCount` blocks
 *   is complete too, because a gateway counts a key's lifetime from its own finalized block.
 * @returns {Promise<Receipt | null | undefined>}
 */
export function searchGateways({ gatewayUrls, reportError }, request, { firstHeight, lastHeight, blockCount = Infinity, isConclusion }) {
  const search = { firstHeight: Math.max(firstHeight, 1), lastHeight, blockCount, deadline: performance.now() + RETRY_TIMEOUT_MS };
  const isCompleteDenial = (answer) => typeof answer === "number" && answer <= search.firstHeight;
  const awaitedUrls = new Set(gatewayUrls.map(String).filter((url) => !unresponsiveUrls.has(url)));
  let timer;
  return new Promise((resolve, reject) => {
    const endCheck = () => {
      for (const url of awaitedUrls) unresponsiveUrls.add(url);
      resolve(null);
    };
    const answers = gatewayUrls.map(async (gatewayUrl) => {
      const startTime = performance.now();
      const answer = await askGateway(gatewayUrl, request, search).catch(reportError);
      awaitedUrls.delete(String(gatewayUrl));
      if (performance.now() < startTime + CONTRADICTION_TIMEOUT_MS) unresponsiveUrls.delete(String(gatewayUrl));
      if (typeof answer === "object") resolve(answer);
      if (!isConclusion && isCompleteDenial(answer)) timer ??= setTimeout(endCheck, CONTRADICTION_TIMEOUT_MS);
      if (timer && awaitedUrls.size === 0) endCheck();
      return answer;
    });
    const isDenied = (values) => values.every((value) => typeof value === "number") && (!isConclusion || values.some(isCompleteDenial));
    Promise.all(answers).then((values) => resolve(isDenied(values) ? null : undefined), reject);
  }).finally(() => {
    search.deadline = 0;
    clearTimeout(timer);
  });
}
