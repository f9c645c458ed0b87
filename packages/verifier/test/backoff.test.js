// Tests the backoff that a gateway's proxy requests.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LightClient } from "@tilbury/verifier";

const { instance } = await WebAssembly.instantiate(readFileSync(new URL("../verifier.wasm", import.meta.url)));
const cases = [
  [429, "3", 3_000, "rate_limited"],
  [429, undefined, 500, "rate_limited"],
  [429, "invalid", 500, "rate_limited"],
  [503, "Fri, 01 Jan 2100 00:00:00 GMT", 60_000, "overloaded"],
  [503, undefined, 0, null],
];

for (const [index, [status, retryAfter, expectedDelayMs, code]] of cases.entries()) {
  test(`status ${status} with Retry-After ${retryAfter} stops the requests to one gateway for ${expectedDelayMs} ms`, async (context) => {
    let timeMs = 0;
    context.mock.method(performance, "now", () => timeMs);
    context.mock.method(Math, "random", () => 0);
    const headers = retryAfter ? { "retry-after": retryAfter } : {};
    const { mock } = context.mock.method(globalThis, "fetch", async () => new Response("busy", { status, headers }));
    const [client, gatewayUrl] = [new LightClient(instance), `http://127.0.0.1/v1/gateway-${index}`];
    await assert.rejects(client.submitTransaction(gatewayUrl, "00"), { code });
    await assert.rejects(client.fetchFirstRetainedSequence(`${gatewayUrl}-other`, { address: "til1shop" }), { code });
    assert.equal(mock.callCount(), 2);
    for (; timeMs <= expectedDelayMs; timeMs += 250) {
      await assert.rejects(client.fetchFirstRetainedSequence(gatewayUrl, { address: "til1shop" }), { code, recovery: "change_gateway" });
      assert.equal(mock.callCount(), timeMs < expectedDelayMs ? 2 : 3, `at ${timeMs} ms`);
    }
  });
}
