// Tests the till's rules against a scripted lane. verifier.test.js covers the proofs.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { createLane } from "./scripted-lane.js";

const HOUR_MS = 3_600_000;

/** Registers an expected failure: `checkOutcome` returns whether the outcome is right. */
function testKnownIssue(name, checkOutcome) {
  test(name, async (context) => assert.equal(await checkOutcome(context), false, `${name} no longer fails`));
}

/** Returns the time for which a new invoice with `expiresInS` 60 can be paid, in seconds. */
async function measureLifetime(till, lane) {
  return Math.floor(((await till.openInvoice({ asset: "USD", amount: "5", expiresInS: 60 })).expiresMs - lane.timeMs + 10) / 1000);
}

test("each invoice has one outcome, and expires only once the lane is complete", async (context) => {
  const [{ startTill, payInvoice, advanceTime }, gateway] = [createLane(context), {}];
  const [till, references] = [startTill([gateway]), ["a b", "late", "cancelled"]];
  const openInvoice = (reference) => till.openInvoice({ asset: "usd", amount: "5", reference, expiresInS: 60 });
  const [{ request, paymentReference, expiresMs, status }] = await Promise.all(references.map(openInvoice));
  assert.equal(request, `tilbury:til1shop?chain=c1&lane=0&asset=USD&amount=5.00&reference=a%20b~${paymentReference.slice(-13)}&expires_ms=${expiresMs}`);
  await advanceTime(1_000);
  assert.deepEqual([status, till.getInvoice("late").status], ["unknown", "open"]);
  await till.cancelInvoice("cancelled");
  gateway.pageLength = 0;
  payInvoice("a b", "5.00");
  payInvoice("cancelled", "5.00");
  await advanceTime(65_000);
  payInvoice("late", "5.00");
  assert.equal(till.getInvoice("a b").status, "unknown");
  delete gateway.pageLength;
  await advanceTime(5_000);
  const outcomes = await Promise.all(references.map((reference) => till.waitForOutcome(reference)));
  assert.deepEqual(outcomes.map((invoice) => invoice.status), ["paid", "expired", "cancelled"]);
  assert.deepEqual(till.listPayments().map((payment) => payment.parkedReason), [null, "invoice_cancelled", "invoice_expired"]);
  await assert.rejects(till.cancelInvoice("a b"), /already paid/);
  await assert.rejects(openInvoice("late"), /already expired/);
  await assert.rejects(till.openInvoice({ asset: "USD", amount: "1.000" }), /at most 2 places/);
});

test("an invoice expires on a till whose clock is an hour ahead, and a suspension shortens none", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  lane.clockErrorMs = HOUR_MS;
  const till = startTill([{}, { isDown: true }]);
  await advanceTime(8_000);
  const { reference, status } = await till.openInvoice({ asset: "USD", amount: "5", expiresInS: 10 });
  assert.deepEqual([status, await measureLifetime(till, lane)], ["open", 60]);
  await advanceTime(17_000);
  assert.equal(till.getInvoice(reference).status, "expired");
  [lane.timeMs, lane.suspendedMs] = [lane.timeMs + HOUR_MS, HOUR_MS];
  assert.ok((await measureLifetime(till, lane)) >= 60);
});

test("the only gateway's lag is not taken for a clock that is ahead, if it has the same time", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  const till = startTill([{ lagMs: 30_000, sendsDate: true }]);
  await advanceTime(20_000);
  assert.equal(await measureLifetime(till, lane), 60);
});

test("neither a lagging gateway nor a stall shortens an invoice", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  const stalledGateway = {};
  const tills = [startTill([{ lagMs: 6_000 }, {}]), startTill([{ lagMs: 30_000 }, { delayMs: 4_000 }]), startTill([stalledGateway])];
  await advanceTime(1_000);
  [lane.stallTimeMs, stalledGateway.isDown] = [lane.timeMs, true];
  for (let second = 0; second < 40; second += 1) {
    stalledGateway.isDown = second < 30;
    for (const till of tills) assert.equal(await measureLifetime(till, lane), 60);
    await advanceTime(1_000);
  }
  assert.equal((await tills[2].openInvoice({ asset: "USD", amount: "5" })).status, "unknown");
});

