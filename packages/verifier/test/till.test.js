// Tests the till's rules against a scripted lane. verifier.test.js covers the proofs.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Till } from "@tilbury/verifier/till";

const genesis = JSON.stringify({ assets: [{ code: "USD", decimals: 2 }] });

/** Returns a till, its scripted lane, and a function that processes the lane up to the next audit or failure. */
function createTill({ state, lane = { timeMs: Date.now(), incoming: [], outgoing: [], withheldCount: 0 } } = {}) {
  const client = {
    getStatus: () => ({ chain_id: "c1", finalized_height: 1 }),
    getState: () => new Uint8Array(),
    fetchAccount: async () => ({
      timestamp_ms: lane.timeMs,
      account: { outgoing_sequence: lane.outgoing.length, lanes: [{ lane: 0, incoming_sequence: lane.incoming.length }] },
    }),
    fetchPayments: async (_, { fromSequence }) => lane.incoming.slice(fromSequence - 1, lane.incoming.length - lane.withheldCount),
    fetchOutgoingReceipts: async (_, { fromSequence }) => lane.outgoing.slice(fromSequence - 1),
  };
  const saveState = (value) => void (lane.savedState = JSON.parse(JSON.stringify(value)));
  const till = new Till(client, { genesis, address: "til1shop", lane: 0, state, saveState });
  const payInvoice = (text, value) => {
    const sequence = lane.incoming.length + 1;
    const transfer = { incoming_sequence: sequence, amount: { asset: "USD", value }, reference: { kind: "invoice", text } };
    lane.incoming.push({ id: `id${sequence}`, sender: "til1payer", timestamp_ms: lane.timeMs++, transfer });
  };
  const processLane = async () => {
    for await (const { payments } of till.followLane(["gateway"])) if (payments.length === 0) return;
  };
  return { till, lane, payInvoice, processLane };
}

test("each invoice has one outcome, and expires only once the lane is complete", async () => {
  const { till, lane, payInvoice, processLane } = createTill();
  const references = ["a b", "late", "cancelled"];
  const openInvoice = (reference) => till.openInvoice({ asset: "usd", amount: "5", reference, expiresInS: 60 });
  const [{ request, expiresMs, status }] = await Promise.all(references.map(openInvoice));
  assert.equal(request, `tilbury:til1shop?chain=c1&lane=0&asset=USD&amount=5.00&reference=a%20b&expires_ms=${expiresMs}`);
  await processLane();
  assert.deepEqual([status, till.getInvoice("late").status], ["unknown", "open"]);
  await till.cancelInvoice("cancelled");
  payInvoice("a b", "5.00");
  payInvoice("cancelled", "5.00");
  lane.timeMs = expiresMs + 5000;
  payInvoice("late", "5.00");
  lane.withheldCount = 3;
  await processLane();
  assert.notEqual(till.getInvoice("a b").status, "expired");
  lane.withheldCount = 0;
  await processLane();
  const outcomes = await Promise.all(references.map((reference) => till.waitForOutcome(reference)));
  assert.deepEqual(outcomes.map((invoice) => invoice.status), ["paid", "expired", "cancelled"]);
  assert.deepEqual(till.listPayments().map((payment) => payment.parkedReason), [null, "invoice_cancelled", "invoice_expired"]);
  await assert.rejects(till.cancelInvoice("a b"), /already paid/);
  await assert.rejects(openInvoice("late"), /already expired/);
  await assert.rejects(till.openInvoice({ asset: "USD", amount: "1.000" }), /at most 2 places/);
});

test("an invoice expires on a till whose clock is an hour ahead", async () => {
  const { till, lane, processLane } = createTill();
  for (const timeMs of [Date.now() - 3_600_000, Date.now() - 3_599_000]) {
    lane.timeMs = timeMs;
    await processLane();
  }
  const { reference, expiresMs } = await till.openInvoice({ asset: "USD", amount: "5", expiresInS: 60 });
  assert.ok(expiresMs < Date.now() - 3_000_000);
  lane.timeMs = expiresMs + 1;
  await processLane();
  assert.equal(till.getInvoice(reference).status, "expired");
});

test("parked payments are accepted or refunded, and pruning releases nothing again", async () => {
  const { till, lane, payInvoice, processLane } = createTill();
  await till.openInvoice({ asset: "USD", amount: "10", reference: "A" });
  payInvoice("A", "4.00");
  payInvoice("other", "1.00");
  await processLane();
  await assert.rejects(till.acceptPayments("A"), /below the price/);
  payInvoice("A", "7.00");
  const refund = { recipient: "til1payer", amount: { asset: "USD", value: "0.50" }, reference: { kind: "refund", hex: "id2" } };
  lane.outgoing.push({ id: "refund", result: "success", transfer: refund });
  await processLane();
  await assert.rejects(till.acceptPayments("A", [1, 2, 3]), /payment 2 is not parked/);
  assert.equal((await till.acceptPayments("A")).status, "paid");
  assert.deepEqual(till.computeTotals(), { USD: { released: "11.00", parked: "1.00", refunded: "0.50" } });
  assert.equal(await till.prunePayments(Infinity), 3);
  assert.throws(() => till.listPayments({ sinceMs: 0 }), /pruned/);

  const restarted = createTill({ state: lane.savedState, lane });
  payInvoice("A", "10.00");
  await restarted.processLane();
  assert.deepEqual(restarted.till.listPayments().map((it) => [it.sequence, it.parkedReason]), [[4, "invoice_already_paid"]]);
});
