// Checks a till against its scripted chain, under seeded faults of its gateways and its clock.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

const SEED_COUNT = Number(process.env.SEED_COUNT ?? 10);
const STEP_COUNT = 80;

/**
 * @param {import("node:test").TestContext} context
 * @param {number} seed
 */
async function runSeed(context, seed) {
  let drawCount = 0;
  const choose = (values) => values[createHash("sha256").update(`${seed}/${drawCount++}`).digest().readUInt32LE() % values.length];
  const chooseSequences = (receipts) => receipts.map((_, index) => index + 1).filter(() => choose([true, false]));
  const { lane, startTill, payInvoice, refundPayment, advanceTime, waitForResult } = createLane(context, seed);
  const [gateways, references, refundedSequences] = [[{}, {}], [], new Set()];
  const till = startTill(gateways);
  const openInvoice = async () => {
    const { reference } = await till.openInvoice({ asset: "USD", amount: "5", reference: `I${references.length}`, expiresInS: 40 });
    references.push(reference);
    return reference;
  };
  const chooseOverpayment = () => choose(lane.incoming.filter((it) => it.transfer.amount.value === "9.00"))?.transfer.incoming_sequence;
  // A payment that precedes the first invoice has no nonce.
  const getPaidStatus = (sequence) => (lane.incoming[sequence - 1].transfer.reference.text === "none" ? "recorded" : "paid");
  const actions = [
    openInvoice,
    async () => payInvoice(await openInvoice(), choose(["5.00", "9.00"])),
    () => payInvoice(choose(references) ?? "none", choose(["5.00", "9.00"])),
    (sequence = chooseOverpayment()) => sequence && refundedSequences.add(sequence) && refundPayment(sequence, "9.00"),
    async (sequence = chooseOverpayment() ?? 0) => {
      const result = await waitForResult(till.acceptPayments(await openInvoice(), [sequence])).catch((error) => error);
      assert.ok(result.name === "InvoiceError" || (result.status === getPaidStatus(sequence) && !refundedSequences.has(sequence)), `payment ${sequence}`);
    },
    () => (lane.clockErrorMs = choose([0, 0, -40_000, 6_000, 300_000])),
  ];
  for (let step = 0; step < STEP_COUNT; step += 1) {
    await choose(actions)();
    Object.assign(choose([...gateways, {}, {}]), {
      isDown: choose([false, false, true]),
      delayMs: choose([25, 25, 900, 5_000]),
      lagMs: choose([0, 0, 5_000, 30_000]),
      missingIncoming: chooseSequences(lane.incoming),
      missingOutgoing: chooseSequences(lane.outgoing),
    });
    await advanceTime(choose([0, 500, 3_000, 12_000]));
  }
  Object.assign(choose(gateways), { isDown: false, delayMs: 25, lagMs: 0, missingIncoming: [], missingOutgoing: [] });
  await advanceTime(1_000_000);

  const payments = till.listPayments().sort((first, second) => first.sequence - second.sequence);
  const expectedPayments = lane.incoming.map((_, index) => [index + 1, refundedSequences.has(index + 1)]);
  assert.deepEqual(payments.map(({ sequence, refund }) => [sequence, Boolean(refund)]), expectedPayments);
  for (const { reference, status, expiresMs, sequence } of references.map((it) => till.getInvoice(it))) {
    const settlesInvoice = (it) => it.acceptedFor === reference || (it.reference === reference && it.amount === "5.00" && it.timestampMs <= expiresMs);
    assert.equal(status, payments.some(settlesInvoice) ? getPaidStatus(sequence) : "expired", reference);
  }
}

for (let seed = 0; seed < SEED_COUNT; seed += 1) {
  test(`with the faults of seed ${seed}, no payment or refund is lost, and none that is refunded is accepted`, (context) => runSeed(context, seed));
}

test("a hung spare gateway blocks no acceptance of an account that keeps sending", async (context) => {
  const { lane, startTill, payInvoice, refundPayment, advanceTime } = createLane(context);
  const till = startTill([{}, { isDown: true, delayMs: 5_000 }]);
  await till.openInvoice({ asset: "USD", amount: "5", reference: "A" });
  payInvoice("A", "6.00");
  let acceptance;
  while (lane.outgoing.length < 120) {
    // Payment 9 does not exist.
    refundPayment(9, "1.00");
    await advanceTime(250);
    if (lane.outgoing.length === 24) acceptance = till.acceptPayments("A").catch((error) => error);
  }
  assert.equal((await acceptance).status, "paid");
});