test("a busy lane is audited on a slow link, and leaves a gateway that rations payments", async (context) => {
  const { startTill, payInvoice, advanceTime } = createLane(context);
  const tills = [startTill([{ delayMs: 900 }]), startTill([{ delayMs: 3_000, pageLength: 1 }, {}])];
  for (const till of tills) await till.openInvoice({ asset: "USD", amount: "5", reference: "A", expiresInS: 10 });
  for (let count = 0; count < 50; count += 1) {
    payInvoice("other", "1.00");
    await advanceTime(500);
  }
  assert.deepEqual(tills.map((till) => till.getInvoice("A").status), ["expired", "expired"]);
});

test("payments between gaps arrive, and a hung spare gateway delays no payment", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, spareGateway] = [createLane(context), { isDown: true }];
  for (let count = 0; count < 4; count += 1) payInvoice("old", "1.00");
  const till = startTill([{ missingIncoming: [1, 3] }, spareGateway]);
  await advanceTime(5_000);
  assert.deepEqual(lane.savedState.position, { fromSequence: 5, gaps: [[1, 1], [3, 3]] });
  spareGateway.delayMs = 5_000;
  for (let count = 3; count < 20; count += 1) {
    payInvoice("new", "1.00");
    await advanceTime(1_000);
    assert.equal(till.listPayments().length, count);
  }
});

test("the first invoice of a new till expires although earlier payments are pruned, but not if a later one is", async (context) => {
  const { startTill, payInvoice, advanceTime, waitForResult } = createLane(context);
  payInvoice("old", "1.00");
  const tills = [[1], [1, 2]].map((missingIncoming) => startTill([{ isDown: true }, { missingIncoming }]));
  const terms = { asset: "USD", amount: "1", expiresInS: 10 };
  const invoices = await waitForResult(Promise.all(tills.map((till) => till.openInvoice(terms)).concat(tills[0].openInvoice({ ...terms, reference: "old" }))));
  payInvoice("other", "1.00");
  await advanceTime(20_000);
  assert.deepEqual(tills.map((till, index) => till.getInvoice(invoices[index].reference).status), ["expired", "unknown"]);
  assert.equal(tills[0].getInvoice("old").status, "unknown", "a pruned payment can have the caller's own reference");
});

test("a first invoice with the caller's reference expires, unless a missing payment can have paid it", async (context) => {
  const { startTill, payInvoice, advanceTime, waitForResult } = createLane(context);
  payInvoice("old", "1.00");
  const tills = [[], [1], [1, 2]].map((missingIncoming) => startTill([{ isDown: true }, { missingIncoming }]));
  const openInvoice = (till) => waitForResult(till.openInvoice({ asset: "USD", amount: "5", reference: "A", expiresInS: 10 }));
  await openInvoice(tills[0]);
  await openInvoice(tills[2]);
  await advanceTime(5_000);
  assert.deepEqual(tills[1].listGaps(), [[1, 1]]);
  await openInvoice(tills[1]);
  payInvoice("other", "1.00");
  await advanceTime(20_000);
  assert.deepEqual(tills.map((till) => till.getInvoice("A").status), ["expired", "expired", "unknown"]);
});

test("the wait for the first count shortens no invoice", async (context) => {
  const { lane, startTill, waitForResult } = createLane(context);
  const { expiresMs } = await waitForResult(startTill([{ delayMs: 6_000 }]).openInvoice({ asset: "USD", amount: "5", expiresInS: 10 }));
  assert.equal(Math.floor((expiresMs - lane.timeMs) / 1000), 10);
});

