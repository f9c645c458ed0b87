// Tests a till that is recovered from an abandoned fork.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

const describePayments = (payments) => payments.map(({ sequence, id, parkedReason }) => [sequence, id, parkedReason]);

/** Releases the payments "common", "moved" and "abandoned", freezes the till, and leaves only the first in the lane. */
async function freezeTill({ lane, startTill, payInvoice, advanceTime }) {
  const till = startTill([{}], undefined, () => {});
  for (const reference of ["common", "moved", "abandoned"]) {
    await till.openInvoice({ asset: "USD", amount: "5", reference });
    payInvoice(reference, "5.00");
    lane.incoming.at(-1).id = reference;
    await advanceTime(2_000);
  }
  lane.isFrozen = true;
  await advanceTime(6_000);
  lane.isFrozen = false;
  return { till, forkPayments: lane.incoming.splice(1) };
}

test("a recovered till processes the continuing chain's payments with used numbers, and none twice", async (context) => {
  const fixture = createLane(context);
  const [{ lane, startTill, payInvoice, advanceTime }, { forkPayments }] = [fixture, await freezeTill(fixture)];
  payInvoice("other", "1.00");
  payInvoice("other", "2.00");
  lane.incoming.push({ ...forkPayments[0], transfer: { ...forkPayments[0].transfer, incoming_sequence: 4 } });
  await advanceTime(2_000);
  const till = startTill([{}], lane.savedState);
  await advanceTime(10_000);
  const expectedPayments = [[1, "common", null], [2, "id2", "unknown_invoice"], [3, "id3", "unknown_invoice"], [4, "moved", null]];
  assert.deepEqual(describePayments(till.listPayments()), expectedPayments);
  assert.deepEqual([describePayments(till.listAbandonedPayments()), till.getInvoice("moved").sequence], [[[3, "abandoned", null]], 4]);
  assert.deepEqual(till.computeTotals(), { USD: { released: "10.00", parked: "3.00", refunded: "0.00" } });
});

test("a recovered till whose lane has fewer payments counts none of the fork, and makes a new sale", async (context) => {
  const fixture = createLane(context);
  const { lane, startTill, payInvoice, advanceTime } = fixture;
  await freezeTill(fixture);
  const till = startTill([{}], lane.savedState);
  await advanceTime(10_000);
  assert.deepEqual([till.computeTotals().USD.released, till.listAbandonedPayments().length], ["5.00", 2]);
  await till.openInvoice({ asset: "USD", amount: "7", reference: "new" });
  payInvoice("new", "7.00");
  await advanceTime(2_000);
  assert.equal(till.getInvoice("new").status, "paid");
});

test("a recovered till processes the numbers of pruned fork payments, and no pruned payment again", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{}], undefined, () => {});
  for (const id of ["common", "moved", "abandoned"]) {
    payInvoice("H", "5.00");
    Object.assign(lane.incoming.at(-1), { id, purpose: "capture" });
  }
  await advanceTime(2_000);
  assert.equal(await till.prunePayments(Infinity), 3);
  lane.isFrozen = true;
  await advanceTime(6_000);
  const [moved] = lane.incoming.splice(1);
  lane.isFrozen = false;
  payInvoice("other", "1.00");
  lane.incoming.push({ ...moved, transfer: { ...moved.transfer, incoming_sequence: 3 } });
  await advanceTime(2_000);
  const recoveredTill = startTill([{}], lane.savedState);
  await advanceTime(10_000);
  assert.deepEqual(describePayments(recoveredTill.listPayments()), [[2, "id2", "unknown_invoice"]]);
});

for (const isPruned of [false, true]) {
  const kind = isPruned ? "pruned" : "stored";

  test(`a ${kind} payment that the continuing chain lacks is listed as abandoned, and its invoice is not paid`, async (context) => {
    const fixture = createLane(context);
    const [{ lane, startTill, payInvoice, advanceTime }, { till, forkPayments }] = [fixture, await freezeTill(fixture)];
    if (isPruned) assert.equal(await till.prunePayments(Infinity), 3);
    lane.incoming.push({ ...forkPayments[0] });
    const recoveredTill = startTill([{}], lane.savedState);
    await advanceTime(10_000);
    assert.deepEqual(recoveredTill.listAbandonedPayments().map(({ id, reference, amount }) => [id, reference, amount]), [["abandoned", "abandoned", "5.00"]]);
    payInvoice("other", "1.00");
    await advanceTime(2_000);
    const describeInvoice = (reference) => [recoveredTill.getInvoice(reference).status, recoveredTill.getInvoice(reference).sequence];
    assert.deepEqual(["moved", "abandoned"].map(describeInvoice), [["recorded", 2], ["unknown", undefined]]);
    lane.incoming.push({ ...forkPayments[1], transfer: { ...forkPayments[1].transfer, incoming_sequence: 4 } });
    await advanceTime(2_000);
    assert.deepEqual([describeInvoice("abandoned"), recoveredTill.listAbandonedPayments()], [["recorded", 4], []]);
  });

  test(`a ${kind} payment of a fork hides none with the same ID and amount for another invoice`, async (context) => {
    const fixture = createLane(context);
    const [{ lane, startTill, payInvoice, advanceTime }, { till }] = [fixture, await freezeTill(fixture)];
    if (isPruned) await till.prunePayments(Infinity);
    const recoveredTill = startTill([{}], lane.savedState);
    await advanceTime(10_000);
    await recoveredTill.openInvoice({ asset: "USD", amount: "5", reference: "new" });
    payInvoice("new", "5.00");
    lane.incoming.at(-1).id = "moved";
    await advanceTime(2_000);
    assert.equal(recoveredTill.getInvoice("new").status, "paid");
  });

  test(`a ${kind} capture whose number is in a gap of the continuing chain is not released again`, async (context) => {
    const { lane, startTill, payInvoice, advanceTime } = createLane(context);
    const appendCapture = (id) => (payInvoice("H", "5.00"), Object.assign(lane.incoming.at(-1), { id, purpose: "capture" }));
    const till = startTill([{}], undefined, () => {});
    appendCapture("moved");
    await advanceTime(2_000);
    if (isPruned) await till.prunePayments(Infinity);
    lane.isFrozen = true;
    await advanceTime(6_000);
    [lane.isFrozen, lane.incoming] = [false, []];
    ["other", "moved"].forEach(appendCapture);
    await advanceTime(2_000);
    const recoveredTill = startTill([{ missingIncoming: [1] }], lane.savedState);
    await advanceTime(10_000);
    assert.deepEqual(describePayments(recoveredTill.listPayments()), isPruned ? [] : [[2, "moved", "recorded"]]);
  });
}

test("pruning forgets the IDs of payments from before the trusting period, and a recovery does not reach them", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{}], undefined, () => {});
  for (const delayMs of [15 * 24 * 3_600_000, 0]) {
    payInvoice("H", "5.00");
    lane.incoming.at(-1).purpose = "capture";
    await advanceTime(2_000);
    assert.equal(await till.prunePayments(Infinity), 1);
    lane.timeMs += delayMs;
  }
  lane.isFrozen = true;
  await advanceTime(6_000);
  assert.deepEqual([lane.savedState.prunedPayments.map(({ id }) => id), lane.savedState.position.fromSequence], [["id2"], 2]);
});
