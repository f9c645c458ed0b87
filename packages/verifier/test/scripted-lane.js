// A till that follows a scripted chain in virtual time.
import { setImmediate } from "node:timers/promises";
import { VerifierError, loadModule } from "@tilbury/verifier";
import { Till } from "@tilbury/verifier/till";

/**
 * @typedef {object} Gateway Its faults. Tests use the object in place of its URL.
 * @property {boolean} [isDown]
 * @property {number} [delayMs] The time of each answer.
 * @property {number} [lagMs] The age of its finalized block, beyond the usual.
 * @property {boolean} [sendsDate] The client sees its `Date` header.
 * @property {number} [clockErrorMs] The error of that header.
 * @property {number} [pageLength]
 * @property {number[]} [missingIncoming]
 * @property {number[]} [missingOutgoing]
 * @property {boolean} [claimsNextReceipt] It claims to retain the receipt after any that it refuses.
 */

// The compilation takes real time, which must not pass as virtual time.
await loadModule();

const STEP_MS = 25;
const SLOT_DURATION_MS = 750;
const TRUSTING_PERIOD_MS = 14 * 24 * 3_600_000;
const genesis = JSON.stringify({ assets: [{ code: "USD", decimals: 2 }] });

/** @param {object} lane */
function createClient(lane) {
  let finalizedTimeMs = 0;
  const answer = (getResult) => async (gateway, request) => {
    await new Promise((resolve) => setTimeout(resolve, gateway.delayMs ?? STEP_MS));
    if (gateway.isDown) throw new VerifierError({ message: "gateway is down", recovery: "change_gateway" });
    const result = getResult(gateway, request);
    finalizedTimeMs = Math.max(finalizedTimeMs, ...[result].flat().map((it) => it.timestamp_ms ?? 0));
    return result;
  };
  const readPage = (receipts, missing = [], fromSequence, pageLength = 256) => {
    if (missing.includes(fromSequence)) throw new VerifierError({ message: "pruned", recovery: "change_gateway", code: "pruned" });
    return receipts.slice(fromSequence - 1, Math.min(fromSequence + pageLength, ...missing.filter((it) => it > fromSequence)) - 1);
  };
  return {
    getStatus: () => ({ chain_id: "c1", finalized_height: 1, finalized_timestamp_ms: finalizedTimeMs, slot_duration_ms: lane.chainSlotDurationMs, is_frozen: lane.isFrozen, expiry_ms: finalizedTimeMs + TRUSTING_PERIOD_MS }),
    getState: () => new Uint8Array(),
    startFromCheckpoint: async () => {},
    estimateGatewayTimeMs: ({ sendsDate = false, clockErrorMs = 0 }) => (sendsDate ? lane.timeMs - (lane.timeMs % 1_000) + clockErrorMs : NaN),
    fetchClaim: async (_, height) => ({ height }),
    confirmsLocalClock: ({ sendsDate = false, clockErrorMs = 0 }) => sendsDate && lane.clockErrorMs === clockErrorMs,
    fetchGovernance: answer(() => ({ governance: { assets: [...JSON.parse(genesis).assets, { code: "EUR", decimals: 2 }] } })),
    fetchAccount: answer(({ lagMs = 0 }) => {
      const slotStartMs = lane.timeMs - (lane.timeMs % (lane.slotDurationMs ?? 1));
      const timeMs = (lane.stallTimeMs ?? slotStartMs) - 2 * lane.chainSlotDurationMs - lagMs;
      const countReceipts = (receipts) => receipts.filter((it) => it.timestamp_ms < timeMs).length;
      const lanes = [{ lane: 0, incoming_sequence: countReceipts(lane.incoming) }];
      const account = { outgoing_sequence: countReceipts(lane.outgoing), lanes };
      return { height: Math.floor(timeMs / lane.chainSlotDurationMs), timestamp_ms: timeMs, account };
    }),
    fetchPayments: answer((it, { fromSequence }) => readPage(lane.incoming, it.missingIncoming, fromSequence, it.pageLength)),
    fetchOutgoingReceipts: answer((it, { fromSequence }) => readPage(lane.outgoing, it.missingOutgoing, fromSequence)),
    fetchFirstRetainedSequence: answer((gateway, stream) => {
      if (gateway.claimsNextReceipt) return stream.fromSequence + 1;
      const missing = gateway[stream.lane === undefined ? "missingOutgoing" : "missingIncoming"] ?? [];
      let sequence = stream.fromSequence ?? Math.max(1, ...missing);
      while (missing.includes(sequence)) sequence += 1;
      // The real method verifies an account proof that counts the earlier receipts.
      const lastMissingReceipt = lane[stream.lane === undefined ? "outgoing" : "incoming"][sequence - 2];
      finalizedTimeMs = Math.max(finalizedTimeMs, lastMissingReceipt?.timestamp_ms ?? 0);
      return sequence;
    }),
  };
}

