// Holds, quotes and bulk payments on a running cluster, which crates/tilbury/tests/client_commands/remittances/npm.rs starts.
// The working directory has genesis.json, and alice.key, bob.key and issuer.key with KES, an asset that genesis lacks.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LightClient } from "@tilbury/verifier";
import * as pay from "@tilbury/verifier/pay";
import { Till } from "@tilbury/verifier/till";

const [gatewayUrl, tilburyPath] = process.argv.slice(2);
const [genesis, urls, deadlineMs] = [readFileSync("genesis.json", "utf8"), [gatewayUrl], Math.floor(Date.now() / 1000 + 840) * 1000];
const client = await LightClient.create({ genesis });
const signers = await Promise.all(["alice", "bob", "issuer"].map((name) => pay.importKeyFile(readFileSync(`${name}.key`, "utf8"))));
const [alice, bob] = signers.map(({ publicKey }) => client.formatAddress(publicKey));
const fetchStatus = async (signing) => (await pay.settlePayment(client, urls, await signing)).status;
const runCommand = (text) => JSON.parse(execFileSync(tilburyPath, `--json ${text} --genesis genesis.json --gateway ${gatewayUrl}`.split(" ")));

/** @param {import("node:test").TestContext} context */
async function checkRequestedHold(context) {
  const till = new Till(await LightClient.create({ genesis }), { genesis, address: bob, lane: 7, records: [], saveRecords() {}, handlesRecordedSales: true });
  const updates = till.followLane(urls);
  await updates.next();
  const terms = { asset: "KES", amount: "90", holdForS: 600 };
  const [{ request, holdId }, unanswered] = [await till.requestHold({ ...terms, reference: "pump e\u0301" }), await till.requestHold({ ...terms, expiresInS: 1 })];
  const outcomes = Promise.all([till.waitForHold(request), till.waitForHold(unanswered.request)]);
  const hold = await pay.signRequestedHold(client, urls, signers[0], request);
  assert.equal(await fetchStatus(hold), "held");
  assert.equal(await fetchStatus(pay.signRequestedHold(client, urls, signers[0], request)), "held");
  assert.equal(await fetchStatus(pay.signRequestedHold(client, urls, signers[2], request)), "failed");
  assert.deepEqual(await outcomes, [{ status: "placed", holder: alice }, { status: "expired" }]);
  await assert.rejects(pay.signRequestedHold(client, urls, signers[0], unanswered.request), { code: "expired" });
  assert.equal(runCommand(`hold create --key alice.key --request ${request}`).hold_id, holdId);
  assert.deepEqual(await till.waitForHold(request), { status: "placed", holder: alice });
  const [oldState, oldProof] = [client.getState(), await (await fetch(`${gatewayUrl}/v1/proofs/hold/${holdId}`)).arrayBuffer()];
  runCommand(`hold capture --key bob.key --hold ${holdId} --amount 1`);
  assert.equal(await client.fetchHoldOutcome(gatewayUrl, request), null);
  assert.equal(await fetchStatus(hold), "ended");
  // A restricted gateway refuses the proof that a hold is not open.
  const { fetch: fetchResponse } = globalThis;
  let answerStateRequest = () => Response.json({ code: "forbidden" }, { status: 403 });
  context.mock.method(globalThis, "fetch", (url, options) => (url.pathname.includes("/proofs/hold/") ? answerStateRequest() : fetchResponse(url, options)));
  assert.deepEqual(await till.waitForHold(unanswered.request), { status: "expired" });
  assert.notEqual(await client.fetchReceipt(gatewayUrl, client.parseHoldRequest(request).endReceiptId), null);
  await updates.return();

  // A gateway that is cut off from the chain still proves the open hold, to a client with a later block and to one with a later time.
  answerStateRequest = () => new Response(oldProof);
  const restartedClient = await LightClient.create({ genesis, state: oldState });
  for (const [verifier, chainTimeMs] of [[client, 0], [restartedClient, Date.now() + 60_000]]) {
    // After a change of the validators, the client refuses the proof.
    const outcome = await verifier.fetchHoldOutcome(gatewayUrl, request, { isStateProof: true, chainTimeMs }).catch(({ recovery }) => recovery);
    assert.ok([null, "request_ancestry"].includes(outcome), JSON.stringify(outcome));
  }
}

async function checkKeyedHold() {
  const order = { recipient: bob, asset: "KES", amount: "5", idempotencyKey: "pick-up", acceptsKeyPrice: true, deadlineMs };
  const placeHold = (digit) => fetchStatus(pay.signHold(client, urls, signers[0], { ...order, holdUntilMs: deadlineMs, hashLock: digit.repeat(64) }));
  assert.deepEqual([await placeHold("1"), await placeHold("1"), await placeHold("2")], ["held", "held", "conflict"]);
  assert.equal(await fetchStatus(pay.signPayment(client, urls, signers[0], order)), "conflict");
}

async function checkRetriedHold() {
  const order = { recipient: alice, asset: "KES", amount: "500", idempotencyKey: "retried", acceptsKeyPrice: true, deadlineMs, holdUntilMs: deadlineMs };
  const fundHolder = (amount) => fetchStatus(pay.signPayment(client, urls, signers[2], { recipient: bob, asset: "KES", amount }));
  await fundHolder("5");
  assert.equal(await fetchStatus(pay.signHold(client, urls, signers[1], order)), "failed");
  await fundHolder("505");
  // The failure is final, so the funds change nothing.
  assert.equal(await fetchStatus(pay.signHold(client, urls, signers[1], order)), "failed");
}

