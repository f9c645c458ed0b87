// Tests how a till's gateways reveal its restored records.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createLane } from "./scripted-lane.js";

const openInvoice = (till, reference) => till.openInvoice({ asset: "USD", amount: "5", reference });
const listReasons = (till) => till.listPayments().map(({ parkedReason }) => parkedReason);

/** Returns the records from before a sale, which a till with `gateway` has then completed. */
async function createBackup({ lane, startTill, payInvoice, advanceTime }, gateway) {
  const till = startTill([gateway]);
  await advanceTime(1_000);
  const { reference } = await openInvoice(till);
  const backup = lane.savedState;
  payInvoice(reference, "5.00");
  await advanceTime(3_000);
  assert.deepEqual(listReasons(till), [null]);
  gateway.isDown = true;
  return backup;
}

for (const positionRefusal of [{ httpStatus: 408 }, { httpStatus: 429, code: "rate_limited" }, { httpStatus: 500 }, { httpStatus: 502 }, { code: "no_answer" }]) {
  test(`restored records wait for the rollback check after the error ${JSON.stringify(positionRefusal)}`, async (context) => {
    const [{ lane, startTill, payInvoice, advanceTime, waitForResult }, gateways] = [createLane(context), [{}, { positionRefusal }]];
    const till = startTill([gateways[0]]);
    await Promise.all([openInvoice(till, "A"), openInvoice(till, "B")]);
    payInvoice("B", "6.00");
    await advanceTime(2_000);
    const backup = lane.savedState;
    await waitForResult(till.acceptPayments("B"));
    const restoredTill = startTill([gateways[1]], backup);
    await assert.rejects(waitForResult(restoredTill.acceptPayments("B")), /position is refused/);
    payInvoice("A", "5.00");
    await advanceTime(10_000);
    gateways[0].isDown = true;
    assert.deepEqual([till.getInvoice("A").status, restoredTill.listPayments().length], ["paid", 1]);
    gateways[1].positionRefusal = undefined;
    await advanceTime(5_000);
    assert.equal(restoredTill.listPayments()[1].parkedReason, "possibly_released");
  });
}

for (const gateways of [[{ positionRefusal: { httpStatus: 404, code: "not_found" } }], [{ positionRefusal: { httpStatus: 405 } }], [{ positionRefusal: { httpStatus: 403 } }], [{ isDown: true }, {}]]) {
  test(`a till releases a payment with the gateways ${JSON.stringify(gateways)}`, async (context) => {
    const { startTill, payInvoice, advanceTime } = createLane(context);
    const till = startTill(gateways);
    await openInvoice(till, "A");
    await advanceTime(1_000);
    payInvoice("A", "5.00");
    await advanceTime(3_000);
    assert.equal(till.getInvoice("A").status, "paid");
  });
}

test("a revoked token at one gateway does not end the rollback check", async (context) => {
  const [fixture, gateways] = [createLane(context), [{ positionRefusal: { httpStatus: 503 } }, { positionRefusal: { httpStatus: 401, code: "unauthorized" } }]];
  const till = fixture.startTill(gateways, await createBackup(fixture, {}));
  await fixture.advanceTime(10_000);
  gateways[0].positionRefusal = undefined;
  await fixture.advanceTime(3_000);
  assert.deepEqual(listReasons(till), ["possibly_released"]);
});

test("the rollback check waits longer for a slow gateway if the other stores no positions", async (context) => {
  const fixture = createLane(context);
  const till = fixture.startTill([{ positionRefusal: { httpStatus: 404 } }, { delayMs: 4_000 }], await createBackup(fixture, {}));
  await fixture.advanceTime(30_000);
  assert.deepEqual(listReasons(till), ["possibly_released"]);
});

for (const delayMs of [25, 1_000]) {
  test(`a refusal after ${delayMs} ms does not end the rollback check while the other gateway is overloaded for 3 s`, async (context) => {
    const [fixture, gateway] = [createLane(context), { positionRefusal: { httpStatus: 503 } }];
    const till = fixture.startTill([gateway, { positionRefusal: { httpStatus: 404 }, delayMs }], await createBackup(fixture, {}));
    await fixture.advanceTime(3_000);
    gateway.positionRefusal = undefined;
    await fixture.advanceTime(5_000);
    assert.deepEqual(listReasons(till), ["possibly_released"]);
  });
}

