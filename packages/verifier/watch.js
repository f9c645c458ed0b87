// Follows a lane across gateways. watch.d.ts documents it.
import { VerifierError } from "./index.js";

const POLL_INTERVAL_MS = 500;
const AUDIT_INTERVAL_MS = 5_000;
const DEFAULT_MAX_AGE_MS = 8_000;
/** Range of the delay after every gateway has failed, before jitter. */
const MIN_ROUND_DELAY_MS = 100;
const MAX_ROUND_DELAY_MS = 1_500;

const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** Returns the result of `request`, or `undefined` if its gateway fails. */
function ignoreGatewayError(request) {
  return request.catch((error) => {
    if (!isGatewayError(error)) throw error;
  });
}

function isGatewayError(error) {
  return error instanceof VerifierError && error.recovery !== "import_checkpoint";
}

class Watcher {
  #client;
  #gatewayUrls;
  #lane;
  #maxAgeMs;
  #fromSequence;
  #gaps;
  #isAuditDue;

  constructor(client, gatewayUrls, options) {
    const { address, lane, fromSequence = 1, gaps = [], maxAgeMs = DEFAULT_MAX_AGE_MS } = options;
    this.#isAuditDue = options.isAuditDue ?? (() => false);
    if (gatewayUrls.length === 0) throw new RangeError("gatewayUrls is empty");
    [this.#client, this.#gatewayUrls, this.#lane] = [client, gatewayUrls, { address, lane }];
    [this.#maxAgeMs, this.#fromSequence, this.#gaps] = [maxAgeMs, fromSequence, gaps];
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
    const { finalized_height, expiry_ms, operator_key } = this.#client.getStatus();
    if (finalized_height === 0 && expiry_ms < Date.now() && operator_key) await this.#client.fetchCheckpoint(gatewayUrl);
    for (let auditTimeMs = 0; ; await sleep(POLL_INTERVAL_MS)) {
      // The audit comes first, so the receipts that it counts are due. It also renews the trusting period.
      const isAuditDue = performance.now() >= auditTimeMs || this.#isAuditDue();
      const audit = isAuditDue ? await this.#client.fetchAccount(gatewayUrl, this.#lane.address) : null;
      const ageMs = Date.now() - audit?.timestamp_ms;
      for (let payments; (payments = await this.#fetchPayments(gatewayUrl, this.#fromSequence)).length > 0; ) {
        this.#fromSequence += payments.length;
        yield this.#buildUpdate(payments);
      }
      if (audit) {
        const summary = this.#checkAudit(gatewayUrl, audit, ageMs);
        auditTimeMs = performance.now() + AUDIT_INTERVAL_MS;
        yield* this.#fillGaps();
        yield { ...this.#buildUpdate([]), audit: summary };
      }
    }
  }

  #checkAudit(gatewayUrl, { account, timestamp_ms: timestampMs }, ageMs) {
    const counter = account.lanes.find(({ lane }) => lane === this.#lane.lane)?.incoming_sequence ?? 0;
    const buildError = (message) => new VerifierError({ message, recovery: "change_gateway" });
    if (counter >= this.#fromSequence) throw buildError(`gateway withheld payments ${this.#fromSequence} to ${counter}`);
    const audit = { gatewayUrl, timestampMs, outgoingSequence: account.outgoing_sequence, isStale: ageMs > this.#maxAgeMs };
    // An old block still proves the lane up to its own time.
    if (audit.isStale) throw Object.assign(buildError(`gateway's finalized block is ${ageMs} ms old`), { audit });
    return audit;
  }

  /** Moves to the lowest payment that one of `prunedUrls` retains. No other gateway has served the next payment. */
  async #recordGap(prunedUrls) {
    let firstSequence = Infinity;
    for (const gatewayUrl of prunedUrls) {
      const sequence = await ignoreGatewayError(this.#client.fetchFirstRetainedSequence(gatewayUrl, this.#lane));
      if (sequence > this.#fromSequence) firstSequence = Math.min(firstSequence, sequence);
    }
    if (firstSequence === Infinity) return;
    this.#gaps = [...this.#gaps, [this.#fromSequence, firstSequence - 1]];
    this.#fromSequence = firstSequence;
  }

  async *#fillGaps() {
    for (const gatewayUrl of this.#gatewayUrls) {
      for (const [first, last] of this.#gaps) {
        if (yield* this.#fillRange(gatewayUrl, first, last)) continue;
        const retained = await ignoreGatewayError(this.#client.fetchFirstRetainedSequence(gatewayUrl, this.#lane));
        if (retained > first) yield* this.#fillRange(gatewayUrl, retained, last);
      }
    }
  }

  /** Yields what `gatewayUrl` has of the missing payments from `first` to `last`, and returns whether it had any. */
  async *#fillRange(gatewayUrl, first, last) {
    let next = first;
    while (next <= last) {
      const page = (await ignoreGatewayError(this.#fetchPayments(gatewayUrl, next))) ?? [];
      const payments = page.slice(0, last + 1 - next);
      if (payments.length === 0) break;
      const [start, end] = [next, next + payments.length];
      const splitGap = ([low, high]) => [
        [low, Math.min(high, start - 1)],
        [Math.max(low, end), high],
      ];
      this.#gaps = this.#gaps.flatMap(splitGap).filter(([low, high]) => low <= high);
      next = end;
      yield this.#buildUpdate(payments);
    }
    return next > first;
  }

  #fetchPayments(gatewayUrl, fromSequence) {
    return this.#client.fetchPayments(gatewayUrl, { ...this.#lane, fromSequence });
  }

  #buildUpdate(payments) {
    return { payments, position: { fromSequence: this.#fromSequence, gaps: this.#gaps } };
  }
}

export function watchPayments(client, gatewayUrls, options) {
  return new Watcher(client, gatewayUrls, options).watchLane();
}
