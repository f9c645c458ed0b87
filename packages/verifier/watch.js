// Follows a lane across gateways. watch.d.ts documents it.
import { VerifierError } from "./index.js";
import { PositionCheck } from "./position.js";
import { MIN_FULL_PAGE_LENGTH, ReceiptSearch, isGatewayError, sleep, subtractRange } from "./search.js";

const POLL_INTERVAL_MS = 500;
const AUDIT_INTERVAL_MS = 5_000;
/** Time in which a gateway must serve the payments that its audit counts. The next gateway then continues. */
const BACKLOG_TIMEOUT_MS = 30_000;
const DEFAULT_MAX_AGE_MS = 8_000;
/** Range of the delay after every gateway has failed, before jitter. */
const MIN_ROUND_DELAY_MS = 100;
const MAX_ROUND_DELAY_MS = 1_500;

const buildError = (message) => new VerifierError({ message, recovery: "change_gateway" });

/** Returns the result of `request`, or `undefined` if its gateway fails. */
function ignoreGatewayError(request) {
  return request.catch((error) => {
    if (!isGatewayError(error)) throw error;
  });
}

class Watcher {
  #client;
  #gatewayUrls;
  #lane;
  #maxAgeMs;
  #fromSequence;
  #gaps;
  #isAuditDue;
  #gapSearch;
  #positionCheck;
  #provenCount;
  /** The search for the payments of gaps that runs in the background. It gets `page` or `error` when it ends. */
  #gapTask = null;

