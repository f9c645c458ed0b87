// Follows a lane across gateways. watch.d.ts documents it.
import { readLocalTime } from "./clock.js";
import { checkBlock, checkEarlierClaim, getFinalizedClaim, getReceiptBlock } from "./comparison.js";
import { VerifierError, applyRule, loadModule } from "./index.js";
import { PositionCheck } from "./position.js";
import { ReceiptSearch, isGatewayError, sleep } from "./search.js";

const POLL_INTERVAL_MS = 500;
const AUDIT_INTERVAL_MS = 5_000;
/** Time in which a gateway must serve the payments that its audit counts. The next gateway then continues. */
const BACKLOG_TIMEOUT_MS = 30_000;
/** Range of the delay after every gateway has failed, before jitter. */
const MIN_ROUND_DELAY_MS = 100;
const MAX_ROUND_DELAY_MS = 1_500;

/** Number of requests for the client's earlier block for which payments wait. Later ones run in the background. */
const CLAIM_ATTEMPT_COUNT = 3;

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
  #position;
  #start;
  #turnIndex = 0;
  #isAuditDue;
  #gapSearch;
  /** @type {import("./comparison.js").Claim | null} The client's block from before this turn, until a gateway is compared with it. */
  #earlierClaim = null;
  #claimFailureCount = 0;
  /** @type {Promise<void> | null} */
  #claimTask = null;
  #positionCheck;
  #provenCount;
  /** The search for the payments of gaps that runs in the background. It gets `page` or `error` when it ends. */
  #gapTask = null;

  constructor(client, gatewayUrls, options) {
    const { address, lane, fromSequence = 1, gaps = [], maxAgeMs } = options;
    this.#isAuditDue = options.isAuditDue ?? (() => false);
    if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
    [this.#client, this.#gatewayUrls, this.#lane] = [client, gatewayUrls, { address, lane, refillsGaps: true }];
    [this.#maxAgeMs, this.#position] = [maxAgeMs, { fromSequence, gaps }];
    this.#gapSearch = new ReceiptSearch(client, gatewayUrls, this.#lane);
    this.#start = { finalizedTimeMs: client.getStatus().finalized_timestamp_ms, monotonicMs: readLocalTime().monotonicMs };
  }

  async *watchLane() {
    await loadModule();
    this.#maxAgeMs ??= applyRule("compute_max_block_age", this.#client.getStatus().slot_duration_ms);
    this.#positionCheck = new PositionCheck(this.#client, this.#gatewayUrls, this.#lane, this.#position.fromSequence, this.#start);
    const gatewayCount = this.#gatewayUrls.length;
    let [failureCount, prunedUrls] = [0, []];
    for (; ; this.#turnIndex += 1) {
      const gatewayUrl = this.#gatewayUrls[this.#turnIndex % gatewayCount];
      try {
        for await (const update of this.#followGateway(gatewayUrl)) {
          [failureCount, prunedUrls] = [0, []];
          yield update;
        }
      } catch (error) {
        if (!isGatewayError(error)) throw error;
        if (error.code === "pruned") prunedUrls.push(gatewayUrl);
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
    await this.#client.startFromCheckpoint(gatewayUrl, this.#gatewayUrls);
    this.#earlierClaim ??= getFinalizedClaim(this.#client);
    for (let auditTimeMs = 0; ; ) {
      const hasFilledGap = yield* this.#fillGap();
      const fromSequence = this.#position.fromSequence;
      if (performance.now() >= auditTimeMs || this.#isAuditDue()) {
        auditTimeMs = performance.now() + AUDIT_INTERVAL_MS;
        yield* this.#auditGateway(gatewayUrl);
      } else {
        yield* this.#readPage(gatewayUrl);
      }
      if (fromSequence === this.#position.fromSequence && !hasFilledGap) await sleep(POLL_INTERVAL_MS);
    }
  }

  /** @param {string | URL} gatewayUrl */
  async #checkEarlierClaim(gatewayUrl) {
    const compareClaim = async () => {
      const result = await checkEarlierClaim(this.#client, gatewayUrl, this.#earlierClaim);
      if (result === "undisputed") this.#earlierClaim = null;
      this.#claimFailureCount = result === "failed" ? this.#claimFailureCount + 1 : 0;
    };
    while (this.#earlierClaim && this.#claimFailureCount < CLAIM_ATTEMPT_COUNT) {
      await compareClaim();
      if (this.#claimFailureCount === 0) return;
      await sleep(MIN_ROUND_DELAY_MS * 2 ** this.#claimFailureCount);
    }
    if (!this.#earlierClaim || this.#claimTask) return;
    // After a conflict, the next request of the frozen client throws.
    this.#claimTask = Promise.allSettled([compareClaim()]).then(() => void (this.#claimTask = null));
  }

  /**
   * @param {string | URL} gatewayUrl
   * @param {import("./index.js").Receipt[]} payments
   */
  #checkPayments(gatewayUrl, payments) {
    return checkBlock({ client: this.#client, gatewayUrls: this.#gatewayUrls }, gatewayUrl, getReceiptBlock(payments.at(-1)));
  }

  /** Yields the next page of payments, and returns its length. */
  async *#readPage(gatewayUrl) {
    const payments = await this.#fetchPayments(gatewayUrl, this.#position.fromSequence);
    if (payments.length === 0) return 0;
    await Promise.all([this.#checkEarlierClaim(gatewayUrl), this.#checkPayments(gatewayUrl, payments)]);
    yield this.#recordPayments(this.#position.fromSequence, payments);
    return payments.length;
  }

  /** Yields the payments that an account proof counts, and then the audit. The proof also renews the trusting period. */
  async *#auditGateway(gatewayUrl) {
    const { finalized_height: knownHeight, finalized_timestamp_ms: knownTimeMs } = this.#client.getStatus();
    const { account, height, timestamp_ms: timestampMs } = await this.#client.fetchAccount(gatewayUrl, this.#lane.address);
    const { unixMs: localTimeMs, monotonicMs: arrivalTimeMs } = readLocalTime();
    await this.#checkEarlierClaim(gatewayUrl);
    const [ageMs, isNewBlock] = [Math.max(localTimeMs, knownTimeMs) - timestampMs, knownHeight > 0 && timestampMs > knownTimeMs];
    const counter = account.lanes.find(({ lane }) => lane === this.#lane.lane)?.incoming_sequence ?? 0;
    await this.#positionCheck.checkAudit(gatewayUrl, { blockTimeMs: timestampMs, paymentCount: counter, isNewBlock, turnIndex: this.#turnIndex });
    this.#provenCount = Math.max(this.#provenCount ?? 0, counter);
    let [status, backlog] = ["incomplete", { paymentCount: counter, deadlineMs: arrivalTimeMs + BACKLOG_TIMEOUT_MS, hasShortPage: false }];
    while (status === "incomplete") {
      const length = yield* this.#readPage(gatewayUrl);
      [status, backlog] = applyRule("record_backlog_page", backlog, length, this.#position.fromSequence, readLocalTime().monotonicMs);
    }
    if (status === "withheld") throw buildError(`gateway withheld or delayed payments ${this.#position.fromSequence} to ${counter}`);
    this.#startGapSearch();
    const isStale = ageMs > this.#maxAgeMs;
    const isClockConfirmed = this.#gatewayUrls.some((url) => this.#client.confirmsLocalClock(url));
    const audit = { height, timestampMs, arrivalTimeMs, localTimeMs, outgoingSequence: account.outgoing_sequence, isStale, isClockConfirmed };
    // An old block still proves the lane up to its own time.
    if (isStale) throw Object.assign(buildError(`gateway's finalized block is ${ageMs} ms old`), { audit });
    yield { ...this.#buildUpdate([]), audit };
  }

  /** Moves to the lowest payment that one of `prunedUrls` serves, or else past all that they prove to exist. */
  async #recordGap(prunedUrls) {
    const [stream, servedSequences, claimedSequences] = [{ ...this.#lane, fromSequence: this.#position.fromSequence }, [], []];
    for (const gatewayUrl of prunedUrls) {
      const sequence = await ignoreGatewayError(this.#client.fetchFirstRetainedSequence(gatewayUrl, stream));
      if (!(sequence > this.#position.fromSequence)) continue;
      const payments = await ignoreGatewayError(this.#fetchPayments(gatewayUrl, sequence));
      (payments?.length > 0 ? servedSequences : claimedSequences).push(sequence);
    }
    const firstSequence = servedSequences.length > 0 ? Math.min(...servedSequences) : Math.max(...claimedSequences);
    if (firstSequence > -Infinity) this.#position = applyRule("skip_to_sequence", this.#position, firstSequence);
  }

  #startGapSearch() {
    if (this.#gapTask || this.#position.gaps.length === 0) return;
    const task = (this.#gapTask = {});
    const checkPage = (gatewayUrl, { receipts }) => this.#checkPayments(gatewayUrl, receipts);
    this.#gapSearch.findPage(this.#position.gaps, undefined, checkPage).then(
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
    this.#gapTask = null;
    yield this.#recordPayments(page.fromSequence, page.receipts);
    this.#startGapSearch();
    return true;
  }

  #fetchPayments(gatewayUrl, fromSequence) {
    return this.#client.fetchPayments(gatewayUrl, { ...this.#lane, fromSequence });
  }

  #recordPayments(firstSequence, payments) {
    const position = applyRule("record_payments", this.#position, [firstSequence, firstSequence + payments.length - 1]);
    if (!position) throw new Error(`the page from payment ${firstSequence} repeats a yielded payment`);
    this.#position = position;
    return this.#buildUpdate(payments);
  }

  #buildUpdate(payments) {
    return { payments, position: { ...this.#position }, provenCount: this.#provenCount };
  }
}

export function watchPayments(client, gatewayUrls, options) {
  return new Watcher(client, gatewayUrls, options).watchLane();
}
