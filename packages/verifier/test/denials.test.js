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

for (const [gatewayUrls, isConclusion, expectedResult] of [
  [["denying", "proving"], false, RECEIPT],
  [["denying", "hung"], false, null],
  [["denying", "failing"], true, undefined],
  [["denying", "pruned"], true, null],
  [["pruned"], true, undefined],
  [["pruned"], false, null],
  [["later", "failing"], false, null],
  [["later"], true, undefined],
]) {
  test(`a ${isConclusion ? "conclusion" : "check"} at the gateways ${gatewayUrls} is ${JSON.stringify(expectedResult)}`, async () => {
    const [settlement, scope] = [{ gatewayUrls, reportError() {} }, { firstHeight: 10, lastHeight: 20, isConclusion, ...(!isConclusion && { blockCount: 10 }) }];
    assert.equal(await searchGateways(settlement, (url, onDenial) => ANSWERS[url](onDenial), scope), expectedResult);
  });
}
