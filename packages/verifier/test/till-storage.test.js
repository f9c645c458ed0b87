// Tests what a till saves and loads.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

/** Returns a key-value store that lists its records in reverse order. */
function createDatabase() {
  const database = { values: new Map(), writtenKeys: [], isFull: false };
  const saveRecords = async (records) => {
    await database.writeDelay;
    if (database.isFull) throw new Error("disk is full");
    for (const [key, value] of records) {
      database.writtenKeys.push(key);
      if (value === null) database.values.delete(key);
      else database.values.set(key, JSON.stringify(value));
    }
    if (records.some(([key]) => key === database.unacknowledgedKey)) {
      database.unacknowledgedKey = null;
      throw new Error("connection terminated during COMMIT");
    }
  };
  const openStorage = () => ({ records: [...database.values].reverse().map(([key, text]) => [key, JSON.parse(text)]), saveRecords });
  return Object.assign(database, { openStorage });
}

const openInvoice = (till, reference) => till.openInvoice({ asset: "USD", amount: "5", reference });

test("a sale saves only its own records, and a restart loads all", async (context) => {
  const [{ startTill, payInvoice, refundPayment, advanceTime }, database, gateway] = [createLane(context), createDatabase(), {}];
  const till = startTill([gateway], undefined, undefined, database.openStorage());
  for (let sequence = 1; sequence <= 12; sequence += 1) {
    database.writtenKeys = [];
    await openInvoice(till, `I${sequence}`);
    payInvoice(`I${sequence}`, "5.00");
    await advanceTime(1_000);
    assert.deepEqual(new Set(database.writtenKeys), new Set(["progress", `invoices/I${sequence}`, `payments/${sequence}`]));
  }
  refundPayment(7, "1.00");
  await advanceTime(10_000);
  assert.equal(await till.prunePayments(till.listPayments()[2].timestampMs), 2);
  gateway.isDown = true;
  const restartedTill = startTill([{}], undefined, undefined, database.openStorage());
  assert.deepEqual(restartedTill.listPayments(), till.listPayments());
  assert.deepEqual(restartedTill.computeTotals(), { USD: { released: "50.00", parked: "0.00", refunded: "1.00" } });
  await assert.rejects(openInvoice(restartedTill, "I1"), /already paid/);

  database.values.delete("invoices/I3");
  assert.throws(() => startTill([{}], undefined, undefined, database.openStorage()), /records have 11 invoices, expected 12/);
  database.values.delete("progress");
  assert.throws(() => startTill([{}], undefined, undefined, database.openStorage()), /records lack/);
  assert.throws(() => startTill([{}], undefined, undefined, { saveRecords() {} }), /must be passed together/);
});

test("a change is invisible until it is saved, and a failed save changes nothing", async (context) => {
  const [{ startTill, payInvoice, advanceTime }, database, errors] = [createLane(context), createDatabase(), []];
  const till = startTill([{}], undefined, (error) => errors.push(error.message), database.openStorage());
  await openInvoice(till, "A");
  await advanceTime(1_000);
  Object.assign(database, { isFull: true, writeDelay: new Promise((resolve) => setTimeout(resolve, 1_500)) });
  payInvoice("A", "5.00");
  for (const expectedErrors of [[], ["disk is full"]]) {
    await advanceTime(1_000);
    assert.deepEqual([till.getInvoice("A").status, till.listPayments(), errors], ["open", [], expectedErrors]);
  }
});

test("a whole state moves to records with the first successful save, and is then ignored", async (context) => {
  const [{ startTill }, database] = [createLane(context), createDatabase()];
  const state = JSON.parse(readFileSync(new URL("till-7d4f95d.json", import.meta.url)));
  const till = startTill([{}], state, undefined, database.openStorage());
  database.isFull = true;
  await assert.rejects(till.cancelInvoice("A"), /disk is full/);
  database.isFull = false;
  await till.cancelInvoice("A");
  const restartedTill = startTill([{}], state, undefined, database.openStorage());
  assert.deepEqual([restartedTill.getInvoice("A").status, restartedTill.listPayments().length], ["cancelled", 2]);
});

test("a state of release e9de842 keeps its invoices, totals, gap and unmatched refund as records", async (context) => {
  const [{ startTill }, database, gateways] = [createLane(context), createDatabase(), [{ isDown: true }]];
  const { state, totals } = JSON.parse(readFileSync(new URL("till-e9de842.json", import.meta.url)));
  await openInvoice(startTill(gateways, state, undefined, database.openStorage()), "new");
  const till = startTill(gateways, undefined, undefined, database.openStorage());
  const statuses = ["paid", "cancelled", "expired", "open"].map((reference) => till.getInvoice(reference).status);
  assert.deepEqual([statuses, till.computeTotals(), till.listGaps()], [["recorded", "cancelled", "expired", "unknown"], totals, [[1, 1]]]);
  assert.deepEqual(till.getInvoice("open").parkedPayments.map(({ amount }) => amount), ["7.00"]);
  assert.ok(database.values.has("unmatchedRefunds/refund"));
});

test("a save that commits and then rejects leaves records from which the till starts", async (context) => {
  const [{ startTill, payInvoice, advanceTime }, database, errors] = [createLane(context), createDatabase(), []];
  await openInvoice(startTill([{}], undefined, (error) => errors.push(error.message), database.openStorage()), "A");
  database.unacknowledgedKey = "payments/1";
  await advanceTime(1_000);
  payInvoice("A", "5.00");
  await advanceTime(2_000);
  const till = startTill([{}], undefined, undefined, database.openStorage());
  await advanceTime(2_000);
  assert.deepEqual([errors, till.getInvoice("A").status], [["connection terminated during COMMIT"], "recorded"]);
});

test("restored or lost records release no payment again, and none for a cancelled invoice", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, gateway] = [createLane(context), {}];
  const till = startTill([gateway]);
  await Promise.all([openInvoice(till, "A"), openInvoice(till, "B")]);
  const backup = lane.savedState;
  await advanceTime(1_000);
  payInvoice("A", "5.00");
  await advanceTime(2_000);
  await till.cancelInvoice("B");
  await advanceTime(1_000);
  assert.equal(till.getInvoice("A").status, "paid");
  gateway.isDown = true;

  const tills = [startTill([{}], backup), startTill([{}])];
  await openInvoice(tills[1], "A");
  await advanceTime(2_000);
  payInvoice("B", "5.00");
  for (const restartedTill of tills) {
    await openInvoice(restartedTill, "C");
    payInvoice("C", "5.00");
  }
  await advanceTime(2_000);
  const listReleased = (it) => it.listPayments().filter(({ parkedReason }) => parkedReason === null).map(({ reference }) => reference);
  assert.deepEqual(tills.map(listReleased), [["C"], ["C"]]);
});

test("the records of release adb43b4a keep their invoices, payments and totals", (context) => {
  const { records, invoices, payments, totals } = JSON.parse(readFileSync(new URL("till-adb43b4a.json", import.meta.url)));
  const till = createLane(context).startTill([{ isDown: true }], undefined, undefined, { records, saveRecords() {} });
  assert.deepEqual([till.listPayments(), till.computeTotals()], [payments, totals]);
  const statuses = invoices.map(({ reference }) => till.getInvoice(reference).status);
  assert.deepEqual(statuses, ["recorded", "recorded", "cancelled", "expired", "unknown"]);
  assert.deepEqual(till.getInvoice("open").parkedPayments, invoices.at(-1).parkedPayments);
});
