// Tests the cases in which the till must decide as the Rust terminal does.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

test("a capture is recorded without an invoice, and is compared with one that it names", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{}]);
  await till.openInvoice({ asset: "USD", amount: "5", reference: "A" });
  for (const reference of ["pump-3", "none", "A"]) payInvoice(reference, "4.00");
  for (const receipt of lane.incoming) receipt.purpose = "capture";
  lane.incoming[1].transfer.reference = null;
  await advanceTime(1_000);
  assert.deepEqual(till.listPayments().map(({ parkedReason }) => parkedReason), ["recorded", "recorded", "wrong_amount"]);
});

test("an invoice reference that is not text names an unknown invoice", async (context) => {
  const { startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{}]);
  payInvoice(null, "4.00");
  await advanceTime(1_000);
  assert.equal(till.listPayments()[0].parkedReason, "unknown_invoice");
});

test("amounts above 53 bits are compared exactly", async (context) => {
  const { startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{}]);
  await till.openInvoice({ asset: "USD", amount: "184467440737095516.15", reference: "A" });
  for (const cents of [14, 15]) payInvoice("A", `184467440737095516.${cents}`);
  await advanceTime(1_000);
  assert.deepEqual(till.listPayments().map(({ parkedReason }) => parkedReason), ["wrong_amount", null]);
});

for (const slotDurationMs of [250, 5_000]) {
  test(`with slots of ${slotDurationMs} ms, an invoice is open and has its lifetime`, async (context) => {
    const { lane, startTill, advanceTime } = createLane(context);
    lane.chainSlotDurationMs = slotDurationMs;
    const till = startTill([{}]);
    await advanceTime(1_000);
    const { status, expiresMs } = await till.openInvoice({ asset: "USD", amount: "5", expiresInS: 60 });
    assert.deepEqual([status, expiresMs - lane.timeMs], ["open", 60_000]);
  });
}
