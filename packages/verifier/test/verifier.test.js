// Tests verifier.wasm against proofs that the current Rust code produces, so a stale module fails here.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { LightClient } from "@tilbury/verifier";

const packageDirectory = fileURLToPath(new URL("..", import.meta.url));
const directory = mkdtempSync(join(tmpdir(), "tilbury-verifier-"));
after(() => rmSync(directory, { recursive: true }));
const cargoArguments = ["run", "--quiet", "--package", "tilbury-wasm", "--example", "write_test_files", directory];
execFileSync("cargo", cargoArguments, { cwd: packageDirectory, stdio: "inherit" });

const readTestFile = (name) => readFileSync(join(directory, name));
const genesis = readTestFile("genesis.json").toString();
const { merchant, operator } = JSON.parse(readTestFile("addresses.json"));
const HEAD_HEIGHT = 6 * 1728 + 3;

async function createCurrentClient() {
  const client = await LightClient.create({ genesis });
  assert.deepEqual(client.verifyCatchUpPage(readTestFile("catch-up-page")), { is_complete: true });
  return client;
}

/** Starts a server that answers each request with `getBody(url)`, and returns its URL. */
async function startGateway(context, getBody) {
  const server = createServer((request, response) => response.end(getBody(new URL(request.url, "http://localhost"))));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

function getHonestBody({ pathname, searchParams }) {
  if (pathname === "/v1/proofs/catch-up") return readTestFile("catch-up-page");
  return readTestFile(searchParams.get("from_sequence") === "1" ? "receipt-page" : "empty-receipt-page");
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

test("refuses an oversized page", async (context) => {
  const gatewayUrl = await startGateway(context, () => Buffer.alloc(48 * 1024 + 1));
  await assert.rejects((await LightClient.create({ genesis })).catchUp(gatewayUrl), /exceeds 49152 bytes/);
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