test("every refund of a payment counts once, also those that release 0.3.0 passed over", async (context) => {
  const [{ lane, startTill, payInvoice, refundPayment, advanceTime }, gateway] = [createLane(context), {}];
  const till = startTill([gateway]);
  payInvoice("A", "90.00");
  await advanceTime(3_000);
  for (const amount of ["10.00", "10.00", "0.50"]) {
    refundPayment(1, amount);
    await advanceTime(10_000);
  }
  const [payment] = till.listPayments();
  assert.deepEqual(payment.refunds.map(({ amount }) => amount), ["10.00", "10.00", "0.50"]);
  assert.deepEqual([payment.refund, till.computeTotals().USD.refunded], [{ id: "refund1", amount: "20.50" }, "20.50"]);

  gateway.isDown = true;
  const payments = lane.savedState.payments.map(({ refunds, ...fields }) => ({ ...fields, refund: refunds[0] }));
  const upgradedTill = startTill([{}], { ...lane.savedState, payments });
  await advanceTime(10_000);
  assert.deepEqual(upgradedTill.listPayments(), [payment]);
});

test("the totals count the refund of a sale", async (context) => {
  const { startTill, payInvoice, refundPayment, advanceTime } = createLane(context);
  const till = startTill([{}]);
  await till.openInvoice({ asset: "USD", amount: "5", reference: "A" });
  payInvoice("A", "5.00");
  await advanceTime(10_000);
  refundPayment(1, "4.00");
  await advanceTime(10_000);
  assert.deepEqual(till.computeTotals(), { USD: { released: "5.00", parked: "0.00", refunded: "4.00" } });
  assert.equal(till.getInvoice("A").status, "paid");
});

test("a new till opens invoices at once if its gateways are down, and after 5 s if they hang", async (context) => {
  const { lane, startTill, waitForResult } = createLane(context);
  for (const [delayMs, expectedDelayS] of [[25, 0], [5_000, 5]]) {
    const [till, startTimeMs] = [startTill([{ isDown: true, delayMs }, { isDown: true, delayMs }]), lane.timeMs];
    for (let count = 0; count < 2; count += 1) await waitForResult(till.openInvoice({ asset: "USD", amount: "5" }));
    assert.equal(Math.floor((lane.timeMs - startTimeMs) / 1000), expectedDelayS);
  }
});

test("a second call of followLane replaces the first, so no payment counts twice", async (context) => {
  const errors = [];
  const { till, payInvoice, advanceTime, acceptPayment } = await parkOverpayment(context, [{}], 0, (error) => errors.push(error));
  (async (updates) => {
    while (!(await updates.next()).done);
  })(till.followLane([{}]));
  payInvoice("A", "5.00");
  await advanceTime(6_000);
  await assert.rejects(acceptPayment(3), /below the price/);
  assert.match(errors.join(), /has replaced this one/);
  assert.equal((await acceptPayment(2)).status, "paid");
});

test("parked payments are accepted or refunded, and pruning releases nothing again", async (context) => {
  const [{ lane, startTill, payInvoice, refundPayment, advanceTime, waitForResult }, gateway] = [createLane(context), {}];
  const till = startTill([gateway]);
  await till.openInvoice({ asset: "USD", amount: "10", reference: "A" });
  payInvoice("A", "4.00");
  payInvoice("other", "1.00");
  await advanceTime(1_000);
  await assert.rejects(till.acceptPayments("A"), /below the price/);
  payInvoice("A", "7.00");
  refundPayment(2, "0.50");
  await advanceTime(6_000);
  await assert.rejects(till.acceptPayments("A", [1, 2, 3]), /payment 2 is not parked/);
  assert.equal((await waitForResult(till.acceptPayments("A"))).status, "paid");
  assert.deepEqual(till.computeTotals(), { USD: { released: "11.00", parked: "1.00", refunded: "0.50" } });
  assert.equal(await till.prunePayments(Infinity), 2);
  refundPayment(2, "0.50");
  await advanceTime(60_000);
  assert.equal(await till.prunePayments(Infinity), 1);
  assert.throws(() => till.listPayments({ sinceMs: 0 }), /pruned/);
  assert.throws(() => till.computeTotals({ untilMs: lane.timeMs }), /pruned/);

  gateway.isDown = true;
  const restartedTill = startTill([{}], lane.savedState);
  payInvoice("A", "10.00");
  await advanceTime(1_000);
  assert.deepEqual(restartedTill.listPayments().map((it) => [it.sequence, it.parkedReason]), [[4, "invoice_already_paid"]]);
});