/** @param {import("node:test").TestContext} context */
async function checkQuotes(context) {
  const [quote, otherQuote] = [19, 18].map((amount) => {
    const terms = `--customer ${alice} --amount 20 --asset KES --to ${bob} --payout-amount ${amount} --payout-asset KES`;
    runCommand(`exchange quote --key issuer.key --batch order --deadline ${new Date(deadlineMs).toISOString()} --output ${amount}.json ${terms}`);
    return readFileSync(`${amount}.json`, "utf8");
  });
  const { legs, customer_pays } = await pay.reviewQuote(client, urls, quote);
  assert.deepEqual([legs[0].amount.value, legs[0].fee.value, customer_pays], ["19.00", "1.00", [{ asset: "KES", value: "20.00" }]]);
  const acceptQuote = (text, order) => fetchStatus(pay.signQuote(client, urls, signers[0], text, { idempotencyKey: "order", deadlineMs, ...order }));
  await assert.rejects(acceptQuote(quote, { idempotencyKey: "other" }), /order is not/);
  await assert.rejects(acceptQuote(quote, { deadlineMs: Date.now() }), /deadline/);
  await assert.rejects(acceptQuote(JSON.stringify({ ...JSON.parse(quote), offer: JSON.parse(otherQuote).offer })), /signature does not match/);
  // Only the second gateway reveals that the dealer needs two signatures.
  const controls = await client.fetchControls(gatewayUrl, client.describeQuote(quote).dealer);
  context.mock.method(client, "fetchControls").mock.mockImplementationOnce(async () => ({ ...controls, threshold: 2 }), 1);
  await assert.rejects(pay.signQuote(client, [gatewayUrl, gatewayUrl], signers[0], quote, { idempotencyKey: "order", deadlineMs }), /do not authorize/);
  assert.deepEqual([await acceptQuote(quote), await acceptQuote(quote), await acceptQuote(otherQuote)], ["paid", "paid", "conflict"]);
}

/** @param {import("node:test").TestContext} context */
async function checkSponsoredQuotes(context) {
  const quotes = [1, 2].map((commission) => {
    const terms = `--customer ${alice} --amount 5 --asset KES --to ${bob} --commission ${commission} --commission-to ${bob}`;
    runCommand(`exchange sponsor --key issuer.key --batch sponsored --deadline ${new Date(deadlineMs).toISOString()} --output sponsored-${commission}.json ${terms}`);
    return readFileSync(`sponsored-${commission}.json`, "utf8");
  });
  const payments = await Promise.all(quotes.map((quote) => pay.signQuote(client, urls, signers[0], quote, { idempotencyKey: "sponsored", deadlineMs })));
  await client.submitTransactions(gatewayUrl, payments.map(({ transaction }) => transaction));
  const statuses = await Promise.all(payments.map(fetchStatus));
  assert.deepEqual(statuses.toSorted(), ["conflict", "paid"]);

  // At first, one backend proves the key's second receipt, and another has not reached the block of the witness.
  const [payment, { fetch }, paths] = [payments[statuses.indexOf("paid")], globalThis, new Set()];
  context.mock.method(globalThis, "fetch", (url, options) => {
    const isFirst = paths.size < paths.add(url.pathname).size;
    if (isFirst && url.pathname.includes("/proofs/key/")) return fetch(`${gatewayUrl}/v1/proofs/payment/${payment.id.slice(0, -1)}1`);
    const denial = { code: "not_found", searched_heights: { first_height: 1, last_height: 1 } };
    return isFirst && url.pathname.endsWith(payment.witness.id) ? Response.json(denial, { status: 404 }) : fetch(url, options);
  });
  assert.equal(await fetchStatus(payment), "paid");
}

async function checkBulkPayments() {
  const orders = Array.from({ length: 300 }, (_, index) => ({ recipient: bob, lane: 9, asset: "KES", amount: "1", idempotencyKey: `bulk-${index}`, acceptsKeyPrice: true, deadlineMs }));
  const payOrders = async (list) => (await pay.settlePayments(client, urls, await pay.signPayments(client, urls, signers[2], list))).map((it) => it.status);
  assert.deepEqual(await payOrders([{ ...orders[0], amount: "999999" }, ...orders.slice(1, 299)]), ["failed", ...Array(298).fill("paid")]);
  assert.deepEqual(await payOrders([orders[0], ...orders.slice(297)]), ["conflict", "paid", "paid", "paid"]);
  assert.equal((await client.fetchPayments(gatewayUrl, { address: bob, lane: 9, fromSequence: 299 })).length, 1);
}

test("a till verifies the hold that one customer places, and the expiry of an unanswered request", checkRequestedHold);
test("a key places one hold, and pays nothing else", checkKeyedHold);
test("a hold that the command's retry has placed is a conflict", checkRetriedHold);
test("one quote of an order is paid", checkQuotes);
test("one sponsored quote of an order is paid, whatever a backend claims", checkSponsoredQuotes);
test("each of many orders is paid once", checkBulkPayments);