  constructor(client, gatewayUrls, options) {
    const { address, lane, fromSequence = 1, gaps = [], maxAgeMs = DEFAULT_MAX_AGE_MS } = options;
    this.#isAuditDue = options.isAuditDue ?? (() => false);
    if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
    [this.#client, this.#gatewayUrls, this.#lane] = [client, gatewayUrls, { address, lane }];
    [this.#maxAgeMs, this.#fromSequence, this.#gaps] = [maxAgeMs, fromSequence, gaps];
    this.#gapSearch = new ReceiptSearch(client, gatewayUrls, this.#lane);
    this.#positionCheck = new PositionCheck(client, gatewayUrls, this.#lane, fromSequence);
  }

  async *watchLane() {
    const gatewayCount = this.#gatewayUrls.length;
    let [failureCount, prunedUrls] = [0, []];
    for (let index = 0; ; index = (index + 1) % gatewayCount) {
      try {
        for await (const update of this.#followGateway(this.#gatewayUrls[index])) {
          [failureCount, prunedUrls] = [0, []];
          yield update;
        }
      } catch (error) {
        if (!isGatewayError(error)) throw error;
        if (error.code === "pruned") prunedUrls.push(this.#gatewayUrls[index]);
        yield { ...this.#buildUpdate([]), audit: error.audit, error };
      }
      failureCount += 1;
      if (failureCount % gatewayCount === 0) {
        await this.#recordGap(prunedUrls.splice(0));
        const delayMs = Math.min(MIN_ROUND_DELAY_MS * 2 ** (failureCount / gatewayCount - 1), MAX_ROUND_DELAY_MS);
        await sleep(delayMs * (1 + Math.random()));
      }
    }
  }

  /** Yields the payments that `gatewayUrl` serves, and an empty update after each audit, until the gateway fails. */
  async *#followGateway(gatewayUrl) {
    await this.#client.startFromCheckpoint(gatewayUrl);
    for (let auditTimeMs = 0; ; ) {
      const hasFilledGap = yield* this.#fillGap();
      const fromSequence = this.#fromSequence;
      if (performance.now() >= auditTimeMs || this.#isAuditDue()) {
        auditTimeMs = performance.now() + AUDIT_INTERVAL_MS;
        yield* this.#auditGateway(gatewayUrl);
      } else {
        yield* this.#readPage(gatewayUrl);
      }
      if (fromSequence === this.#fromSequence && !hasFilledGap) await sleep(POLL_INTERVAL_MS);
    }
  }

  /** Yields the next page of payments, and returns its length. */
  async *#readPage(gatewayUrl) {
    const payments = await this.#fetchPayments(gatewayUrl, this.#fromSequence);
    this.#fromSequence += payments.length;
    if (payments.length > 0) yield this.#buildUpdate(payments);
    return payments.length;
  }

  /** Yields the payments that an account proof counts, and then the audit. The proof also renews the trusting period. */
  async *#auditGateway(gatewayUrl) {
    const { finalized_height: knownHeight, finalized_timestamp_ms: knownTimeMs } = this.#client.getStatus();
    const { account, height, timestamp_ms: timestampMs } = await this.#client.fetchAccount(gatewayUrl, this.#lane.address);
    const [ageMs, arrivalTimeMs] = [Math.max(Date.now(), knownTimeMs) - timestampMs, performance.now()];
    const counter = account.lanes.find(({ lane }) => lane === this.#lane.lane)?.incoming_sequence ?? 0;
    await this.#positionCheck.checkAudit(gatewayUrl, { timestampMs, counter, isNewBlock: knownHeight > 0 && timestampMs > knownTimeMs });
    this.#provenCount = Math.max(this.#provenCount ?? 0, counter);
    // A page can end early at a range that the gateway lacks. The next request then gets `pruned`.
    for (let isShort = false; ; ) {
      const length = yield* this.#readPage(gatewayUrl);
      if (this.#fromSequence > counter) break;
      if (length === 0 || isShort || performance.now() > arrivalTimeMs + BACKLOG_TIMEOUT_MS) {
        throw buildError(`gateway withheld or delayed payments ${this.#fromSequence} to ${counter}`);
      }
      isShort = length < MIN_FULL_PAGE_LENGTH;
    }
    this.#startGapSearch();
    const isStale = ageMs > this.#maxAgeMs;
    const audit = { height, timestampMs, arrivalTimeMs, outgoingSequence: account.outgoing_sequence, isStale };
    // An old block still proves the lane up to its own time.
    if (isStale) throw Object.assign(buildError(`gateway's finalized block is ${ageMs} ms old`), { audit });
    yield { ...this.#buildUpdate([]), audit };
  }

  /** Moves to the lowest payment that one of `prunedUrls` serves, or else past all that they prove to exist. */
  async #recordGap(prunedUrls) {
    const [stream, servedSequences, claimedSequences] = [{ ...this.#lane, fromSequence: this.#fromSequence }, [], []];
    for (const gatewayUrl of prunedUrls) {
      const sequence = await ignoreGatewayError(this.#client.fetchFirstRetainedSequence(gatewayUrl, stream));
      if (!(sequence > this.#fromSequence)) continue;
      const payments = await ignoreGatewayError(this.#fetchPayments(gatewayUrl, sequence));
      (payments?.length > 0 ? servedSequences : claimedSequences).push(sequence);
    }
    const firstSequence = servedSequences.length > 0 ? Math.min(...servedSequences) : Math.max(...claimedSequences);
    if (firstSequence === -Infinity) return;
    this.#gaps = [...this.#gaps, [this.#fromSequence, firstSequence - 1]];
    this.#fromSequence = firstSequence;
  }

  #startGapSearch() {
    if (this.#gapTask || this.#gaps.length === 0) return;
    const task = (this.#gapTask = {});
    this.#gapSearch.findPage(this.#gaps).then(
      (page) => (page ? (task.page = page) : (this.#gapTask = null)),
      (error) => (task.error = error),
    );
  }

  /** Yields the payments that the search has found, and returns whether it has found any. */
  *#fillGap() {
    const { page, error } = this.#gapTask ?? {};
    if (error) throw error;
    // The next request of a frozen client throws.
    if (!page || this.#client.getStatus().is_frozen) return false;
    [this.#gaps, this.#gapTask] = [subtractRange(this.#gaps, page.fromSequence, page.receipts.length), null];
    yield this.#buildUpdate(page.receipts);
    this.#startGapSearch();
    return true;
  }

  #fetchPayments(gatewayUrl, fromSequence) {
    return this.#client.fetchPayments(gatewayUrl, { ...this.#lane, fromSequence });
  }

  #buildUpdate(payments) {
    return { payments, position: { fromSequence: this.#fromSequence, gaps: this.#gaps }, provenCount: this.#provenCount };
  }
}

export function watchPayments(client, gatewayUrls, options) {
  return new Watcher(client, gatewayUrls, options).watchLane();
}