test("a gateway that has missed the rollback check reveals a lost cancellation when it returns", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, gateways] = [createLane(context), [{}, { isDown: true, delayMs: 100 }]];
  const till = startTill([gateways[0]]);
  for (const reference of ["A", "B", "C"]) await openInvoice(till, reference);
  await advanceTime(2_000);
  const backup = lane.savedState;
  for (const reference of ["A", "B", "C"]) await till.cancelInvoice(reference);
  await advanceTime(2_000);
  gateways[0].isDown = true;
  payInvoice("other", "1.00");
  const restoredTill = startTill([{ positionRefusal: { httpStatus: 404 } }, gateways[1]], backup);
  await advanceTime(20_000);
  gateways[1].isDown = false;
  await advanceTime(10_000);
  payInvoice("A", "5.00");
  await advanceTime(3_000);
  assert.deepEqual(listReasons(restoredTill), ["unknown_invoice", "invoice_possibly_paid"]);
});

test("a stopped gateway beside one that stores no positions delays only the start", async (context) => {
  const { startTill, payInvoice, advanceTime } = createLane(context);
  const till = startTill([{ positionRefusal: { httpStatus: 404 } }, { isDown: true }]);
  await openInvoice(till, "A");
  await advanceTime(5_500);
  payInvoice("A", "5.00");
  await advanceTime(1_000);
  assert.equal(till.getInvoice("A").status, "paid");
});

test("the rollback check finds the backend of a load balancer that has the position", async (context) => {
  const [fixture, backends] = [createLane(context), [new Map(), new Map(), new Map(), new Map()]];
  const till = fixture.startTill([{ backends }], await createBackup(fixture, { backends: [backends[0]] }));
  await fixture.advanceTime(3_000);
  assert.deepEqual(listReasons(till), ["possibly_released"]);
});

for (const [name, hasPosition, expectedReason] of [["after", true, "possibly_released"], ["before", false, null]]) {
  test(`records without a secret start ${name} the first run of this release`, async (context) => {
    const fixture = createLane(context);
    const backup = { ...(await createBackup(fixture, {})), published: undefined };
    if (!hasPosition) fixture.lane.positions.clear();
    const till = fixture.startTill([{}], backup);
    await fixture.advanceTime(3_000);
    await openInvoice(till, "B");
    fixture.payInvoice("B", "5.00");
    await fixture.advanceTime(3_000);
    assert.deepEqual(listReasons(till), [expectedReason, null]);
  });
}

test("known_issue_stranger_parks_the_payments_of_an_upgraded_npm_till", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, gateway] = [createLane(context), { isDown: true }];
  await openInvoice(startTill([gateway]), "A");
  lane.positions.set("stranger", { counter: 0 });
  const till = startTill([{}], { ...lane.savedState, published: undefined, hasUncheckedLane: undefined });
  await advanceTime(3_000);
  payInvoice("A", "5.00");
  await advanceTime(3_000);
  assert.throws(() => assert.deepEqual(listReasons(till), [null]), { actual: ["invoice_possibly_paid"] }, "the known issue no longer shows");
});

test("a till without records does not report a released payment as one for an unknown invoice", async (context) => {
  const fixture = createLane(context);
  await createBackup(fixture, {});
  const till = fixture.startTill([{}]);
  await fixture.advanceTime(3_000);
  assert.deepEqual(listReasons(till), ["possibly_released"]);
});

for (const [name, isDownAtStart] of [["after", false], ["before", true]]) {
  test(`a cancellation in an outage ${name} the rollback check is published when a gateway returns`, async (context) => {
    const [{ lane, startTill, payInvoice, advanceTime }, gateway] = [createLane(context), { isDown: isDownAtStart }];
    const till = startTill([gateway]);
    await openInvoice(till, "A");
    await advanceTime(2_000);
    const backup = lane.savedState;
    gateway.isDown = true;
    await till.cancelInvoice("A");
    await advanceTime(5_000);
    gateway.isDown = false;
    await advanceTime(10_000);
    gateway.isDown = true;
    const restoredTill = startTill([{}], backup);
    payInvoice("A", "5.00");
    await advanceTime(3_000);
    assert.notEqual(restoredTill.listPayments()[0].parkedReason, null);
  });
}

