// Payments on a running cluster, which crates/tilbury/tests/client_commands/npm_payer.rs starts. The working directory
// has genesis.json, payer.key with 1,000,000.00 USD, and issuer.key with 5.00 EUR, an asset that genesis lacks.
// The asset FEE has a fee of 50.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { LightClient } from "@tilbury/verifier";
import { importKeyFile, settlePayment, settlePayments, signPayment } from "@tilbury/verifier/pay";
import { watchPayments } from "@tilbury/verifier/watch";

/** A page of receipts without a proof, from a gateway at height 0. */
const EMPTY_PAGE = Buffer.alloc(12);

const [recipient, gatewayUrl, tilburyPath] = process.argv.slice(2);
const genesis = readFileSync("genesis.json", "utf8");
const client = await LightClient.create({ genesis });
const signer = await importKeyFile(readFileSync("payer.key", "utf8"));
const signDollars = (options) => signPayment(client, [gatewayUrl], signer, { recipient, asset: "USD", amount: "1", ...options });

/** The latest successful answer of the gateway to a proxy, by path without the query. */
const recordedBodies = new Map();

/** Starts a proxy of the gateway. `editPath` returns the path to request instead, `null` to deny the request, or the answer's body. */
async function startProxy(context, editPath) {
  const server = createServer(async (request, response) => {
    const path = editPath(request.url);
    if (!path) return response.writeHead(404).end('{"code":"not_found"}');
    if (Buffer.isBuffer(path)) return response.end(path);
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const answer = await fetch(gatewayUrl + path, { method: request.method, headers: { "content-type": "application/json" }, body });
    const answerBody = await buffer(answer.body);
    if (answer.ok) recordedBodies.set(path.split("?")[0], answerBody);
    response.writeHead(answer.status).end(answerBody);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return `http://127.0.0.1:${server.address().port}`;
}

/**
 * Asserts that `proxyUrl` proves no result of `payment`, and that the last error matches `pattern`.
 * @param {LightClient} settlingClient
 * @param {string} proxyUrl
 * @param {object} payment
 * @param {RegExp} pattern
 */
async function assertUnknown(settlingClient, proxyUrl, payment, pattern) {
  const errors = [];
  const { status } = await settlePayment(settlingClient, [proxyUrl], payment, { timeoutMs: 1_000, onError: (error) => errors.push(error.message) });
  assert.equal(status, "unknown");
  assert.match(errors.at(-1), pattern);
}

test("the example pays once, although it is killed at each step of storing the payment", () => {
  const path = fileURLToPath(new URL("../examples/pay.js", import.meta.url));
  const parameters = [path, "genesis.json", "payer.key", "payment.json", recipient, "12.50", "usd", gatewayUrl];
  const hookUrl = new URL("crash-hook.js", import.meta.url).href;
  for (const step of ["writeFileSync", "fsyncSync", "linkSync", "fetch"]) {
    const { signal, stderr } = spawnSync(process.execPath, ["--import", `${hookUrl}?${step}`, ...parameters], { encoding: "utf8" });
    assert.equal(signal, "SIGKILL", `${step}: ${stderr}`);
  }
  const [output, repeatedOutput] = [0, 1].map(() => execFileSync(process.execPath, parameters, { encoding: "utf8" }));
  assert.match(output, /^[0-9a-f]{64}: paid\n$/);
  assert.equal(repeatedOutput, output);
});

test("pays an asset that was added after genesis, past a gateway that denies everything", async (context) => {
  const gatewayUrls = [await startProxy(context, () => null), gatewayUrl];
  const issuer = await importKeyFile(readFileSync("issuer.key", "utf8"));
  const options = { recipient, asset: "EUR", amount: "2.5", lane: 3, reference: "cafe\u0301" };
  const { status, receipt } = await settlePayment(client, gatewayUrls, await signPayment(client, gatewayUrls, issuer, options));
  const { amount, lane, reference } = receipt.transfer;
  assert.deepEqual([status, amount, lane, reference.text], ["paid", { asset: "EUR", value: "2.50" }, 3, "caf\u00e9"]);
  const newClient = await LightClient.create({ genesis });
  const deadline = performance.now() + 60_000;
  for await (const { payments, error } of watchPayments(newClient, [gatewayUrl], { address: recipient, lane, maxAgeMs: Infinity })) {
    // A gateway that has paused must refuse requests until it has caught up.
    if (error && !(["not_caught_up", "no_answer"].includes(error.code) && performance.now() < deadline)) throw error;
    if (!error) return assert.deepEqual(payments[0].transfer.amount, amount);
  }
});

// The lying gateways replay recorded answers, so their errors do not depend on the cluster's progress.
test("a lying gateway makes no payment appear paid or expired", async (context) => {
  const paidPayment = await signDollars();
  const { status } = await settlePayment(client, [await startProxy(context, (path) => path)], paidPayment);
  assert.equal(status, "paid");
  const [paymentProof, paidState] = [recordedBodies.get(`/v1/proofs/payment/${paidPayment.id}`), client.getState()];
  const lostPayment = await signDollars({ validityMs: 1 });
  const swappingUrl = await startProxy(context, (path) => path.endsWith(lostPayment.id) && paymentProof);
  await assertUnknown(await LightClient.create({ genesis, state: paidState }), swappingUrl, lostPayment, /is not the receipt of/);
  assert.equal((await settlePayment(client, [swappingUrl, gatewayUrl], lostPayment)).status, "expired");

  // The audit of a payment that has executed, as after its expiry, which follows the payment's block.
  const oldPayment = { ...paidPayment, validUntilMs: lostPayment.validUntilMs };
  const denyProof = (path) => (path.startsWith("/v1/proofs/payment") ? null : path);
  assert.equal((await settlePayment(client, [await startProxy(context, denyProof)], oldPayment)).status, "paid");
  const withholdingUrl = await startProxy(context, (path) => (path.startsWith("/v1/proofs/receipts") ? EMPTY_PAGE : recordedBodies.get(denyProof(path))));
  // This settlement ends with an account proof, so the client still holds the set that has signed it.
  const recordingUrl = await startProxy(context, denyProof);
  assert.equal((await settlePayment(client, [recordingUrl], { ...lostPayment, fromSequence: Infinity })).status, "expired");
  await assertUnknown(client, withholdingUrl, oldPayment, /withheld receipt/);
});

test("signs and submits although its gateway is at first not caught up", async (context) => {
  const [{ fetch }, requests] = [globalThis, []];
  context.mock.method(globalThis, "fetch", (url, options) => {
    const isFirst = !requests.includes(url.pathname) && !url.pathname.includes("/payment/");
    requests.push(url.pathname);
    return isFirst ? new Response('{"code":"not_caught_up"}', { status: 503 }) : fetch(url, options);
  });
  const payment = await signDollars();
  // The gateway's turn does not end, so no later turn submits the payment.
  context.mock.method(performance, "now", () => 0);
  assert.equal((await settlePayment(client, [gatewayUrl], payment)).status, "paid");
});

test("pays with a clock that is behind by more than the validity", async (context) => {
  const { now } = Date;
  context.mock.method(Date, "now", () => now() - 45_000);
  const issuer = await importKeyFile(readFileSync("issuer.key", "utf8"));
  const payment = await signPayment(client, [gatewayUrl], issuer, { recipient, asset: "EUR", amount: "1" });
  assert.equal((await settlePayment(client, [gatewayUrl], payment)).status, "paid");
});

test("a key pays once across concurrent attempts, changed orders and the command line", async (context) => {
  const order = { idempotencyKey: "order-7", deadlineMs: Date.now() + 3_600_000, acceptsKeyPrice: true };
  const payOrder = async (changes, url = gatewayUrl) => settlePayment(client, [url], await signDollars({ ...order, ...changes }));
  const results = [...(await Promise.all([payOrder(), payOrder()])), await payOrder()];
  assert.equal(results[0].status, "paid");
  assert.deepEqual(results, Array(3).fill(results[0]));
  for (const changes of [{ amount: "2" }, { reference: "other" }, { lane: 1 }]) {
    assert.deepEqual(await payOrder(changes), { ...results[0], status: "conflict" });
  }
  assert.deepEqual(await payOrder({ deadlineMs: undefined }), results[0]);
  const hidingUrl = await startProxy(context, (path) => (path.startsWith("/v1/proofs/key") ? null : path));
  // An attempt that was signed after the first has executed. The receipts of its validity still have the key.
  const laterAttempt = { ...(await signDollars({ ...order, validityMs: 1 })), fromSequence: results[0].receipt.outgoing_sequence + 1 };
  assert.equal((await settlePayment(client, [hidingUrl], laterAttempt)).status, "paid");

  const deadline = new Date(order.deadlineMs).toISOString();
  const command = `transfer --json --genesis genesis.json --gateway ${gatewayUrl} --key payer.key --to ${recipient} --asset USD --amount 1`;
  const output = execFileSync(tilburyPath, [...command.split(" "), "--batch", order.idempotencyKey, "--deadline", deadline, "--no-retry"]);
  assert.equal(JSON.parse(output).id, results[0].receipt.id);
  const commandResult = JSON.parse(execFileSync(tilburyPath, [...command.split(" "), "--batch", "order-of-the-command"]));
  const { status, receipt } = await payOrder({ idempotencyKey: "order-of-the-command" });
  assert.deepEqual([status, receipt.id], ["paid", commandResult.id]);
});

test("a failed payment that release 0.5.0 has stored has the result of its retry, also at a gateway that denies it", async (context) => {
  const [issuer, sender] = [await importKeyFile(readFileSync("issuer.key", "utf8")), client.formatAddress(signer.publicKey)];
  const fundSender = async (amount) => settlePayment(client, [gatewayUrl], await signPayment(client, [gatewayUrl], issuer, { recipient: sender, asset: "EUR", amount }));
  const deadlineS = Math.floor(Date.now() / 1000) + 3_600;
  const signPart = async (partIndex) => {
    const validUntilMs = Date.now() + 60_000;
    const keyedFields = { sender, recipient, asset: "EUR", amount: "0.5", salt: partIndex, validUntilMs, key: { name: "order-8", deadlineS, partIndex } };
    const signature = Buffer.from(await signer.sign(new Uint8Array(client.buildPayment(keyedFields).message))).toString("hex");
    const { id, transaction, transfer } = client.buildPayment({ ...keyedFields, signature });
    return { id, transaction, sender, validUntilMs, fromSequence: 1, keyedTransfer: transfer, keyedFields };
  };
  await fundSender("0.4");
  const payment = await signPart(0);
  assert.equal((await settlePayment(client, [gatewayUrl], payment)).status, "failed");
  await fundSender("0.4");
  // Release 0.4.0 retries a failure with the name's next key.
  const retry = await signPart(1);
  const { id } = retry;
  assert.equal((await settlePayment(client, [gatewayUrl], retry)).status, "paid");
  for (const url of [gatewayUrl, await startProxy(context, (path) => (path.includes(id.slice(0, 48)) ? null : path))]) {
    const { status, receipt } = await settlePayment(client, [url], payment);
    assert.deepEqual([status, receipt.id], ["paid", id]);
  }
});

test("before the changeover, a UUIDv7 is not submitted if the account's receipts have its key", async (context) => {
  const timeDigits = Date.now().toString(16).padStart(12, "0");
  const name = `${timeDigits.slice(0, 8)}-${timeDigits.slice(8)}-7${crypto.randomUUID().slice(15)}`;
  const validUntilMs = Date.now() + 30_000;
  const sender = client.formatAddress(signer.publicKey);
  // Release 0.5.0 gives the key its caller's deadline.
  const keyedFields = { sender, recipient, asset: "USD", amount: "1", salt: 0, validUntilMs, key: { name, deadlineS: Math.ceil(validUntilMs / 1000) } };
  const signature = Buffer.from(await signer.sign(new Uint8Array(client.buildPayment(keyedFields).message))).toString("hex");
  const { id, transaction, transfer } = client.buildPayment({ ...keyedFields, signature });
  const result = await settlePayment(client, [gatewayUrl], { id, transaction, sender, validUntilMs, fromSequence: 1, keyedTransfer: transfer, keyedFields });
  while ((await client.fetchAccount(gatewayUrl, sender)).account.outgoing_sequence < result.receipt.outgoing_sequence);
  const payment = { ...(await signDollars({ idempotencyKey: name })), isIdEnforced: false };
  const hidingUrl = await startProxy(context, (path) => (path.startsWith("/v1/proofs/key") ? null : path));
  const { mock } = context.mock.method(client, "submitTransactions");
  assert.deepEqual([await settlePayment(client, [hidingUrl], payment), result.status, mock.callCount()], [result, "paid", 0]);
});

test("reports a failed payment with its cause", async () => {
  const { status, receipt } = await settlePayment(client, [gatewayUrl], await signDollars({ amount: "2000000" }));
  assert.deepEqual([status, receipt.result], ["failed", "insufficient_funds"]);
});

test("signs at an excessive fee only with a confirmation", async () => {
  await assert.rejects(signDollars({ asset: "FEE" }), { code: "high_fee" });
  await signDollars({ asset: "FEE", acceptsHighFee: true });
  await signDollars({ asset: "FEE", amount: "500" });
});

test("refuses invalid input before signing", async () => {
  await assert.rejects(signDollars({ amount: "1.005" }), /invalid amount "1.005"/);
  await assert.rejects(signDollars({ amount: 1.5 }), /expected a string/);
  await assert.rejects(signDollars({ asset: "GBP" }), /asset "GBP" is unknown/);
  await assert.rejects(signDollars({ memo: "rent" }), /unknown field `memo`/);
  await assert.rejects(signDollars({ salt: 7 }), /unknown field `salt`/);
  await assert.rejects(signDollars({ validUntilMs: Date.now() }), /unknown field `validUntilMs`/);
  await assert.rejects(signDollars({ deadlineMs: Date.now() }), /idempotencyKey must be/);
  await assert.rejects(signDollars({ lane: 256 }), /lane/);
  await assert.rejects(importKeyFile('{"secret": x123'), /^TypeError: keyFileText is not an account key file$/);
});

test("an order is paid once under any deadline, although its look-up is denied", async (context) => {
  const timeDigits = Date.now().toString(16).padStart(12, "0");
  const timedId = `${timeDigits.slice(0, 8)}-${timeDigits.slice(8)}-7${crypto.randomUUID().slice(15)}`;
  for (const order of [{ idempotencyKey: timedId }, { idempotencyKey: "order-9", acceptsKeyPrice: true }]) {
    const result = await settlePayment(client, [gatewayUrl], await signDollars({ ...order, deadlineMs: Date.now() + 30_000 }));
    const payment = await signDollars({ ...order, deadlineMs: Date.now() + 3_600_000 });
    context.mock.method(client, "fetchKeyReceipt", async () => null, { times: 1 });
    context.mock.method(client, "lookUpKeys", async () => [false], { times: 1 });
    const results = [await settlePayment(client, [gatewayUrl], payment), ...(await settlePayments(client, [gatewayUrl], [payment]))];
    assert.deepEqual([result.status, results], ["paid", [result, result]]);
  }
});

test("a keyed payment is sent although one gateway has pruned its receipts and a spare one is down", async (context) => {
  const prunedUrl = await startProxy(context, (path) => (path.startsWith("/v1/proofs/key") ? null : path));
  const payment = await signDollars({ idempotencyKey: "order-11", acceptsKeyPrice: true });
  await settlePayment(client, [prunedUrl, "http://127.0.0.1:0"], payment, { timeoutMs: 2_000 });
  // This call can only find the receipt.
  context.mock.method(client, "submitTransactions", async () => [null]);
  assert.equal((await settlePayment(client, [gatewayUrl], payment)).status, "paid");
});

test("a stored payment of another chain is not expired", async () => {
  const payment = await signDollars({ validityMs: 1 });
  const otherClient = await LightClient.create({ genesis: JSON.stringify({ ...JSON.parse(genesis), authority: recipient }) });
  await assert.rejects(settlePayment(otherClient, [gatewayUrl], payment, { timeoutMs: 1 }), { code: "foreign_chain" });
});

test("a restarted wallet settles a failed order in an asset that genesis lacks, although a spare gateway is down", async () => {
  const issuer = await importKeyFile(readFileSync("issuer.key", "utf8"));
  const order = { recipient, asset: "EUR", amount: "5000", idempotencyKey: "order-10", acceptsKeyPrice: true };
  const payment = await signPayment(client, [gatewayUrl], issuer, order);
  const restartedClient = await LightClient.create({ genesis, state: client.getState() });
  assert.equal((await settlePayment(restartedClient, [gatewayUrl, "http://127.0.0.1:0"], payment)).status, "failed");
});

test("gateways that never answer keep no payment from a later one", async (context) => {
  const [submitTransactions, gatewayUrls] = [client.submitTransactions.bind(client), [`${gatewayUrl}/hung`, gatewayUrl]];
  context.mock.method(client, "submitTransactions", (url, transactions) => (url === gatewayUrl ? submitTransactions(url, transactions) : new Promise(() => {})));
  const results = [await settlePayment(client, gatewayUrls, await signDollars()), ...(await settlePayments(client, gatewayUrls, [await signDollars()]))];
  assert.deepEqual(results.map(({ status }) => status), ["paid", "paid"]);
});