/**
 * Replaces the clocks and the jitter, and returns the chain and the functions that drive it.
 * @param {import("node:test").TestContext} context
 * @param {number} [jitterSeed]
 */
export function createLane(context, jitterSeed = 0) {
  const lane = { timeMs: 1_800_000_000_000, chainSlotDurationMs: SLOT_DURATION_MS, clockErrorMs: 0, suspendedMs: 0, incoming: [], outgoing: [], paymentReferences: new Map() };
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(Date, "now", () => lane.timeMs + lane.clockErrorMs);
  context.mock.method(performance, "now", () => lane.timeMs - lane.suspendedMs);
  let jitter = jitterSeed * Math.PI;
  context.mock.method(Math, "random", () => (jitter = (jitter + Math.SQRT2) % 1));
  /** @param {number} durationMs */
  const advanceTime = async (durationMs) => {
    for (const endTimeMs = lane.timeMs + durationMs; lane.timeMs < endTimeMs; await setImmediate()) {
      lane.timeMs += STEP_MS;
      context.mock.timers.tick(STEP_MS);
    }
  };
  return {
    lane,
    advanceTime,
    /** @param {Gateway[]} gateways @param {object} [state] @param {(error: Error) => void} [onError] @param {object} [options] */
    startTill(gateways, state, onError, options) {
      const saveState = (value) => void (lane.savedState = JSON.parse(JSON.stringify(value)));
      const till = new Till(createClient(lane), { genesis, address: "til1shop", lane: 0, state, handlesRecordedSales: true, ...(!options?.saveRecords && { saveState }), ...options });
      till.openInvoice = async (terms) => {
        const invoice = await Till.prototype.openInvoice.call(till, terms);
        lane.paymentReferences.set(invoice.reference, invoice.paymentReference);
        return invoice;
      };
      (async (updates) => {
        while (!(await updates.next()).done);
      })(till.followLane(gateways)).catch(onError);
      return till;
    },
    /** Advances the time until `promise` has settled, and returns it. @param {Promise<unknown>} promise */
    async waitForResult(promise) {
      let isSettled = false;
      Promise.allSettled([promise]).then(() => (isSettled = true));
      while (!isSettled) await advanceTime(STEP_MS);
      return promise;
    },
    /** Pays the latest request for the invoice `name`, or else uses `name` as the reference. @param {string} name @param {string} value */
    payInvoice(name, value) {
      const text = lane.paymentReferences.get(name) ?? name;
      const sequence = lane.incoming.length + 1;
      const transfer = { incoming_sequence: sequence, amount: { asset: "USD", value }, reference: { kind: "invoice", text } };
      lane.incoming.push({ id: `id${sequence}`, sender: "til1payer", timestamp_ms: lane.timeMs - 1_500, transfer });
    },
    /** @param {number} sequence @param {string} value */
    refundPayment(sequence, value) {
      const transfer = { recipient: "til1payer", amount: { asset: "USD", value }, reference: { kind: "refund", hex: `id${sequence}` } };
      lane.outgoing.push({ id: `refund${lane.outgoing.length + 1}`, result: "success", timestamp_ms: lane.timeMs - 1_500, transfer });
    },
  };
}
