// Whether the chain advances. It follows the finalized height, and never reads the viewer's wall clock.

import { describeFailure, formatInteger, formatTime } from "./common.js";

const STALLED_SLOT_COUNT = 10;
const MIN_STALL_MS = 3000;
/** The `Date` header is rounded down to seconds. */
const DATE_PRECISION_MS = 1000;

export const CHECKING = { label: "Checking", level: "", isStale: false, notice: "" };
const FAILURE_LABELS = { offline: "Offline", overloaded: "Busy", rate_limited: "Busy" };

/**
 * Returns the health after a request that failed with `error`.
 * @param {{ code?: string | null }} error
 */
export function assessFailure(error) {
  const [, cause] = describeFailure(error);
  const label = FAILURE_LABELS[error.code];
  const notice = `${cause}. The figures below are out of date.`;
  return { label: label ?? "Unavailable", level: label ? "warning" : "failure", isStale: true, notice };
}

export class HealthTracker {
  #stallLimitMs;
  #height = null;
  #hasRisen = false;
  #changeTimeMs = 0;
  #sampleTimeMs = 0;

  constructor(slotDurationMs) {
    this.#stallLimitMs = Math.max(MIN_STALL_MS, STALLED_SLOT_COUNT * slotDurationMs);
  }

  /** Returns the health after `status`, which the gateway sent at `gatewayTimeMs` by its own clock, and its `seats`. */
  assessStatus(status, gatewayTimeMs, seats) {
    const nowMs = performance.now();
    // After a pause, as in a hidden tab, a higher block does not show that the chain still advances.
    const isContinuous = this.#height !== null && nowMs - this.#sampleTimeMs <= this.#stallLimitMs;
    if (!isContinuous || status.finalized_height > this.#height) {
      [this.#height, this.#hasRisen, this.#changeTimeMs] = [status.finalized_height, isContinuous, nowMs];
    }
    this.#sampleTimeMs = nowMs;

    const block = `block ${formatInteger(status.finalized_height)}, of ${formatTime(status.finalized_timestamp_ms)}`;
    const describe = (label, level, notice) => ({ label, level, isStale: true, notice });
    const isIsolated = seats.length > 0 && seats.every((seat) => seat.problems.includes("disconnected"));
    if (!status.is_caught_up && !status.is_isolated && !isIsolated) {
      return describe("Syncing", "warning", `This gateway is behind the chain, at ${block}.`);
    }
    if (!status.is_ready) {
      return describe("Disconnected", "failure", `This gateway reaches no validator. The figures below end at ${block}.`);
    }
    // Until the page has seen a block become final, the gateway's clock is the only evidence.
    const isOld = gatewayTimeMs - status.finalized_timestamp_ms > this.#stallLimitMs + DATE_PRECISION_MS;
    if (nowMs - this.#changeTimeMs > this.#stallLimitMs || (!this.#hasRisen && isOld)) {
      return describe("Stalled", "failure", `Nothing has become final since ${block}. New payments must wait.`);
    }
    return this.#hasRisen ? { ...CHECKING, label: "Live", level: "success" } : CHECKING;
  }
}
