// Passes the local clocks and a watcher's audits to the estimate of the chain's time. It is internal to the package.
import { applyRule } from "./index.js";

export const readLocalTime = () => ({ unixMs: Date.now(), monotonicMs: Math.floor(performance.now()) });

/**
 * Returns the local time, or that of the nearest gateway's clock if those of all gateways are on one side of it.
 * @param {import("./index.js").LightClient} client
 * @param {(string | URL)[]} gatewayUrls
 * @param {{ unixMs: number, monotonicMs: number }} [now]
 * @returns {{ unixMs: number, monotonicMs: number }}
 */
export function readCorrectedTime(client, gatewayUrls, now = readLocalTime()) {
  // A `Date` header has whole seconds.
  const timesMs = gatewayUrls.map((url) => Math.floor(client.estimateGatewayTimeMs(url)) + 1_000).filter((timeMs) => timeMs >= 0);
  if (timesMs.length === 0 || gatewayUrls.some((url) => client.confirmsLocalClock(url))) return now;
  return { ...now, unixMs: Math.min(Math.max(now.unixMs, Math.min(...timesMs)), Math.max(...timesMs)) };
}

export class ChainClock {
  #clock;
  /** @type {{ blockTimeMs: number }} It has the time of the newest audited block. */
  auditRecord;
  /** The number of gateways that the watcher has left since the first of the latest stale audits. */
  #staleTurnCount = 0;

  /** @param {number} slotDurationMs */
  constructor(slotDurationMs) {
    [this.#clock, this.auditRecord] = applyRule("create_clock", { slotDurationMs, pollingDelayMs: slotDurationMs, stopsInSuspension: true });
  }

  /**
   * @param {import("./watch.js").Update} update
   * @param {number} gatewayCount
   */
  recordUpdate({ audit, error }, gatewayCount) {
    if (audit && !audit.isStale) this.#staleTurnCount = 0;
    else if (audit || (error && this.#staleTurnCount > 0)) this.#staleTurnCount += 1;
    if (!audit) return;
    // If a gateway has the same time, an old block shows that the gateways are behind, and not that the local clock is ahead.
    const staleAge = this.#staleTurnCount >= gatewayCount && !audit.isClockConfirmed ? "old" : "old_at_one_gateway";
    const arrivalTime = { unixMs: audit.localTimeMs, monotonicMs: audit.arrivalTimeMs };
    [this.#clock, this.auditRecord] = applyRule("record_audit", this.#clock, this.auditRecord, audit.timestampMs, audit.isStale ? staleAge : "recent", arrivalTime);
  }

  /**
   * @param {import("./index.js").LightClient} client
   * @param {(string | URL)[]} gatewayUrls
   */
  recordGatewayClocks(client, gatewayUrls) {
    const now = readLocalTime();
    this.#clock = applyRule("set_clock_error", this.#clock, now.unixMs - readCorrectedTime(client, gatewayUrls, now).unixMs, now);
  }

  /** @returns {number} */
  estimateTimeMs() {
    return applyRule("estimate_time", this.#clock, readLocalTime());
  }

  /** @returns {number} The earliest time of a block whose audit counts every refund that is final now. */
  computeLaterBlockTimeMs() {
    return applyRule("compute_later_block_time", this.#clock, this.auditRecord, readLocalTime());
  }
}