/** Returns a till that has parked payment 2, an overpayment of its open invoice A. Payment 1 names no invoice, so its acceptance is only recorded. */
async function parkOverpayment(context, gateways, clockErrorMs = 0, onError = undefined) {
  const fixture = createLane(context);
  fixture.lane.clockErrorMs = clockErrorMs;
  fixture.payInvoice("old", "20.00");
  const till = fixture.startTill(gateways, undefined, onError);
  await till.openInvoice({ asset: "USD", amount: "10", reference: "A" });
  await fixture.advanceTime(6_000);
  fixture.payInvoice("A", "100.00");
  await fixture.advanceTime(6_000);
  return { ...fixture, till, acceptPayment: (sequence) => fixture.waitForResult(till.acceptPayments("A", [sequence])) };
}

for (const [name, gateways, clockErrorMs, delayMs] of [
  ["just before the acceptance", [{}], 0, 0],
  ["that only the second gateway retains", [{ missingOutgoing: [1] }, {}], 0, 15_000],
  ["beside a permanent gap", [{ missingIncoming: [1] }], 0, 15_000],
  ["with a clock that is ahead", [{ missingIncoming: [1] }], 15_000, 15_000],
]) {
  test(`finds a refund ${name}`, async (context) => {
    const { refundPayment, advanceTime, acceptPayment } = await parkOverpayment(context, gateways, clockErrorMs);
    refundPayment(2, "100.00");
    await advanceTime(delayMs);
    await assert.rejects(acceptPayment(2), /payment 2 is not parked in USD, or is resolved/);
  });
}

test("an unexamined receipt prevents an acceptance until a gateway serves it, or it is skipped", async (context) => {
  const gateways = [{ missingOutgoing: [1, 2] }, { isDown: true, missingOutgoing: [2] }];
  const { till, refundPayment, advanceTime, acceptPayment } = await parkOverpayment(context, gateways);
  refundPayment(2, "100.00");
  refundPayment(9, "1.00");
  await advanceTime(15_000);
  await assert.rejects(acceptPayment(2), /outgoing receipts 1 to 2/);
  gateways[1].isDown = false;
  await assert.rejects(acceptPayment(2), /is resolved/);
  await assert.rejects(acceptPayment(1), /outgoing receipts 2 to 2/);
  await till.skipOutgoingReceipts(2, 2);
  assert.equal((await acceptPayment(1)).status, "recorded");
});

test("a refund applies to a payment that later fills a gap, and an older missing receipt blocks no later payment", async (context) => {
  const gateway = { missingIncoming: [1], missingOutgoing: [2] };
  const { payInvoice, refundPayment, advanceTime, acceptPayment } = await parkOverpayment(context, [gateway]);
  refundPayment(1, "20.00");
  refundPayment(9, "1.00");
  await advanceTime(6_000);
  Object.assign(gateway, { missingIncoming: [], missingOutgoing: [1, 2] });
  payInvoice("A", "11.00");
  await advanceTime(12_000);
  await assert.rejects(acceptPayment(1), /is resolved/);
  assert.equal((await acceptPayment(3)).status, "paid");
});

