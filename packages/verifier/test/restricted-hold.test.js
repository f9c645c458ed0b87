// Tests what a restricted gateway's refusal of a hold's proof shows after the request's expiry.
import assert from "node:assert/strict";
import { test } from "node:test";
import { VerifierError } from "@tilbury/verifier";
import { waitForHold } from "../hold.js";

const HEIGHT = 100;
const REFUSAL_COUNT = 3;

for (const [name, receiptIds, searchedHeight, expectedStatus] of [
  ["that is current denies the placement", [], HEIGHT, "expired"],
  ["that lags denies the placement", [], HEIGHT - 5, "placed"],
  ["proves the placement", ["terms"], HEIGHT, "placed"],
  ["proves the placement and the end", ["terms", "end"], HEIGHT, "expired"],
]) {
  test(`if a backend ${name}, refusals and then a proof of the open hold give ${expectedStatus}`, async () => {
    const nowMs = Date.now();
    let requestCount = 0;
    const client = {
      getStatus: () => ({ finalized_timestamp_ms: 0, slot_duration_ms: 750 }),
      getState: () => new Uint8Array(),
      parseHoldRequest: () => ({ expiresMs: nowMs - 5_000, transfer: {}, receiptId: "terms", endReceiptId: "end" }),
      fetchAccount: async () => ({ height: HEIGHT, timestamp_ms: nowMs }),
      fetchReceipt: async (_, id, { onDenial } = {}) => (receiptIds.includes(id) ? { id } : (onDenial?.([1, searchedHeight]), null)),
      async fetchHoldOutcome() {
        if ((requestCount += 1) > REFUSAL_COUNT) return { status: "placed" };
        throw new VerifierError({ message: "forbidden", recovery: "change_gateway", code: "forbidden" });
      },
    };
    assert.equal((await waitForHold(client, ["gateway"], "request", { estimateTimeMs: () => nowMs })).status, expectedStatus);
  });
}
