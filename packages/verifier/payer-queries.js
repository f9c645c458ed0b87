// Fetches the proofs that the payer's engine requests. It is internal to the package.
import { checkBlock, getReceiptBlock } from "./comparison.js";
import { VerifierError } from "./index.js";
import { sleep } from "./search.js";

/**
 * @typedef {import("./settlement.js").Settlement} Settlement
 * @typedef {import("./settlement.js").Answer} Answer
 * @typedef {{ id: string, isThorough: boolean, setAnswer: (answer: Answer) => void }} KeyRequest
 */

export const POLL_INTERVAL_MS = 100;
/** Time after which the next gateway gets a request too. */
export const HEDGING_INTERVAL_MS = 2_000;
/** Number of transactions or keys in one request. Gateways accept no more. */
export const MAX_REQUEST_LENGTH = 1024;
/** Number of requests for single payments that a call has at a time. */
const MAX_CONCURRENT_COUNT = 32;
/** Time after a denial for which a look-up before the changeover waits for another gateway's proof. */
const CONTRADICTION_TIMEOUT_MS = 500;

/**
 * Returns the result of `mapItem` for each of `items`, and limits the number of running calls.
 * @template T, U
 * @param {T[]} items
 * @param {(item: T, index: number) => Promise<U>} mapItem
 */
export async function mapConcurrently(items, mapItem) {
  const results = [];
  const entries = items.entries();
  const mapEntries = async () => {
    for (const [index, item] of entries) results[index] = await mapItem(item, index);
  };
  await Promise.all(Array.from({ length: Math.min(items.length, MAX_CONCURRENT_COUNT) }, mapEntries));
  return results;
}

/**
 * Returns the first result of `request`, or `undefined` after `deadline`. It asks the first gateway, and adds the next one after each failure or
 * interval, so none waits for another's response. `request` returns `undefined` to be repeated, and `null` if its gateway has no result.
 * @template T
 * @param {Settlement} settlement
 * @param {(gatewayUrl: string | URL) => Promise<T | null | undefined>} request
 * @param {number} [deadline]
 * @returns {Promise<T | null | undefined>} It is `null` if every gateway has no result.
 */
export function pollGateways(settlement, request, deadline = settlement.deadline) {
  const { client, gatewayUrls } = settlement;
  let startedCount = 0;
  let isEnded = false;
  let timer;
  return new Promise((resolve, reject) => {
    const pollGateway = async (url, startNext) => {
      const reportFailure = (error) => void (isEnded || settlement.reportError(error), startNext());
      // Each gateway has a turn, so that a slow first one cannot use up the time of every call.
      do {
        const result = await client.startFromCheckpoint(url, gatewayUrls).then(() => request(url)).catch(reportFailure);
        if (result !== undefined) return result === null ? null : resolve(result);
        await sleep(POLL_INTERVAL_MS * startedCount);
      } while (!isEnded && performance.now() < deadline);
    };
    const startGateways = async () => {
      const polls = [];
      for (const url of gatewayUrls) {
        if (isEnded) break;
        startedCount += 1;
        await new Promise((startNext) => {
          timer = setTimeout(startNext, HEDGING_INTERVAL_MS);
          polls.push(pollGateway(url, startNext).then((result) => sleep(0).then(startNext).then(() => result), reject));
        });
        clearTimeout(timer);
      }
      resolve((await Promise.all(polls)).every((result) => result === null) ? null : undefined);
    };
    startGateways();
  }).finally(() => {
    isEnded = true;
    clearTimeout(timer);
  });
}

/**
 * Returns the sender's account before a block above `afterHeight`.
 * @param {Settlement} settlement
 * @param {number} afterHeight
 * @returns {Promise<Answer>}
 */
export async function fetchAudit(settlement, afterHeight) {
  // The engine asks again until a block is late enough.
  if (afterHeight > 0 && performance.now() >= settlement.deadline) return "timedOut";
  const fetchAccount = async (url) => {
    const { height, hash, timestamp_ms: timestampMs, account } = await settlement.client.fetchAccount(url, settlement.payments[0].sender);
    if (height <= afterHeight) return undefined;
    await checkBlock(settlement, url, { height, hash });
    return { audit: { height, timestampMs, outgoingSequence: account.outgoing_sequence } };
  };
  return (await pollGateways(settlement, fetchAccount)) ?? "timedOut";
}

