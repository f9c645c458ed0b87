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

/**
 * Returns the receipt, or the first height from which the gateway denies it up to `lastHeight`, or else `undefined`.
 * @param {string | URL} gatewayUrl
 * @param {ReceiptRequest} request
 * @param {{ firstHeight: number, lastHeight: number, deadline: number }} search
 */
async function askGateway(gatewayUrl, request, search) {
  for (let sampleCount = 0; ; ) {
    let heights = [];
    const receipt = await request(gatewayUrl, (searchedHeights = []) => (heights = searchedHeights));
    if (receipt) return receipt;
    sampleCount = heights[1] >= search.lastHeight ? sampleCount + 1 : 0;
    if (sampleCount === SAMPLE_COUNT || (sampleCount > 0 && heights[0] <= search.firstHeight)) return heights[0];
    if (sampleCount > 0) continue;
    await sleep(POLL_INTERVAL_MS);
    if (performance.now() >= search.deadline) return undefined;
  }
}

/**
 * Returns the receipt of `request`, `null` if it is denied, or else `undefined`.
 *
 * That needs every gateway's denial up to `lastHeight`, and one from `firstHeight` on.
 * @param {import("./settlement.js").Settlement} settlement
 * @param {ReceiptRequest} request
 * @param {{ firstHeight: number, lastHeight: number }} scope
 * @returns {Promise<Receipt | null | undefined>}
 */
export function searchGateways({ gatewayUrls, reportError }, request, { firstHeight, lastHeight }) {
  const search = { firstHeight: Math.max(firstHeight, 1), lastHeight, deadline: performance.now() + RETRY_TIMEOUT_MS };
  return new Promise((resolve, reject) => {
    const answers = gatewayUrls.map(async (gatewayUrl) => {
      const answer = await askGateway(gatewayUrl, request, search).catch(reportError);
      if (typeof answer === "object") resolve(answer);
      return answer;
    });
    const isDenied = (values) => values.every((value) => typeof value === "number") && values.some((height) => height <= search.firstHeight);
    Promise.all(answers).then((values) => resolve(isDenied(values) ? null : undefined), reject);
  }).finally(() => (search.deadline = 0));
}