test("a frozen till opens and releases nothing, and never accepts the payments that it has parked", async (context) => {
  const errors = [];
  const { lane, till, payInvoice, acceptPayment, advanceTime } = await parkOverpayment(context, [{}], 0, (error) => errors.push(error.recovery));
  payInvoice("A", "10.00");
  lane.isFrozen = true;
  await assert.rejects(acceptPayment(2), /frozen/);
  await assert.rejects(till.openInvoice({ asset: "USD", amount: "1" }), /frozen/);
  await advanceTime(6_000);
  assert.deepEqual([errors, till.listPayments().length], [["import_checkpoint"], 2]);
  lane.isFrozen = false;
  await assert.rejects(acceptPayment(2), /abandoned fork/);
});

test("the totals name the pruned receipts that can be refunds", async (context) => {
  const gateway = { missingOutgoing: [1] };
  const { till, refundPayment, advanceTime } = await parkOverpayment(context, [gateway]);
  refundPayment(2, "100.00");
  await advanceTime(10_000);
  assert.match(till.computeTotals().USD.refundError, /outgoing receipts 1 to 1/);
  gateway.missingOutgoing = [];
  await advanceTime(10_000);
  assert.deepEqual(till.computeTotals(), { USD: { released: "0.00", parked: "120.00", refunded: "100.00" } });
});

for (const [name, isAbandoned, missingOutgoing] of [["forgets an abandoned", true, []], ["keeps a common", false, []], ["keeps a pruned", false, [1]]]) {
  test(`a recovered till ${name} refund, and expires only new invoices`, async (context) => {
    const { lane, till, startTill, refundPayment, advanceTime, waitForResult } = await parkOverpayment(context, [{}], 0, () => {});
    const terms = { asset: "USD", amount: "1", expiresInS: 30 };
    await till.openInvoice({ ...terms, reference: "old" });
    refundPayment(2, "100.00");
    await advanceTime(10_000);
    assert.equal(till.computeTotals().USD.refunded, "100.00");
    lane.isFrozen = true;
    await advanceTime(6_000);
    [lane.isFrozen, lane.outgoing] = [false, isAbandoned ? [] : lane.outgoing];
    const recoveredTill = startTill([{ missingOutgoing }], lane.savedState);
    await recoveredTill.openInvoice({ ...terms, reference: "new" });
    await advanceTime(60_000);
    const [{ refunded, refundError }, isPruned] = [recoveredTill.computeTotals().USD, missingOutgoing.length > 0];
    assert.deepEqual([refunded, refundError !== undefined], [isAbandoned || isPruned ? "0.00" : "100.00", isPruned]);
    assert.equal(recoveredTill.listPayments()[1].refund?.amount, isAbandoned ? undefined : "100.00");
    assert.deepEqual(["old", "new"].map((reference) => recoveredTill.getInvoice(reference).status), ["unknown", "expired"]);
    await assert.rejects(waitForResult(recoveredTill.acceptPayments("old", [2])), isAbandoned ? /abandoned fork/ : /is resolved/);
  });
}

test("a lagging gateway proves nothing for an acceptance while another has not answered", async (context) => {
  const { refundPayment, acceptPayment } = await parkOverpayment(context, [{ lagMs: 25_000 }, { isDown: true }]);
  refundPayment(2, "100.00");
  await assert.rejects(acceptPayment(2), /may be refunded/);
});

test("gateways that all lag from the start prove nothing for an acceptance", async (context) => {
  const { refundPayment, acceptPayment } = await parkOverpayment(context, [{ lagMs: 25_000 }, { lagMs: 25_000 }]);
  refundPayment(2, "100.00");
  await assert.rejects(acceptPayment(2), /gateways fail or lag, or the local clock is ahead/);
});

for (const lagMs of [5_000, 30_000]) {
  test(`a clock that is behind hides no refund from a till whose first gateway lags by ${lagMs} ms`, async (context) => {
    const { refundPayment, acceptPayment } = await parkOverpayment(context, [{ lagMs }, {}], -40_000);
    refundPayment(2, "100.00");
    await assert.rejects(acceptPayment(2), /is resolved/);
    assert.equal((await acceptPayment(1)).status, "recorded");
  });
}