/**
 * Returns the next page of the receipts of `address`, of which an account proof has counted `fromSequence`.
 * @param {import("./index.js").LightClient} client
 * @param {string | URL} gatewayUrl
 * @param {{ address: string, fromSequence: number }} position
 */
export async function fetchCountedReceipts(client, gatewayUrl, { address, fromSequence }) {
  const receipts = await client.fetchOutgoingReceipts(gatewayUrl, { address, fromSequence });
  if (receipts.length > 0) return receipts;
  throw new VerifierError({ message: `gateway withheld receipt ${fromSequence} of ${address}`, recovery: "change_gateway" });
}

/**
 * @param {Settlement} settlement
 * @param {number} fromSequence
 * @returns {Promise<Answer>}
 */
export async function fetchReceiptPage(settlement, fromSequence) {
  const position = { address: settlement.payments[0].sender, fromSequence };
  const fetchPage = async (url) => {
    const receipts = await fetchCountedReceipts(settlement.client, url, position).catch((error) => {
      if (error.code !== "pruned") throw error;
    });
    if (!receipts) return null;
    await checkBlock(settlement, url, getReceiptBlock(receipts.at(-1)));
    return { receipts };
  };
  const page = await pollGateways(settlement, fetchPage);
  return page === null ? "pruned" : (page ?? "timedOut");
}

/**
 * Returns the results of `request` at all gateways, until one `isDecisive`. After the first other one, it waits at most `timeoutMs`.
 * @template T
 * @param {Settlement} settlement
 * @param {(gatewayUrl: string | URL) => Promise<T>} request
 * @param {(result: T) => boolean} isDecisive
 * @param {number} timeoutMs
 * @returns {Promise<T[]>}
 */
function askAllGateways(settlement, request, isDecisive, timeoutMs) {
  const { client, gatewayUrls } = settlement;
  const results = [];
  let timer;
  return new Promise((resolve, reject) => {
    const askGateway = async (url) => {
      await client.startFromCheckpoint(url, gatewayUrls);
      results.push(await request(url));
      if (isDecisive(results.at(-1))) resolve([...results]);
      if (timeoutMs < Infinity) timer ??= setTimeout(() => resolve([...results]), timeoutMs);
    };
    Promise.all(gatewayUrls.map((url) => askGateway(url).catch((error) => settlement.reportError(error)))).then(() => resolve(results), reject);
  }).finally(() => {
    clearTimeout(timer);
    timer = true;
  });
}

/**
 * Answers each of `requests` with the first receipt of its key, or with none. The engine relies on no denial, so a failure counts as one.
 * @param {Settlement} settlement
 * @param {KeyRequest[]} requests
 */
export async function findKeyReceipts(settlement, requests) {
  const { client, payments } = settlement;
  // A key of release 0.5.0 can have lapsed, so its receipt is worth a short wait.
  const lookUpTimeoutMs = requests.length > 0 && payments.some(({ keyedTransfer, isIdEnforced }) => keyedTransfer && !isIdEnforced) ? CONTRADICTION_TIMEOUT_MS : 0;
  const searches = requests.filter(({ isThorough }) => isThorough || requests.length === 1);
  const lookUps = requests.filter(({ isThorough }) => !isThorough && requests.length > 1);
  const unusedKeys = [];
  for (let offset = 0; offset < lookUps.length; offset += MAX_REQUEST_LENGTH) {
    const group = lookUps.slice(offset, offset + MAX_REQUEST_LENGTH);
    const claims = await askAllGateways(settlement, (url) => client.lookUpKeys(url, group.map(({ id }) => id)), () => false, lookUpTimeoutMs);
    group.forEach((request, index) => (claims.some((it) => it[index]) ? searches.push({ ...request, isThorough: true }) : unusedKeys.push(request)));
  }
  // The payments whose keys are answered together are submitted together.
  unusedKeys.forEach(({ setAnswer }) => setAnswer({ receipts: [] }));
  await mapConcurrently(searches, async ({ id, isThorough, setAnswer }) => {
    const fetchReceipt = async (url) => {
      const receipt = await client.fetchKeyReceipt(url, id);
      if (receipt) await checkBlock(settlement, url, getReceiptBlock(receipt));
      return receipt;
    };
    const receipts = await askAllGateways(settlement, fetchReceipt, Boolean, isThorough ? Infinity : lookUpTimeoutMs);
    setAnswer({ receipts: receipts.filter(Boolean).slice(0, 1) });
  });
}
