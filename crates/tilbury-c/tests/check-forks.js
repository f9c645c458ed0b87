// Runs the example terminal against gateways of two forks. Usage: node check-forks.js TERMINAL RESPONSE_DIRECTORY
// The directory has the files of the example write_test_files.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { promisify } from "node:util";

const [terminal, directory] = process.argv.slice(2);
const { merchant, operator } = JSON.parse(readFileSync(join(directory, "addresses.json")));
/** The height of the first block that the forks do not share. */
const FORK_HEIGHT = 6 * 1728 + 3;

/** @type {Record<string, (kind: string, height: number) => string | false>} By the first segment of a path, the name of the answer's file. */
const GATEWAYS = {
  chain: (kind, height) => ({ receipts: "receipt-page", finality: height === FORK_HEIGHT ? "head-proof" : "proof-without-new-asset" })[kind],
  "shorter-fork": (kind, height) => kind === "finality" && height <= FORK_HEIGHT && "conflicting-proof",
  "longer-fork": (kind) => ({ receipts: "fork-receipt-page", finality: "conflicting-proof" })[kind],
  "continuing-fork": (kind) => kind === "receipts" && "fork-receipt-page",
};

GATEWAYS["failing-fork"] = GATEWAYS["longer-fork"];
let failureCount = 0;

const server = createServer((request, response) => {
  const { pathname, searchParams } = new URL(request.url, "http://localhost");
  const [, name, , , kind] = pathname.split("/");
  if (name === "failing-fork" && kind === "finality" && (failureCount += 1) === 1) return response.writeHead(502).end();
  const fileName = GATEWAYS[name](kind, Number(searchParams.get("height")));
  response.writeHead(fileName ? 200 : 404).end(fileName ? readFileSync(join(directory, fileName)) : "");
});
await once(server.listen(0, "127.0.0.1"), "listening");

for (const [checkpointName, gatewayNames, expectedMessage] of [
  ["later-checkpoint-file", ["chain", "shorter-fork"], /has forked/],
  ["checkpoint-file", ["longer-fork"], /conflicts with/],
  ["checkpoint-file", ["failing-fork"], /conflicts with/],
]) {
  const statePath = join(directory, `${gatewayNames}.state`);
  execFileSync(terminal, ["init", statePath, join(directory, "genesis.json"), merchant, "1", operator]);
  execFileSync(terminal, ["import", statePath, join(directory, checkpointName)]);
  const urls = gatewayNames.map((name) => `http://127.0.0.1:${server.address().port}/${name}`);
  await assert.rejects(promisify(execFile)(terminal, ["record", statePath, ...urls], { timeout: 60_000 }), { stdout: "", stderr: expectedMessage });
  assert.throws(() => execFileSync(terminal, ["import", statePath, join(directory, "fork-checkpoint-file")], { stdio: "pipe" }), /Run `recover`/);
}

/**
 * Runs the terminal until it has printed a page, and returns that.
 * @param {string} statePath
 * @param {string} gatewayName
 */
async function readPayments(statePath, gatewayName) {
  const child = spawn(terminal, ["record", statePath, `http://127.0.0.1:${server.address().port}/${gatewayName}`], { timeout: 60_000 });
  const closure = once(child, "close");
  const [output] = await Promise.race([once(child.stdout, "data"), closure]);
  child.kill();
  await closure;
  return String(output);
}

// The continuing chain has another payment 1 than the one that the terminal has printed.
const [statePath, genesisPath] = [join(directory, "recovered.state"), join(directory, "genesis.json")];
execFileSync(terminal, ["init", statePath, genesisPath, merchant, "1", operator]);
execFileSync(terminal, ["import", statePath, join(directory, "checkpoint-file")]);
assert.match(await readPayments(statePath, "chain"), /^payment 1: 1250 /);
await assert.rejects(promisify(execFile)(terminal, ["record", statePath, `http://127.0.0.1:${server.address().port}/longer-fork`], { timeout: 60_000 }), /conflicts with/);
const recoverState = (sequence) => execFileSync(terminal, ["recover", statePath, genesisPath, join(directory, "fork-checkpoint-file"), sequence, operator], { stdio: "pipe" });
assert.throws(() => recoverState("4"), /above the next payment, 3/);
recoverState("1");
assert.match(await readPayments(statePath, "continuing-fork"), /^payment 1: 1 /);
server.close();