test("a clock that is behind hides no refund that has only a commit certificate", async (context) => {
  const { lane, refundPayment, acceptPayment } = await parkOverpayment(context, [{ lagMs: 5_000 }, {}], -40_000);
  refundPayment(2, "100.00");
  lane.outgoing[0].timestamp_ms = lane.timeMs - 200;
  await assert.rejects(acceptPayment(2), /is resolved/);
});

// Above 8 s, each audit is stale, so the till also visits the hung gateway, and waits up to 3 s after each round.
for (const [clockErrorMs, timeoutMs] of [[5_000], [10_000, 25_000]]) {
  test(`a till accepts with a clock that is ${clockErrorMs} ms ahead, beside a dead and a hung gateway`, async (context) => {
    const { till, waitForResult } = await parkOverpayment(context, [{}, { isDown: true }, { delayMs: 5_000, isDown: true }], clockErrorMs);
    assert.equal((await waitForResult(till.acceptPayments("A", [2], { timeoutMs }))).status, "paid");
  });
}

test("a till stops on a chain that has fewer payments than its state", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, errors, oldGateway] = [createLane(context), [], {}];
  payInvoice("A", "1.00");
  startTill([oldGateway]);
  await advanceTime(6_000);
  [oldGateway.isDown, lane.incoming] = [true, []];
  startTill([{}], lane.savedState, (error) => errors.push(error));
  await advanceTime(6_000);
  assert.match(errors.join(), /only 0 payments: fromSequence 2 is too high/);
});

/**
 * Starts a till at sequence number 2 on an empty lane, and returns its errors. Payment 1 is final after `delayMs`, in a block that
 * is 1.5 s older. The gateways that are down then start.
 * @param {import("node:test").TestContext} context
 * @param {number} delayMs
 * @param {{ gateways?: import("./scripted-lane.js").Gateway[], clockErrorMs?: number }} [options]
 */
async function payBelowPosition(context, delayMs, { gateways = [{}, {}, {}], clockErrorMs = 0 } = {}) {
  const [{ lane, startTill, payInvoice, advanceTime }, errors, oldGateway] = [createLane(context), [], {}];
  payInvoice("A", "1.00");
  startTill([oldGateway]);
  await advanceTime(6_000);
  [oldGateway.isDown, lane.incoming, lane.slotDurationMs, lane.clockErrorMs] = [true, [], 750, clockErrorMs];
  const till = startTill(gateways, lane.savedState, (error) => errors.push(error));
  await till.openInvoice({ asset: "USD", amount: "1", reference: "B", expiresInS: 1 });
  // The watcher starts before any time passes.
  await setImmediate();
  await advanceTime(delayMs);
  ["B", "C"].forEach((reference) => payInvoice(reference, "1.00"));
  await advanceTime(2_000);
  for (const gateway of gateways) gateway.isDown = false;
  await advanceTime(30_000);
  if (errors.length > 0) assert.deepEqual([till.getInvoice("B").status, lane.savedState.position.fromSequence], ["unknown", 2]);
  return errors.join();
}

test("a refuted position is decided without an audit interval for each gateway", async (context) => {
  assert.match(await payBelowPosition(context, 9_500), /only 0 payments: fromSequence 2 is too high/);
});

for (const [name, options] of [
  ["during the first audits", {}],
  ["with a clock that is behind", { clockErrorMs: -30_000 }],
  ["while the gateway is down", { gateways: [{ isDown: true }] }],
  ["that the first gateway lacks", { gateways: [{ isDown: true, missingIncoming: [1] }, { isDown: true }] }],
]) {
  test(`a payment ${name} hides no position that is too high`, async (context) => {
    assert.match(await payBelowPosition(context, 1_525, options), /payment 1 follows the start: fromSequence 2 is too high/);
  });
}

