// Estimates the chain's time from audits and the local clocks. It is internal to the package.

/** The usual age of the latest final block. */
const FINALITY_DELAY_MS = 1_500;
/** Age of the latest audit above which it is not current. */
const MAX_AUDIT_AGE_MS = 9_500;
/** The difference up to which two clocks have advanced equally. */
const TOLERANCE_MS = 1_500;
/** The lowest rate of the chain's time, relative to the monotonic clock. */
const MIN_CLOCK_RATE = 0.9999;

const readWallOffsetMs = () => Date.now() - performance.now();

/**
 * An old block can mean a stall, a lagging gateway or a local clock that is ahead. So the estimate is below the local clock
 * only after every gateway has been asked, and the newest block has advanced as the monotonic clock did.
 */
export class ChainClock {
  /** The time of the newest audited block. */
  blockTimeMs = 0;
  /** The audit that gives the highest lower bound of the chain's time. */
  #bestAudit = { timestampMs: -Infinity, arrivalTimeMs: 0 };
  /** The first of the latest stale audits that have advanced steadily, and the number of gateways left since. */
  #staleRun = null;
  #isLocalClockAhead = false;
  /** The sum of the wall clock's forward steps that were too small to make an audit stale, and that the chain did not make. */
  #stepErrorMs = 0;
  /** Whether `#bestAudit` is known not to be from a stall. */
  #isCalibrated = false;
  /** It changes with a step of the wall clock, and with a suspension, in which the monotonic clock stops. */
  #wallOffsetMs = readWallOffsetMs();

  /** @param {number} monotonicTimeMs */
  #getLowerBoundMs(monotonicTimeMs) {
    const { timestampMs, arrivalTimeMs } = this.#bestAudit;
    return timestampMs + (monotonicTimeMs - arrivalTimeMs) * MIN_CLOCK_RATE;
  }

  #hasStepped() {
    return Math.abs(readWallOffsetMs() - this.#wallOffsetMs) > TOLERANCE_MS;
  }

  /**
   * @param {import("./watch.js").Update} update
   * @param {number} gatewayCount
   */
  recordUpdate({ audit, error }, gatewayCount) {
    if (error && this.#staleRun) this.#staleRun.failureCount += 1;
    if (!audit) return;
    const { timestampMs, arrivalTimeMs, isStale } = audit;
    const hasChainStepped = timestampMs > this.#getLowerBoundMs(arrivalTimeMs) + TOLERANCE_MS;
    if (this.#hasStepped()) {
      this.#stepErrorMs = isStale ? 0 : Math.max(this.#stepErrorMs + readWallOffsetMs() - this.#wallOffsetMs, 0);
      [this.#staleRun, this.#isLocalClockAhead, this.#isCalibrated] = [null, false, false];
    }
    if (hasChainStepped) this.#stepErrorMs = 0;
    this.#wallOffsetMs = readWallOffsetMs();
    if (timestampMs > this.#getLowerBoundMs(arrivalTimeMs)) this.#bestAudit = audit;
    if (!isStale) {
      [this.#staleRun, this.#isLocalClockAhead, this.#isCalibrated] = [null, false, true];
    } else if (timestampMs > this.blockTimeMs) {
      const run = this.#staleRun;
      const elapsedMs = run && arrivalTimeMs - run.arrivalTimeMs;
      if (!run || Math.abs(timestampMs - run.timestampMs - elapsedMs) > TOLERANCE_MS) {
        this.#staleRun = { timestampMs, arrivalTimeMs, failureCount: 1 };
      } else if (elapsedMs >= 2 * TOLERANCE_MS && run.failureCount >= gatewayCount) {
        this.#isLocalClockAhead = this.#isCalibrated = true;
      }
    }
    this.blockTimeMs = Math.max(this.blockTimeMs, timestampMs);
  }

  estimateTimeMs() {
    const timeMs = this.#getLowerBoundMs(performance.now()) + FINALITY_DELAY_MS;
    if (this.#hasStepped()) return Math.max(timeMs, Date.now());
    return this.#isLocalClockAhead ? timeMs : Math.max(timeMs, Date.now() - this.#stepErrorMs);
  }

  /** Returns whether the newest audited block is recent. */
  isCurrent() {
    const ageMs = this.#getLowerBoundMs(performance.now()) - this.blockTimeMs;
    return this.#isCalibrated && !this.#hasStepped() && ageMs <= MAX_AUDIT_AGE_MS;
  }
}
