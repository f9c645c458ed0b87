// Tests the records that the till of release 0.5.0 has stored. crates/tilbury/tests/fixtures/README.md describes them.
import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LightClient } from "@tilbury/verifier";
import { Till } from "@tilbury/verifier/till";
import { createLane } from "./scripted-lane.js";

const readFixture = (name) => readFileSync(new URL(`../../../crates/tilbury/tests/fixtures/clients-0.5.0/${name}`, import.meta.url), "utf8");
const fixture = JSON.parse(readFixture("npm-till.json"));

test("the records and the client state of release 0.5.0 are read without an option, and nothing is saved", async () => {
  const { address, lane, records, clientState, invoices, payments, totals } = fixture;
  const genesis = readFixture("genesis.json");
  const client = await LightClient.create({ genesis, state: Buffer.from(clientState, "base64") });
  const till = new Till(client, { genesis, address, lane, records, saveRecords: () => assert.fail("the records are saved") });
  assert.deepEqual([till.listPayments(), till.computeTotals()], [payments, totals]);
  const currentInvoices = invoices.map(({ reference }) => till.getInvoice(reference));
  assert.deepEqual(currentInvoices.map(({ status }) => status), ["recorded", "recorded", "cancelled", "unknown", "unknown"]);
  assert.deepEqual(currentInvoices.map(({ request }) => request), invoices.map(({ request }) => request));
  await assert.rejects(till.cancelInvoice("open"), /handlesRecordedSales/);
});

test("an open invoice of release 0.5.0 is recorded when it is paid", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  lane.timeMs = fixture.payments.at(-1).timestampMs + 10_000;
  for (const { reference, amount } of fixture.payments) payInvoice(reference, amount);
  await advanceTime(5_000);
  const records = new Map(fixture.records);
  records.set("progress", { ...records.get("progress"), identity: "c1/til1shop/0" });
  const till = startTill([{}], undefined, undefined, { records, saveRecords() {} });
  await advanceTime(5_000);
  payInvoice("late", "5.00");
  await advanceTime(2_000);
  assert.deepEqual([till.getInvoice("late").status, till.listUnsettledPayments().map(({ sequence }) => sequence)], ["recorded", [4]]);
});