test("a gateway's clock reveals a position that is too high to a clock that is ahead", async (context) => {
  assert.match(await payBelowPosition(context, 9_500, { clockErrorMs: HOUR_MS, gateways: [{ sendsDate: true }] }), /fromSequence 2 is too high/);
});

for (const clockErrorMs of [-30_000, HOUR_MS]) {
  test(`lagging gateways with correct clocks do not stop a new client whose clock is off by ${clockErrorMs} ms`, async (context) => {
    const [{ lane, startTill, payInvoice, advanceTime }, errors] = [createLane(context), []];
    payInvoice("A", "1.00");
    startTill([{}]);
    await advanceTime(1_000);
    lane.clockErrorMs = clockErrorMs;
    startTill([0, 1].map(() => ({ lagMs: 20_000, pageLength: 0, sendsDate: true })), lane.savedState, (error) => errors.push(error));
    await advanceTime(30_000);
    assert.deepEqual(errors, []);
  });
}

// Without a `Date` header, its inputs are those of a correct position and a correct clock, behind gateways that lag by an hour.
testKnownIssue("known_issue_fast_clock_hides_a_position_that_is_too_high", async (context) => {
  const errors = await payBelowPosition(context, 9_500, { clockErrorMs: HOUR_MS });
  return /fromSequence 2 is too high/.test(errors);
});

for (const [name, gateways, clockErrorMs, isHalted] of [
  ["an outage", [{}], 0],
  ["an outage, with a clock that is behind", [{}], -30_000],
  ["an outage, with a clock that is ahead", [{}], HOUR_MS],
  ["an outage, in a halt at the payment's block", [{}], 0, true],
  ["the pruning of its last payment", [{ missingIncoming: [1] }, { delayMs: 5_000, missingIncoming: [1] }], 0],
  ["a gateway that withholds its last payment", [{ pageLength: 0 }, {}], 0],
]) {
  test(`a new client with a correct position continues after ${name}`, async (context) => {
    const [{ lane, startTill, payInvoice, advanceTime }, oldGateway] = [createLane(context), {}];
    payInvoice("A", "1.00");
    if (isHalted) lane.stallTimeMs = lane.timeMs;
    startTill([oldGateway]);
    await advanceTime(100);
    for (const gateway of [oldGateway, ...gateways]) gateway.isDown = true;
    [lane.clockErrorMs, lane.slotDurationMs] = [clockErrorMs, 750];
    const till = startTill(gateways, lane.savedState);
    await advanceTime(10_000);
    for (const gateway of gateways) gateway.isDown = false;
    await advanceTime(20_000);
    payInvoice("B", "1.00");
    await advanceTime(20_000);
    assert.deepEqual([till.listPayments().map(({ sequence }) => sequence), till.listGaps()], [[1, 2], []]);
  });
}

test("a lagging gateway does not stop a new client with a stored position and a clock that is behind", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, errors] = [createLane(context), []];
  payInvoice("A", "1.00");
  startTill([{}]);
  await advanceTime(1_000);
  lane.clockErrorMs = -30_000;
  startTill([{ lagMs: 20_000, pageLength: 0 }, {}], lane.savedState, (error) => errors.push(error));
  await advanceTime(30_000);
  assert.deepEqual(errors, []);
});

test("a gateway that understates its missing range shortens no gap", async (context) => {
  const [{ startTill, payInvoice, advanceTime }, missingIncoming] = [createLane(context), Array.from({ length: 50 }, (_, index) => index + 1)];
  for (let count = 0; count <= missingIncoming.length; count += 1) payInvoice("old", "1.00");
  const till = startTill([{ missingIncoming, claimsNextReceipt: true }, { missingIncoming }]);
  await advanceTime(2_000);
  assert.deepEqual([till.listPayments().map(({ sequence }) => sequence), till.listGaps()], [[51], [[1, 50]]]);
});