test("only one of two running copies releases each capture, although each has a nearer gateway", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, backends] = [createLane(context), [new Map(), new Map()]];
  const listGateways = (nearIndex) => [nearIndex, 1 - nearIndex].map((index) => ({ backends: [backends[index]], delayMs: index === nearIndex ? 25 : 150 }));
  const original = startTill(listGateways(0));
  await advanceTime(2_000);
  const tills = [original, startTill(listGateways(1), lane.savedState)];
  await advanceTime(3_000);
  for (let sequence = 1; sequence <= 6; sequence += 1) {
    payInvoice("H", "5.00");
    lane.incoming.at(-1).purpose = "capture";
    await advanceTime(5_000);
    const reasons = tills.map((till) => listReasons(till)[sequence - 1]);
    assert.ok(!reasons.includes(undefined) && reasons.includes("possibly_released"), `payment ${sequence} has the reasons ${reasons}`);
  }
});

for (const [intervalMs, delayMs] of [[250, 25], [500, 150], [750, 300], [1_500, 25]]) {
  test(`two running copies release no capture twice, with one every ${intervalMs} ms and a round trip of ${delayMs} ms for one copy`, async (context) => {
    const { lane, startTill, payInvoice, advanceTime } = createLane(context);
    const original = startTill([{}]);
    await advanceTime(2_000);
    const tills = [original, startTill([{ delayMs }], lane.savedState)];
    await advanceTime(3_000);
    for (let count = 0; count < 30; count += 1) {
      payInvoice("H", "5.00");
      lane.incoming.at(-1).purpose = "capture";
      await advanceTime(intervalMs);
    }
    await advanceTime(10_000);
    const [reasons, otherReasons] = tills.map(listReasons);
    assert.deepEqual([reasons.length, otherReasons.length], [30, 30]);
    assert.deepEqual(reasons.flatMap((reason, index) => (reason === null && otherReasons[index] === null ? [index + 1] : [])), []);
  });
}

test("two running copies behind a load balancer release no capture twice", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, backends] = [createLane(context), [new Map(), new Map(), new Map()]];
  const gateways = [{ backends }];
  const original = startTill(gateways);
  await advanceTime(2_000);
  const tills = [original, startTill(gateways, lane.savedState)];
  await advanceTime(3_000);
  for (let sequence = 1; sequence <= 6; sequence += 1) {
    payInvoice("H", "5.00");
    lane.incoming.at(-1).purpose = "capture";
    await advanceTime(3_000);
    const reasons = tills.map((till) => listReasons(till)[sequence - 1]);
    assert.ok(!reasons.includes(undefined) && reasons.includes("possibly_released"), `payment ${sequence} has the reasons ${reasons}`);
  }
});

test("records from between the announcement of a payment and its release count as restored", async (context) => {
  const [{ lane, startTill, payInvoice, advanceTime }, gateway] = [createLane(context), { delayMs: 200 }];
  const till = startTill([gateway]);
  await openInvoice(till, "A");
  await advanceTime(2_000);
  payInvoice("A", "5.00");
  while (lane.savedState.published.nextSequence === 1) await advanceTime(25);
  const backup = lane.savedState;
  await advanceTime(1_000);
  assert.deepEqual([backup.payments, listReasons(till)], [[], [null]]);
  gateway.isDown = true;
  const restoredTill = startTill([{}], backup);
  await advanceTime(3_000);
  assert.deepEqual(listReasons(restoredTill), ["possibly_released"]);
});

const DEFAULT_OPTIONS = { replacesOtherTill: false };

/** Starts a till for each of `options` on one lane, pays the invoice "A" of each and a capture, and returns the tills. */
async function payAllTills({ lane, startTill, payInvoice, advanceTime, waitForResult }, options, gateway) {
  const tills = [];
  for (const tillOptions of options) {
    // The invoice is opened while the gateway is down, so that no check refuses it.
    const ownGateway = Object.create(gateway, { isDown: { value: true, configurable: true } });
    tills.push(startTill([ownGateway], undefined, undefined, { ...DEFAULT_OPTIONS, ...tillOptions }));
    await waitForResult(openInvoice(tills.at(-1), "A"));
    delete ownGateway.isDown;
    await advanceTime(8_000);
  }
  for (const reference of ["A", "H"]) payInvoice(reference, "5.00");
  lane.incoming.at(-1).purpose = "capture";
  await advanceTime(3_000);
  return tills;
}

