// Tests the orders that a payer signs on a chain that an earlier release has used.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LightClient } from "@tilbury/verifier";
import { signPayment } from "@tilbury/verifier/pay";

const DAY_MS = 24 * 3_600_000;
const { genesis } = JSON.parse(readFileSync(new URL("../../../test-vectors/chain.json", import.meta.url)));
const startTimeMs = genesis.parameters.genesis_time_ms;
const signer = { publicKey: new Uint8Array(32).fill(1), sign: async () => new Uint8Array(64) };

const timeMs = startTimeMs + DAY_MS;
const assets = [{ code: genesis.assets[0].code, decimals: 2, fee: "0.01", account_price: "0.10" }];

/** Returns a UUIDv7 with the Unix time `idTimeMs`. */
function formatTimedId(idTimeMs) {
  const digits = idTimeMs.toString(16).padStart(12, "0");
  return `${digits.slice(0, 8)}-${digits.slice(8)}-7000-8000-000000000000`;
}

/** Returns the changeover of the signer on the chain of `client`, which lists `name`. The domains are those of docs/specification/protocol.md. */
function buildChangeover(client, name) {
  const hash = (...parts) => createHash("sha256").update(Buffer.concat(parts.map((part) => Buffer.from(part)))).digest();
  const keyId = hash([37], [0, 0, 0, 0], name).subarray(0, 16);
  const digest = hash([38], signer.publicKey, keyId).subarray(0, 8).toString("hex");
  const account = client.formatAddress(signer.publicKey);
  return JSON.stringify({ format_version: 1, chain_id: client.getStatus().chain_id, account, earlier_keys: digest });
}

for (const nameSuffix of ["", " (from an export)"]) {
  for (const [version, idempotencyKey, earlierName, expectedCode] of [
    [5, formatTimedId(timeMs), undefined, undefined],
    [5, "order-1", undefined, "unsupported_version"],
    [6, "order-1", undefined, "changeover_required"],
    [6, "order-1", "order-1", "earlier_order"],
    [6, formatTimedId(timeMs), formatTimedId(timeMs), "earlier_order"],
    [6, "order-2", "order-1", undefined],
    [6, "order-without-a-confirmation", "order-1", "key_price"],
    [6, formatTimedId(timeMs + 300_001), undefined, "future_id"],
  ]) {
    test(`${idempotencyKey} on "chain${nameSuffix}" of version ${version}, after ${earlierName}, has the error ${expectedCode}`, async (context) => {
      const client = await LightClient.create({ genesis: JSON.stringify({ ...genesis, network_name: `chain${nameSuffix}` }) });
      const status = client.getStatus();
      const block = { timestamp_ms: timeMs, account: { outgoing_sequence: 0 }, governance: { assets } };
      context.mock.method(Date, "now", () => timeMs);
      context.mock.method(client, "getStatus", () => ({ ...status, protocol_version: version, finalized_timestamp_ms: timeMs }));
      for (const method of ["startFromCheckpoint", "fetchAccount", "fetchGovernance"]) context.mock.method(client, method, async () => block);
      const transfer = { recipient: client.formatAddress(new Uint8Array(32).fill(2)), asset: genesis.assets[0].code, amount: "1" };
      const changeover = earlierName && buildChangeover(client, earlierName);
      const result = signPayment(client, ["gateway"], signer, { ...transfer, idempotencyKey, changeover, acceptsKeyPrice: idempotencyKey === "order-2" });
      if (expectedCode) await assert.rejects(result, { code: expectedCode });
      else assert.equal((await result).isIdEnforced, changeover !== undefined);
    });
  }
}