test("a clock that starts 6 s ahead of the gateway's extends no invoice by more than a second", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  lane.clockErrorMs = 6_000;
  const till = startTill([{ sendsDate: true }]);
  await advanceTime(2_000);
  const lifetimeS = await measureLifetime(till, lane);
  assert.ok(lifetimeS >= 60 && lifetimeS <= 61, `the lifetime is ${lifetimeS} s`);
});

test("a small step of the clock extends no invoice, and a short suspension shortens none", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  const till = startTill([{}]);
  await advanceTime(1_000);
  for (const change of [{ clockErrorMs: 4_000 }, { clockErrorMs: 0 }, { suspendedMs: 4_000 }]) {
    Object.assign(lane, change);
    await advanceTime(10_000);
    assert.equal(await measureLifetime(till, lane), 60, JSON.stringify(change));
  }
});

test("the clock of a lagging gateway keeps a till whose own is behind from accepting a refunded payment", async (context) => {
  const { refundPayment, acceptPayment } = await parkOverpayment(context, [{ lagMs: 25_000, sendsDate: true }], -25_000);
  refundPayment(2, "100.00");
  await assert.rejects(acceptPayment(2), /may be refunded/);
});

testKnownIssue("known_issue_clock_and_gateways_that_all_lag_hide_a_refund_from_an_acceptance", async (context) => {
  const { refundPayment, acceptPayment } = await parkOverpayment(context, [{ lagMs: 25_000 }], -25_000);
  refundPayment(2, "100.00");
  return (await acceptPayment(2)).status !== "paid";
});

testKnownIssue("known_issue_gateways_that_all_lag_from_the_start_shorten_npm_invoices", async (context) => {
  const { lane, startTill, advanceTime } = createLane(context);
  const till = startTill([{ lagMs: 30_000 }]);
  await advanceTime(10_000);
  return (await measureLifetime(till, lane)) >= 60;
});

testKnownIssue("known_issue_clock_and_gateways_that_all_lag_stop_a_new_npm_client", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, errors] = [createLane(context), []];
  payInvoice("A", "1.00");
  startTill([{}]);
  await advanceTime(1_000);
  lane.clockErrorMs = -30_000;
  startTill([{ lagMs: 20_000, pageLength: 0 }, { lagMs: 20_000, pageLength: 0 }], lane.savedState, (error) => errors.push(error));
  await advanceTime(30_000);
  return !/fromSequence 2 is too high/.test(errors.join());
});

test("an unresolved parked payment stays listed after later ones are pruned", async (context) => {
  const { till, acceptPayment } = await parkOverpayment(context, [{}]);
  await acceptPayment(2);
  assert.equal(await till.prunePayments(Infinity), 1);
  assert.deepEqual(till.listPayments().map(({ sequence }) => sequence), [1]);
});

// That release skipped the refund of payment 1, and stored payment 2, of 12.50 EUR, in base units.
test("a state of release 7d4f95d continues, with its skipped refund and its later asset", async (context) => {
  const { startTill, payInvoice, refundPayment, advanceTime, waitForResult } = createLane(context);
  ["A", "B"].forEach((reference) => payInvoice(reference, "100.00"));
  await advanceTime(1_000);
  refundPayment(1, "100.00");
  payInvoice("A", "10.00");
  const till = startTill([{}], JSON.parse(readFileSync(new URL("till-7d4f95d.json", import.meta.url))));
  await advanceTime(6_000);
  assert.equal(till.getInvoice("A").sequence, 3);
  assert.deepEqual(till.computeTotals(), {
    USD: { released: "10.00", parked: "100.00", refunded: "100.00" },
    EUR: { released: "0.00", parked: "12.50", refunded: "0.00" },
  });
  assert.equal((await waitForResult(startTill([{}]).openInvoice({ asset: "eur", amount: "1" }))).amount, "1.00");
});
