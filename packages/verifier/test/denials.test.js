// Tests which answers end a search of all gateways.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { searchGateways } from "../denials.js";

const RECEIPT = { id: "01" };
/** @type {Record<string, (onDenial: (heights: number[]) => void) => Promise<object | void>>} */
const ANSWERS = {
  denying: async (onDenial) => void onDenial([1, 20]),
  pruned: async (onDenial) => void onDenial([15, 20]),
  later: async (onDenial) => void onDenial([12, 22]),
  proving: () => setImmediate(RECEIPT),
  failing: () => Promise.reject(new Error("connection refused")),
  hung: () => new Promise(() => {}),
};

for (const [gatewayUrls, expectedResult] of [
  [["denying", "proving"], RECEIPT],
  [["hung", "proving"], RECEIPT],
  [["denying", "failing"], undefined],
  [["denying", "pruned"], null],
  [["pruned"], undefined],
  [["later"], undefined],
]) {
  test(`a search at the gateways ${gatewayUrls} is ${JSON.stringify(expectedResult)}`, async () => {
    const request = (url, onDenial) => ANSWERS[url](onDenial);
    assert.equal(await searchGateways({ gatewayUrls, reportError() {} }, request, { firstHeight: 10, lastHeight: 20 }), expectedResult);
  });
}
