// Tests verifier.wasm against proofs that the current Rust code produces, so a stale module fails here.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { LightClient } from "@tilbury/verifier";
import { settlePayment, settlePayments } from "@tilbury/verifier/pay";
import { watchPayments } from "@tilbury/verifier/watch";

const packageDirectory = fileURLToPath(new URL("..", import.meta.url));
const directory = mkdtempSync(join(tmpdir(), "tilbury-verifier-"));
after(() => rmSync(directory, { recursive: true }));
const cargoArguments = ["run", "--quiet", "--example", "write_test_files", directory];
execFileSync("cargo", cargoArguments, { cwd: packageDirectory, stdio: "inherit" });

const readTestFile = (name) => readFileSync(join(directory, name));
const genesis = readTestFile("genesis.json").toString();
const { merchant, operator, payer } = JSON.parse(readTestFile("addresses.json"));
const HEAD_HEIGHT = 6 * 1728 + 3;

async function createCurrentClient() {
  const client = await LightClient.create({ genesis });
  assert.deepEqual(client.verifyCatchUpPage(readTestFile("catch-up-page")), { is_complete: true });
  return client;
}

/** Starts a server that answers each request with `getBody(url, request, response)` unless that is null. Returns its URL. */
async function startGateway(context, getBody) {
  const server = createServer((request, response) => {
    const body = getBody(new URL(request.url, "http://localhost"), request, response);
    if (body !== null) response.end(body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

function getHonestBody({ pathname, searchParams }) {
  if (pathname === "/v1/proofs/catch-up") return readTestFile("catch-up-page");
  if (pathname.startsWith("/v1/proofs/account/")) return readTestFile("account-proof");
  return readTestFile(searchParams.get("from_sequence") === "1" ? "receipt-page" : "empty-receipt-page");
}

/** Answers as a gateway that lacks payment 1. */
function getPrunedBody(url, response) {
  const fromSequence = url.searchParams.get("from_sequence");
  if (fromSequence !== "1") return fromSequence === "2" ? readTestFile("receipt-page-2") : getHonestBody(url);
  response.statusCode = 410;
  return JSON.stringify({ code: "pruned", message: "" });
}

test("crosses 1,728 elections and verifies payments with exact amounts", async () => {
  const client = await createCurrentClient();
  assert.equal(client.getStatus().known_term, 1728);
  const block = client.verifyProof(readTestFile("payment-proof"));
  assert.equal(block.height, HEAD_HEIGHT);
  assert.deepEqual(
    block.receipts.map(({ transfer }) => [transfer.recipient, transfer.amount.value, transfer.reference.text]),
    [
      [merchant, "12.50", "order-1"],
      [merchant, "184467440737095516.15", "order-2"],
    ],
  );
  assert.deepEqual(client.verifyMessage(readTestFile("payment-message")), block);
  const { account } = client.verifyProof(readTestFile("account-proof"));
  assert.deepEqual(account.balances, [{ asset: "USD", value: "0.05" }]);
});

test("verifies a full page of handoffs", async () => {
  const client = await LightClient.create({ genesis });
  assert.deepEqual(client.verifyCatchUpPage(readTestFile("handoff-page")), { is_complete: false });
  assert.equal(client.getStatus().known_term, 33);
});

test("refuses a proof with any byte changed, and keeps its state", async () => {
  const client = await createCurrentClient();
  const [state, proof] = [client.getState(), readTestFile("payment-proof")];
  for (let index = 0; index < proof.length; index++) {
    assert.throws(() => client.verifyProof(proof.with(index, proof[index] ^ 1)), { name: "VerifierError" });
  }
  assert.deepEqual(client.getState(), state);
});

test("names the recovery of each refusal", async () => {
  const client = await LightClient.create({ genesis, operatorKey: operator });
  const [proof, lateMs] = [readTestFile("payment-proof"), client.getStatus().expiry_ms + 1];
  assert.throws(() => client.verifyProof(proof), { recovery: "catch_up" });
  assert.throws(() => client.verifyProof(proof.subarray(1)), { recovery: "change_gateway" });
  assert.throws(() => client.verifyProof(proof, lateMs), { recovery: "import_checkpoint" });
  assert.throws(() => client.verifyProof(proof, -1), RangeError);
  assert.equal(client.importCheckpoint(readTestFile("checkpoint-file"), lateMs).finalized_height, HEAD_HEIGHT);
  await assert.rejects(LightClient.create({ genesis: "{}" }), { message: /^invalid genesis/, recovery: null });
  await assert.rejects(LightClient.create({ genesis, finalty: "commit" }), { message: /unknown field `finalty`/ });
});

test("an explicit operatorKey replaces that of a stored state", async () => {
  const [oldClient, file] = [await LightClient.create({ genesis, operatorKey: operator }), readTestFile("checkpoint-file")];
  oldClient.verifyCatchUpPage(readTestFile("handoff-page"));
  const client = await LightClient.create({ genesis, state: oldClient.getState(), operatorKey: merchant });
  assert.throws(() => client.importCheckpoint(file, client.getStatus().expiry_ms + 1), /sign/);
  const restoredClient = await LightClient.create({ genesis, state: client.getState() });
  assert.deepEqual(restoredClient.getStatus(), { ...oldClient.getStatus(), operator_key: merchant });
});

test("does not pin a replaced operator key again", async () => {
  let client;
  for (const operatorKey of [operator, merchant, operator]) client = await LightClient.create({ genesis, state: client?.getState(), operatorKey });
  assert.equal(client.getStatus().operator_key, merchant);
});

test("stays frozen across a restart after a conflicting proof", async () => {
  const client = await createCurrentClient();
  assert.equal(client.getConflict(), null);
  assert.throws(() => client.verifyProof(readTestFile("conflicting-proof")), { recovery: "import_checkpoint" });
  const restoredClient = await LightClient.create({ genesis, state: client.getState() });
  assert.equal(restoredClient.getStatus().is_frozen, true);
  assert.deepEqual(restoredClient.getConflict(), client.getConflict());
});

test("catches up on demand, and refuses payments of another lane or sequence", async (context) => {
  const client = await LightClient.create({ genesis });
  const lane = { address: merchant, lane: 0, fromSequence: 1 };
  assert.equal((await client.fetchPayments(await startGateway(context, getHonestBody), lane)).length, 2);
  const replayingGateway = await startGateway(context, () => readTestFile("receipt-page"));
  for (const change of [{ fromSequence: 2 }, { lane: 1 }, { address: operator }]) {
    await assert.rejects(client.fetchPayments(replayingGateway, { ...lane, ...change }), /receipt is not payment/);
  }
});

test("a new client learns the asset of a payment that genesis lacks", async (context) => {
  const fileNames = { "/v1/proofs/receipts": "new-asset-page", "/v1/proofs/governance": "governance-proof" };
  const gatewayUrl = await startGateway(context, ({ pathname }) => readTestFile(fileNames[pathname] ?? "catch-up-page"));
  const client = await LightClient.create({ genesis });
  const [payment] = await client.fetchPayments(gatewayUrl, { address: merchant, lane: 0, fromSequence: 3 });
  assert.deepEqual(payment.transfer.amount, { asset: "EUR", value: "2.50" });
});

test("a recovery forgets the assets of the abandoned fork", async () => {
  const client = await LightClient.create({ genesis, operatorKey: operator });
  client.verifyCatchUpPage(readTestFile("catch-up-page"));
  const buildPayment = (asset) => client.buildPayment({ sender: operator, recipient: merchant, asset, amount: "1", salt: 1, validUntilMs: 1 });
  client.verifyProof(readTestFile("governance-proof"));
  buildPayment("EUR");
  assert.throws(() => client.verifyProof(readTestFile("proof-without-new-asset")), { recovery: "import_checkpoint" });
  client.importCheckpoint(readTestFile("later-checkpoint-file"));
  buildPayment("USD");
  assert.throws(() => buildPayment("EUR"), /asset "EUR" is unknown/);
});

test("verifies a page whose anchor a concurrent call has passed, and keeps the newer state", async (context) => {
  const client = await createCurrentClient();
  const gatewayUrl = await startGateway(context, () => {
    client.verifyProof(readTestFile("later-proof"));
    return readTestFile("anchored-receipt-page");
  });
  const payments = await client.fetchPayments(gatewayUrl, { address: merchant, lane: 0, fromSequence: 1 });
  assert.deepEqual([payments.length, client.getStatus().finalized_height], [1, HEAD_HEIGHT + 1]);
});

test("freezes on a conflict in a page whose anchor a concurrent call has passed", async (context) => {
  const client = await createCurrentClient();
  const gatewayUrl = await startGateway(context, () => {
    client.verifyProof(readTestFile("later-proof"));
    return readTestFile("conflicting-receipt-page");
  });
  await assert.rejects(client.fetchPayments(gatewayUrl, { address: merchant, lane: 0, fromSequence: 1 }), { recovery: "import_checkpoint" });
  assert.deepEqual([client.getStatus().is_frozen, client.getStatus().finalized_height], [true, HEAD_HEIGHT + 1]);
});

test("repeats a catch-up while each yields a new set", async (context) => {
  const terms = [];
  const gatewayUrl = await startGateway(context, (url) => {
    const term = url.searchParams.get("term");
    return term && terms.push(term) ? readTestFile(`catch-up-page-${term}`) : getHonestBody(url);
  });
  assert.equal((await (await LightClient.create({ genesis })).fetchAccount(gatewayUrl, merchant)).height, HEAD_HEIGHT);
  assert.deepEqual(terms, ["0", "1", "2", "3"]);
});

test("repeats a submission that is redirected, and gives another origin no credentials", async (context) => {
  const requests = [];
  const targetUrl = await startGateway(context, (_url, { method, headers }, response) => {
    requests.push([method, headers["content-length"], headers.authorization]);
    response.statusCode = method === "POST" ? 200 : 405;
    return '{"results":[{"is_accepted":true}]}';
  });
  const gatewayUrl = await startGateway(context, ({ pathname }, _request, response) => void response.writeHead(301, { location: targetUrl + pathname }));
  await (await LightClient.create({ genesis })).submitTransaction(gatewayUrl.replace("//", "//till:secret@"), "00");
  assert.deepEqual(requests.at(-1), ["POST", "23", undefined]);
});

test("refuses an oversized page", async (context) => {
  const gatewayUrl = await startGateway(context, () => Buffer.alloc(48 * 1024 + 1));
  await assert.rejects((await LightClient.create({ genesis })).catchUp(gatewayUrl), /exceeds 49152 bytes/);
});

test("refuses the valid proof of a failed transfer unless the caller accepts it", async () => {
  const [client, proof] = [await createCurrentClient(), readTestFile("failure-proof")];
  assert.throws(() => client.verifyProof(proof), { code: "unpaid", message: /failed with insufficient_funds/ });
  assert.throws(() => client.verifyMessage(readTestFile("failure-message")), { code: "unpaid" });
  assert.equal(client.verifyProof(proof, undefined, { acceptsUnpaid: true }).receipts[0].result, "insufficient_funds");
});

test("sends the credentials of a URL, and keeps them out of errors", async (context) => {
  const gatewayUrl = await startGateway(context, (url, request, response) => {
    if (request.headers.authorization === `Basic ${btoa("till:se/cret")}`) return getHonestBody(url);
    response.statusCode = 401;
    return "";
  });
  const client = await LightClient.create({ genesis });
  await client.catchUp(gatewayUrl.replace("//", "//till:se%2Fcret@"));
  const isRedacted = ({ message }) => message.includes("401") && !message.includes("wrong");
  await assert.rejects(client.catchUp(gatewayUrl.replace("//", "//till:wrong@")), isRedacted);
});

/** Returns the first `count` payments' sequence numbers, the errors before them, and the last position. */
async function watchSequences(gatewayUrls, count, options) {
  const client = await LightClient.create({ genesis });
  const [sequences, errors] = [[], []];
  const lane = { address: merchant, lane: 0, maxAgeMs: Infinity, ...options };
  for await (const { payments, error, position } of watchPayments(client, gatewayUrls, lane)) {
    sequences.push(...payments.map(({ transfer }) => transfer.incoming_sequence));
    if (error) errors.push(error.message);
    if (sequences.length >= count) return { sequences, errors, position };
  }
}

test("leaves a gateway that hangs, withholds or is behind", { timeout: 60_000 }, async (context) => {
  const hangingUrl = await startGateway(context, () => null);
  const emptyUrl = await startGateway(context, (url) =>
    url.pathname === "/v1/proofs/receipts" ? readTestFile("empty-receipt-page") : getHonestBody(url),
  );
  const { sequences, errors } = await watchSequences([hangingUrl, emptyUrl, await startGateway(context, getHonestBody)], 2);
  assert.deepEqual(sequences, [1, 2]);
  assert.match(errors.join("\n"), /no answer for 5000 ms\n.*withheld/);
  const lane = { address: merchant, lane: 0, fromSequence: 3, maxAgeMs: -Infinity };
  const { value } = await watchPayments(await createCurrentClient(), [emptyUrl], lane).next();
  assert.match(value.error.message, /finalized block is -?\d+ ms old/);
});

test("continues after a pruned payment, and fills the gap once", { timeout: 60_000 }, async (context) => {
  const prunedUrl = await startGateway(context, (url, _request, response) => {
    if (url.pathname === "/v1/stream-range") return JSON.stringify({ first_sequence: 2, last_sequence: 2 });
    return getPrunedBody(url, response);
  });
  const first = await watchSequences([prunedUrl], 1);
  assert.deepEqual([first.sequences, first.position], [[2], { fromSequence: 3, gaps: [[1, 1]] }]);
  const second = await watchSequences([prunedUrl, await startGateway(context, getHonestBody)], 1, first.position);
  assert.deepEqual([second.sequences, second.position], [[1], { fromSequence: 3, gaps: [] }]);
});

test("passes a gap behind an edge of which one gateway is down", { timeout: 60_000 }, async (context) => {
  const edgeUrl = await startGateway(context, (url, { headers }, response) => {
    const isRange = url.pathname === "/v1/stream-range";
    if (headers.prefer === "reachable" || !(isRange || url.searchParams.get("from_sequence") === "1")) {
      return isRange ? JSON.stringify({ first_sequence: 2 }) : getPrunedBody(url, response);
    }
    response.statusCode = 503;
    return JSON.stringify({ code: "not_caught_up" });
  });
  assert.deepEqual((await watchSequences([edgeUrl], 1)).position, { fromSequence: 3, gaps: [[1, 1]] });
});

test("leaves a gateway that sends a byte per second, and asks it for a smaller page", { timeout: 120_000 }, async (context) => {
  const limits = [];
  const gatewayUrl = await startGateway(context, (url, _request, response) => {
    if (limits.push(url.searchParams.get("to_sequence")) > 1) return getHonestBody(url);
    const timer = setInterval(() => response.write("0"), 1_000);
    response.on("close", () => clearInterval(timer));
    return null;
  });
  const [client, lane] = [await createCurrentClient(), { address: merchant, lane: 0, fromSequence: 1 }];
  await assert.rejects(client.fetchPayments(gatewayUrl, lane), { code: "too_slow", recovery: "change_gateway" });
  await client.fetchPayments(gatewayUrl, lane);
  assert.deepEqual(limits, [null, "128"]);
});

test("doubles the time for a catch-up page that was too slow", async (context) => {
  const [gatewayUrl, timeouts, { setTimeout }] = [await startGateway(context, () => null), [], globalThis];
  const client = await LightClient.create({ genesis });
  context.mock.method(globalThis, "setTimeout", (callback, delayMs, ...values) => setTimeout(callback, delayMs % 15_000, ...values));
  for (let count = 0; count < 5; count += 1) {
    await client.catchUp(gatewayUrl).catch(({ message }) => timeouts.push(/incomplete after (\d+)000 ms/.exec(message)?.[1]));
  }
  assert.deepEqual(timeouts, ["15", "30", "60", "120", "120"]);
});

test("finds a payment that a gateway retains below its last missing range", { timeout: 60_000 }, async (context) => {
  const gatewayUrl = await startGateway(context, (url, _request, response) => {
    const range = { first_sequence: 3, last_sequence: 2, earlier_ranges: [{ first_sequence: 2, last_sequence: 2 }] };
    if (url.pathname === "/v1/stream-range") return JSON.stringify(range);
    return getPrunedBody(url, response);
  });
  for (const position of [{}, { fromSequence: 3, gaps: [[1, 2]] }]) {
    assert.deepEqual((await watchSequences([gatewayUrl], 1, position)).position, { fromSequence: 3, gaps: [[1, 1]] });
  }
});

/** Returns an expired payment with the receipt of the file payment-proof. */
async function buildPaidPayment() {
  const client = await createCurrentClient();
  const [{ id, transfer }] = client.verifyProof(readTestFile("payment-proof")).receipts;
  const { recipient, lane, amount, reference } = transfer;
  const fields = { recipient, lane, asset: amount.asset, amount: amount.value, reference: reference?.text };
  const { transaction } = client.buildPayment({ ...fields, sender: payer, salt: 0, validUntilMs: 0, signature: "00".repeat(64) });
  return { id, transaction, sender: payer, fromSequence: 1, validUntilMs: 0 };
}

test("a new client of an old chain settles a stored payment, and keeps no checkpoint that is about to expire", async (context) => {
  const payment = await buildPaidPayment();
  const gatewayUrl = await startGateway(context, ({ pathname }) =>
    readTestFile(pathname.startsWith("/v1/checkpoints/") ? "checkpoint-file" : "payment-proof"),
  );
  const client = await LightClient.create({ genesis, operatorKey: operator });
  let nowMs = (await createCurrentClient()).getStatus().expiry_ms - 1_000;
  context.mock.method(Date, "now", () => nowMs);
  const settle = () => settlePayment(client, [gatewayUrl], payment, { timeoutMs: 1 });
  assert.deepEqual([(await settle()).status, client.getStatus().finalized_height], ["unknown", 0]);
  nowMs = client.getStatus().expiry_ms + 1;
  assert.equal((await settle()).status, "paid");
});

test("starts from the checkpoint file at a gateway", async (context) => {
  const gatewayUrl = await startGateway(context, ({ pathname }) =>
    pathname === `/v1/checkpoints/${operator}` ? readTestFile("checkpoint-file") : "",
  );
  const client = await LightClient.create({ genesis, operatorKey: operator });
  assert.equal((await client.fetchCheckpoint(gatewayUrl)).finalized_height, HEAD_HEIGHT);
});

test("the terminal example fails over and prints each payment", { timeout: 60_000 }, async (context) => {
  const gatewayUrls = [await startGateway(context, () => "garbage"), await startGateway(context, getHonestBody)];
  const files = [join(directory, "genesis.json"), join(directory, "terminal.json")];
  const terminal = spawn(process.execPath, ["examples/terminal.js", ...files, merchant, ...gatewayUrls], {
    cwd: packageDirectory,
  });
  const lines = [];
  for await (const line of createInterface(terminal.stdout)) if (lines.push(line) === 2) break;
  terminal.kill();
  await once(terminal, "exit");
  assert.deepEqual(lines, ['payment 1: 12.50 USD for "order-1"', 'payment 2: 184467440737095516.15 USD for "order-2"']);
  assert.equal(JSON.parse(readFileSync(files[1])).fromSequence, 3);
});

test("the terminal example exits if it cannot print a payment", { timeout: 60_000 }, async (context) => {
  const files = [join(directory, "genesis.json"), join(directory, "unprinted.json")];
  const parameters = ["examples/terminal.js", ...files, merchant, await startGateway(context, getHonestBody)];
  const terminal = spawn("sh", ["-c", 'exec "$@" >/dev/full', "sh", process.execPath, ...parameters], { cwd: packageDirectory });
  context.after(() => terminal.kill());
  const [message, [exitCode]] = await Promise.all([text(terminal.stderr), once(terminal, "exit")]);
  assert.match(message, /cannot print payments 1 to 2/);
  assert.equal(exitCode, 1);
});

test("a gateway's Date header confirms only a correct clock", async (context) => {
  const [client, gatewayUrl, { now }] = [await LightClient.create({ genesis }), await startGateway(context, getHonestBody), Date];
  await client.fetchAccount(gatewayUrl, merchant);
  assert.ok(client.confirmsLocalClock(gatewayUrl));
  context.mock.method(Date, "now", () => now() + 10_000);
  assert.ok(!client.confirmsLocalClock(gatewayUrl));
});

test("adopts the highest checkpoint only if it follows from that of the other gateway", async (context) => {
  const serveFile = (name) => startGateway(context, ({ pathname }) => readTestFile(pathname.startsWith("/v1/checkpoints/") ? name : "proof-without-new-asset"));
  const [lowerUrl, higherUrl, forkUrl] = await Promise.all(["checkpoint-file", "later-checkpoint-file", "fork-checkpoint-file"].map(serveFile));
  const client = await LightClient.create({ genesis, operatorKey: operator });
  await assert.rejects(client.fetchCheckpoint(forkUrl, [lowerUrl]), /may have leaked/);
  assert.equal((await client.fetchCheckpoint(lowerUrl, [higherUrl])).finalized_height, HEAD_HEIGHT + 3);
});

/** Starts a gateway that answers each path whose fourth segment is a key of `fileNames` with that file, and refuses any other. */
function serveFiles(context, fileNames) {
  return startGateway(context, ({ pathname }, _, response) => {
    const fileName = fileNames[pathname.split("/")[3]];
    response.statusCode = fileName ? 200 : 404;
    return fileName ? readTestFile(fileName) : JSON.stringify({ code: "not_found" });
  });
}

/** Disables the timeout of a comparison. */
function disableComparisonTimeout(context) {
  const { setTimeout } = globalThis;
  context.mock.method(globalThis, "setTimeout", (callback, delayMs, ...values) => setTimeout(callback, delayMs === 500 ? 60_000 : delayMs, ...values));
}

const PAYER_FILES = { payment: "payment-proof", receipts: "receipt-page", finality: "head-proof", "catch-up": "catch-up-page" };
const PAID_PAYMENT = await buildPaidPayment();

for (const [name, forkFiles] of [
  ["the same validators", { finality: "conflicting-proof" }],
  ["other validators", { finality: "other-set-proof", "catch-up": "other-set-page" }],
]) {
  test(`a payer reports no result if another gateway proves a fork with ${name}`, async (context) => {
    disableComparisonTimeout(context);
    const gatewayUrls = await Promise.all([{ ...PAYER_FILES, account: "account-proof" }, forkFiles].map((files) => serveFiles(context, files)));
    const unpaidUrls = [await serveFiles(context, { account: "account-proof", finality: "head-proof" }), gatewayUrls[1]];
    const submit = async (_, transactions) => transactions.map(() => null);
    for (const settle of [
      (client) => settlePayment(client, gatewayUrls, PAID_PAYMENT),
      (client) => settlePayments(Object.assign(client, { submitTransactions: submit }), gatewayUrls, [{ ...PAID_PAYMENT, validUntilMs: Infinity }]),
      (client) => settlePayment(client, unpaidUrls, { ...PAID_PAYMENT, sender: merchant }),
    ]) {
      const client = await createCurrentClient();
      await assert.rejects(settle(client), { recovery: "import_checkpoint" });
      assert.equal(client.getStatus().is_frozen, true);
    }
  });
}

test("a batch that makes no progress does not wait for a stalled gateway", { timeout: 120_000 }, async (context) => {
  const [client, gatewayUrl] = [await createCurrentClient(), await serveFiles(context, { ...PAYER_FILES, receipts: undefined })];
  client.submitTransactions = async (url) => (url === gatewayUrl ? [null] : new Promise(() => {}));
  const results = await settlePayments(client, [`${gatewayUrl}/hung`, gatewayUrl], [{ ...PAID_PAYMENT, validUntilMs: Infinity }]);
  assert.equal(results[0].status, "paid");
});

test("a payer needs no answer of a spare gateway", async (context) => {
  const [client, gatewayUrl] = [await createCurrentClient(), await serveFiles(context, PAYER_FILES)];
  for (const getBody of [() => null, () => "garbage", (_url, request) => void request.destroy()]) {
    assert.equal((await settlePayment(client, [gatewayUrl, await startGateway(context, getBody)], PAID_PAYMENT)).status, "paid");
  }
});

test("a watcher freezes if its only gateway is far ahead on another fork than its stored state", async (context) => {
  const [client, gatewayUrl] = [await createCurrentClient(), await serveFiles(context, { account: "fork-account-proof", finality: "conflicting-proof" })];
  await assert.rejects(watchPayments(client, [gatewayUrl], { address: merchant, lane: 0 }).next(), /conflicts with/);
});

for (const failureCount of [1, 4]) {
  test(`a watcher freezes on another fork than its stored state after ${failureCount} errors of a proxy`, { timeout: 60_000 }, async (context) => {
    let requestCount = 0;
    const gatewayUrl = await startGateway(context, ({ pathname }, _, response) => {
      if (pathname !== "/v1/proofs/finality") return readTestFile(pathname.includes("account") ? "fork-account-proof" : "empty-receipt-page");
      if ((requestCount += 1) <= failureCount) response.statusCode = 502;
      return readTestFile("conflicting-proof");
    });
    const updates = watchPayments(await createCurrentClient(), [gatewayUrl], { address: merchant, lane: 0 });
    const readUpdates = async () => {
      while (!context.signal.aborted) await updates.next();
    };
    await assert.rejects(readUpdates, { recovery: "import_checkpoint" });
  });
}

test("yields no payment of a chain that another gateway contradicts, also with a shorter one", async (context) => {
  // No comparison times out.
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const forkUrl = await startGateway(context, ({ searchParams }, _, response) => {
    if (Number(searchParams.get("height")) <= HEAD_HEIGHT) return readTestFile("conflicting-proof");
    response.statusCode = 404;
    return JSON.stringify({ code: "not_final" });
  });
  const gatewayUrl = await startGateway(context, (url) => (url.pathname === "/v1/proofs/finality" ? readTestFile("head-proof") : getHonestBody(url)));
  for (const name of ["head-proof", "proof-without-new-asset"]) {
    const client = await createCurrentClient();
    client.verifyProof(readTestFile(name));
    await assert.rejects(watchPayments(client, [gatewayUrl, forkUrl], { address: merchant, lane: 0 }).next(), /conflicts with/);
  }
});

// It is the last, because the process remembers the clock of each origin.
test("a gateway's own time counts instead of the Date header of its proxy, also after a response without it", async (context) => {
  const [client, nowMs] = [await createCurrentClient(), Date.now()];
  context.mock.method(Date, "now", () => nowMs);
  context.mock.method(performance, "now", () => 0);
  const gatewayTimes = [Math.floor(nowMs / 1000)];
  const gatewayUrl = await startGateway(context, (url, _, response) => {
    response.setHeader("date", new Date(nowMs + 60_000).toUTCString());
    if (gatewayTimes.length > 0) response.setHeader("tilbury-time", gatewayTimes.pop());
    return getHonestBody(url);
  });
  for (let count = 0; count < 2; count += 1) {
    await client.fetchAccount(gatewayUrl, merchant);
    assert.ok(client.confirmsLocalClock(gatewayUrl));
  }
});
