// Tests that no restore, copy or second till releases goods again, whatever the gateways do.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

const openInvoice = (till, reference, options) => till.openInvoice({ asset: "USD", amount: "5", reference, ...options });
const listReasons = (till) => till.listPayments().map(({ parkedReason }) => parkedReason);
const listUnsettledSequences = (till) => till.listUnsettledPayments().map(({ sequence }) => sequence);

test("the records of every moment of a sale release nothing after a restore", async (context) => {
  const { startTill, payInvoice, advanceTime } = createLane(context);
  const states = [undefined];
  const till = startTill([{}], undefined, undefined, { saveState: (state) => void states.push(structuredClone(state)) });
  await advanceTime(1_000);
  await openInvoice(till, "A");
  payInvoice("A", "5.00");
  await advanceTime(2_000);
  assert.equal((await till.waitForOutcome("A")).status, "paid");
  const outcomes = new Set();
  for (const state of states) {
    const restoredTill = startTill([{}], state);
    await advanceTime(2_000);
    const status = await restoredTill.waitForOutcome("A").then((invoice) => invoice.status, () => "absent");
    outcomes.add(`${status}: ${listReasons(restoredTill)[0]}`);
  }
  assert.deepEqual([...outcomes], ["absent: unknown_sale", "recorded: recorded", "recorded: null"]);
});

test("a restored counter that repeats a reference releases nothing for the earlier payment", async (context) => {
  const { startTill, payInvoice, advanceTime } = createLane(context);
  await openInvoice(startTill([{}]), "A");
  payInvoice("A", "5.00");
  const till = startTill([{}]);
  await openInvoice(till, "A");
  await advanceTime(2_000);
  assert.deepEqual([till.getInvoice("A").status, listReasons(till)], ["open", ["unknown_sale"]]);
});

test("a payment without the nonce releases nothing, and an invoice without one is recorded", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{}]);
  await openInvoice(till, "A");
  assert.equal((await openInvoice(till, "B", { hasNonce: false })).paymentReference, "B");
  await assert.rejects(openInvoice(till, lane.paymentReferences.get("A"), { hasNonce: false }), /ends with a nonce/);
  await assert.rejects(openInvoice(till, "x".repeat(51)), /1 to 50 bytes/);
  await assert.rejects(openInvoice(till, "C", { expiresInS: 15 * 86_400 }), /up to 1209600/);
  lane.paymentReferences.clear();
  for (const reference of ["A", "B"]) payInvoice(reference, "5.00");
  await advanceTime(2_000);
  assert.deepEqual([listReasons(till), till.getInvoice("B").status], [["missing_nonce", "recorded"], "recorded"]);
});

test("a cancellation that a restore has lost releases nothing", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{ isDown: true }]);
  await openInvoice(till, "A");
  const backup = lane.savedState;
  await till.cancelInvoice("A");
  const restoredTill = startTill([{}], backup);
  payInvoice("A", "5.00");
  await advanceTime(2_000);
  assert.deepEqual(listReasons(restoredTill), ["recorded"]);
});

test("of a till, its running copy and a second till, only the first releases its sale, and none a capture", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  const secondTill = startTill([{}]);
  await openInvoice(secondTill, "A");
  const till = startTill([{ delayMs: 300 }]);
  await openInvoice(till, "A");
  const copy = startTill([{}], lane.savedState);
  for (const reference of ["A", "H"]) payInvoice(reference, "5.00");
  lane.incoming.at(-1).purpose = "capture";
  await advanceTime(3_000);
  assert.deepEqual([till, copy, secondTill].map(listReasons), [[null, "recorded"], ["recorded", "recorded"], ["unknown_sale", "recorded"]]);
});

test("an acceptance releases nothing for a payment that lost records can have accepted", async (context) => {
  const { lane, startTill, payInvoice, advanceTime, waitForResult } = createLane(context);
  const till = startTill([{}]);
  await openInvoice(till, "A");
  payInvoice("A", "6.00");
  await advanceTime(2_000);
  const backup = lane.savedState;
  assert.equal((await waitForResult(till.acceptPayments("A"))).status, "paid");
  for (const reference of ["A", "new"]) {
    const restoredTill = startTill([{}], backup);
    await openInvoice(restoredTill, reference);
    assert.equal((await waitForResult(restoredTill.acceptPayments(reference, [1]))).status, "recorded");
    assert.deepEqual(listUnsettledSequences(restoredTill), [1]);
  }
});

test("a recorded sale is listed and kept until it is delivered or refunded", async (context) => {
  const { lane, startTill, payInvoice, refundPayment, advanceTime } = createLane(context);
  const lostTill = startTill([{ isDown: true }]);
  for (const reference of ["A", "B"]) await openInvoice(lostTill, reference);
  const backup = lane.savedState;
  await openInvoice(lostTill, "C");
  for (const reference of ["A", "B", "C"]) payInvoice(reference, "5.00");
  const till = startTill([{}], backup);
  await advanceTime(2_000);
  assert.deepEqual([await till.prunePayments(Infinity), listUnsettledSequences(till)], [0, [1, 2, 3]]);
  for (const sequence of [1, 1, 3]) await till.markDelivered(sequence);
  refundPayment(2, "5.00");
  await advanceTime(10_000);
  await assert.rejects(till.markDelivered(2), /is refunded/);
  assert.deepEqual([till.getInvoice("A").status, listUnsettledSequences(till)], ["delivered", []]);
  assert.deepEqual(till.computeTotals(), { USD: { released: "15.00", parked: "0.00", refunded: "5.00" } });
  assert.equal(await till.prunePayments(Infinity), 3);
});

test("a program of release 0.5.0 gets an error, and reads its records", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  await openInvoice(startTill([{}]), "A");
  assert.notEqual(lane.savedState.identity, "c1/til1shop/0", "release 0.5.0 would accept these records");
  const errors = [];
  const state = { ...lane.savedState, identity: "c1/til1shop/0" };
  const till = startTill([{}], state, (error) => errors.push(error), { handlesRecordedSales: undefined });
  await advanceTime(100);
  assert.match(errors.join(), /handlesRecordedSales/);
  for (const promise of [openInvoice(till, "B"), till.waitForOutcome("A")]) await assert.rejects(promise, /handlesRecordedSales/);
  assert.equal(till.getInvoice("A").amount, "5.00");
});

test("the payments that release 0.5.0 has attributed to lost records stay parked", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  await openInvoice(startTill([{ isDown: true }]), "A");
  const till = startTill([{}], { ...lane.savedState, restoreEndSequence: 2 });
  for (const reference of ["H", "H"]) payInvoice(reference, "5.00");
  for (const receipt of lane.incoming) receipt.purpose = "capture";
  await advanceTime(2_000);
  assert.deepEqual(listReasons(till), ["possibly_released", "recorded"]);
});