test("the second till of a lane releases only the references that it has generated, also after a restart", async (context) => {
  const fixture = createLane(context);
  const [{ startTill, payInvoice, advanceTime, waitForResult }, storage] = [fixture, { ...DEFAULT_OPTIONS, saveState: (state) => void (storage.state = state) }];
  const gateway = {};
  const tills = await payAllTills(fixture, [{}, storage], gateway);
  gateway.isDown = true;
  assert.deepEqual(tills.map(listReasons), [[null, null], ["possibly_released", "possibly_released"]]);
  const restartedTill = startTill([{}], undefined, undefined, storage);
  await assert.rejects(openInvoice(restartedTill, "B"), /replacesOtherTill/);
  const { reference } = await waitForResult(openInvoice(restartedTill));
  payInvoice(reference, "5.00");
  await advanceTime(3_000);
  assert.equal(restartedTill.getInvoice(reference).status, "paid");
});

test("a second till finds the backend of a load balancer that has the first one's position", async (context) => {
  const [{ startTill, advanceTime }, backends] = [createLane(context), [new Map(), new Map(), new Map(), new Map()]];
  startTill([{ backends: [backends[0]] }]);
  await advanceTime(2_000);
  const till = startTill([{ backends }], undefined, undefined, DEFAULT_OPTIONS);
  await advanceTime(2_000);
  await assert.rejects(openInvoice(till, "A"), /replacesOtherTill/);
});

test("a new till refuses the caller's reference at once on a used lane, and opens it on an unused one", async (context) => {
  const { startTill, waitForResult } = createLane(context);
  const openFirstInvoice = () => waitForResult(openInvoice(startTill([{}], undefined, undefined, DEFAULT_OPTIONS), "A"));
  assert.equal((await openFirstInvoice()).reference, "A");
  await assert.rejects(openFirstInvoice(), /replacesOtherTill/);
});

test("known_issue_stranger_blocks_a_first_start of an npm till", async (context) => {
  const { lane, startTill, waitForResult } = createLane(context);
  lane.positions.set("secret of a stranger", { counter: 0 });
  const till = startTill([{}], undefined, undefined, DEFAULT_OPTIONS);
  await assert.rejects(waitForResult(openInvoice(till, "A")), /replacesOtherTill/, "the known issue no longer shows");
});

test("a new till opens the caller's reference after 5 s if its gateway hangs", async (context) => {
  const { lane, startTill, waitForResult } = createLane(context);
  const startTimeMs = lane.timeMs;
  await waitForResult(openInvoice(startTill([{ delayMs: 60_000 }], undefined, undefined, DEFAULT_OPTIONS), "A"));
  assert.ok(lane.timeMs - startTimeMs <= 5_100);
});

test("a second till that stops before its first check makes that check at its next start", async (context) => {
  const [{ startTill, advanceTime, waitForResult }, storage] = [createLane(context), { ...DEFAULT_OPTIONS, saveState: (state) => void (storage.state = state) }];
  startTill([{}]);
  await waitForResult(openInvoice(startTill([{ isDown: true }], undefined, undefined, storage), "A"));
  await advanceTime(2_000);
  const restartedTill = startTill([{}], undefined, undefined, storage);
  await advanceTime(2_000);
  await assert.rejects(openInvoice(restartedTill, "B"), /replacesOtherTill/);
});

test("replacesOtherTill is needed once, and a later till does not stop the first", async (context) => {
  const [{ startTill, advanceTime }, storages] = [createLane(context), [{ ...DEFAULT_OPTIONS }, { ...DEFAULT_OPTIONS }]];
  for (const storage of storages) storage.saveState = (state) => void (storage.state = state);
  for (const storage of storages) {
    startTill([{}], undefined, undefined, storage);
    await advanceTime(2_000);
  }
  startTill([{}], undefined, undefined, { ...storages[1], replacesOtherTill: true });
  await advanceTime(500);
  const tills = storages.map((storage) => startTill([{}], undefined, undefined, storage));
  await advanceTime(500);
  for (const till of tills) assert.equal((await openInvoice(till, "A")).reference, "A");
});

for (const [name, options, gateway] of [
  ["of which one is replaced and keeps running", [{}, { replacesOtherTill: true }], {}],
  ["behind gateways without positions", [{}, {}], { positionRefusal: { httpStatus: 404 } }],
]) {
  test("known_issue_two_npm_tills_release_one_payment " + name, async (context) => {
    const paidCount = (await payAllTills(createLane(context), options, gateway)).filter((till) => till.getInvoice("A").status === "paid").length;
    assert.throws(() => assert.equal(paidCount, 1), { actual: 2 }, "the known issue no longer shows");
  });
}
