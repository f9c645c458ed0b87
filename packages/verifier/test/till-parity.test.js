// Tests the till in the cases that the tests of the Rust terminal cover too.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

const openInvoice = (till, reference) => till.openInvoice({ asset: "USD", amount: "5", reference });

for (let stallMs = 30_000; stallMs < 35_000; stallMs += 1_000) {
  test(`after a stall of ${stallMs} ms, a till leaves two gateways that are cut off within 14 s`, async (context) => {
    const [{ lane, startTill, payInvoice, advanceTime }, gateways] = [createLane(context), [{}, {}, {}]];
    const till = startTill(gateways);
    await openInvoice(till, "A");
    await advanceTime(2_000);
    lane.stallTimeMs = lane.timeMs;
    await advanceTime(stallMs);
    lane.stallTimeMs = undefined;
    for (const gateway of gateways.slice(0, 2)) Object.assign(gateway, { lagMs: stallMs, pageLength: 0 });
    payInvoice("A", "5.00");
    await advanceTime(14_000);
    assert.equal(till.getInvoice("A").status, "paid");
  });
}

test("a new till releases a payment whose block has a timestamp from before its start", async (context) => {
  const { lane, startTill, payInvoice, advanceTime, waitForResult } = createLane(context);
  const till = startTill([{}]);
  const { reference } = await waitForResult(openInvoice(till));
  payInvoice(reference, "5.00");
  lane.incoming[0].timestamp_ms -= 3_000;
  await advanceTime(2_000);
  assert.equal(till.getInvoice(reference).status, "paid");
});

test("the refund of an accepted payment's excess is listed after the next audit", async (context) => {
  const { startTill, payInvoice, refundPayment, advanceTime, waitForResult } = createLane(context);
  const till = startTill([{}]);
  await openInvoice(till, "A");
  await advanceTime(2_000);
  payInvoice("A", "6.00");
  await advanceTime(2_000);
  await waitForResult(till.acceptPayments("A"));
  refundPayment(1, "1.00");
  await advanceTime(7_000);
  assert.equal(till.listPayments()[0].refund.amount, "1.00");
});

test("an abandoned payment that is repeated with another ID releases nothing again", async (context) => {
  const { lane, startTill, payInvoice, advanceTime } = createLane(context);
  await openInvoice(startTill([{}], undefined, () => {}), "A");
  await advanceTime(2_000);
  payInvoice("A", "5.00");
  await advanceTime(2_000);
  lane.isFrozen = true;
  await advanceTime(6_000);
  [lane.isFrozen, lane.incoming[0]] = [false, { ...lane.incoming[0], id: "repetition" }];
  const till = startTill([{}], lane.savedState);
  await advanceTime(10_000);
  assert.deepEqual(till.listPayments().map(({ id, parkedReason }) => [id, parkedReason]), [["repetition", "invoice_already_paid"]]);
});
