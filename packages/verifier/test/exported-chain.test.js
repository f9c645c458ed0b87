// Tests the orders that a payer signs on a chain that starts from an exported state.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LightClient } from "@tilbury/verifier";
import { signPayment } from "@tilbury/verifier/pay";

const DAY_MS = 24 * 3_600_000;
const { genesis } = JSON.parse(readFileSync(new URL("../../../test-vectors/chain.json", import.meta.url)));
const startTimeMs = genesis.parameters.genesis_time_ms;
const signer = { publicKey: new Uint8Array(32).fill(1), sign: async () => new Uint8Array(64) };

for (const [nameSuffix, deadlineDayCount, acceptsHistoryGap, expectedCode] of [
  [" (from an export)", 14, undefined, "history_gap"],
  [" (from an export)", 14, true, undefined],
  [" (from an export)", 15, undefined, undefined],
  ["", 14, undefined, undefined],
]) {
  const name = `"chain${nameSuffix}", with a deadline after ${deadlineDayCount} days and acceptsHistoryGap ${acceptsHistoryGap}`;
  test(`a keyed payment on ${name}, has the error ${expectedCode}`, async (context) => {
    const client = await LightClient.create({ genesis: JSON.stringify({ ...genesis, network_name: `chain${nameSuffix}` }) });
    const [timeMs, status] = [startTimeMs + DAY_MS, client.getStatus()];
    const block = { timestamp_ms: timeMs, account: { outgoing_sequence: 0 } };
    context.mock.method(Date, "now", () => timeMs);
    context.mock.method(client, "getStatus", () => ({ ...status, protocol_version: 5, finalized_timestamp_ms: timeMs }));
    for (const method of ["startFromCheckpoint", "fetchAccount", "fetchGovernance"]) context.mock.method(client, method, async () => block);
    const transfer = { recipient: client.formatAddress(new Uint8Array(32).fill(2)), asset: genesis.assets[0].code, amount: "1" };
    const order = { ...transfer, idempotencyKey: "order-1", deadlineMs: startTimeMs + deadlineDayCount * DAY_MS, acceptsHistoryGap };
    const result = signPayment(client, ["gateway"], signer, order);
    if (expectedCode) await assert.rejects(result, { code: expectedCode });
    else assert.equal((await result).keyedFields.key.name, "order-1");
  });
}
