// Times 1, 100 and 100,000 keyed payments through each interface on the reference network, and prints one JSON line per run.
// All payments of a run are offered at its start. The command's time includes its start and catch-up; the other clients are running.
// Usage: node interfaces.js TILBURY_BINARY PAYOUTS_BENCHMARK_BINARY [RUN_COUNT]
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { LightClient } from "../../packages/verifier/index.js";
import { importKeyFile, settlePayments, signPayments } from "../../packages/verifier/pay.js";

const [[tilburyPath, payoutsPath], runCount] = [process.argv.slice(2, 4).map((path) => resolve(path)), Number(process.argv[4] ?? 3)];
const directory = (process.env.XDG_STATE_HOME = mkdtempSync(join(tmpdir(), "tilbury-payers-")));
const runProgram = (path, ...words) => JSON.parse(String(execFileSync(path, words, { maxBuffer: 1 << 28, stdio: "pipe" })).trim().split("\n").at(-1));

/** Returns a UUIDv7 with the present time. */
function generateTimedId() {
  const timeDigits = Date.now().toString(16).padStart(12, "0");
  return `${timeDigits.slice(0, 8)}-${timeDigits.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

process.chdir(directory);
const networkPath = fileURLToPath(new URL("../scenarios/reference-network.json", import.meta.url));
const devnet = runProgram(tilburyPath, ..."--json devnet up --dir net --validators 4 --standby 0 --gateways 2 --network".split(" "), networkPath);
const [urls, keyPath, recipient] = [devnet.gateway_urls, devnet.accounts[1].key_file, devnet.accounts[2].address];
const payerArguments = ["--genesis", "net/genesis.json", "--gateway", urls.join(), "--key", keyPath];

/**
 * Times an interface that reports all outcomes together.
 * @param {number} count
 * @param {() => unknown} payAll It throws unless every payment is proven.
 */
async function timeBatch(count, payAll) {
  const startMs = performance.now();
  await payAll();
  const durationMs = Math.round(performance.now() - startMs);
  return { count, paid_count: count, rate: Math.round((1000 * count) / durationMs), p50_ms: durationMs, p99_ms: durationMs };
}

/** @type {Record<string, (count: number) => Promise<object> | object>} */
const interfaces = {
  command(count) {
    writeFileSync("rows.csv", `recipient,amount,reference\n${Array.from({ length: count }, (_, index) => `${recipient},0.01,row-${index}\n`).join("")}`);
    const options = ["--asset", "USD", "--file", "rows.csv", "--batch", generateTimedId()];
    return timeBatch(count, () => runProgram(tilburyPath, "--json", "transfer", ...payerArguments, ...options));
  },
  sdk: (count) => runProgram(payoutsPath, ...payerArguments, "--to", recipient, "--count", count),
  async npm(count) {
    const [client, signer] = [await LightClient.create({ genesis: readFileSync("net/genesis.json", "utf8") }), await importKeyFile(readFileSync(keyPath, "utf8"))];
    await client.catchUp(urls[0]);
    const createOrder = () => ({ recipient, asset: "USD", amount: "0.01", idempotencyKey: generateTimedId() });
    return timeBatch(count, async () => {
      const results = await settlePayments(client, urls, await signPayments(client, urls, signer, Array.from({ length: count }, createOrder)));
      assert(results.every(({ status }) => status === "paid"));
    });
  },
  async service(count) {
    writeFileSync("token", crypto.randomUUID(), { mode: 0o600 });
    const service = spawn(tilburyPath, ["--json", "serve", ...payerArguments, "--token-file", "token", "--listen", "127.0.0.1:0"]);
    try {
      const { url } = JSON.parse(await once(service.stdout, "data"));
      return runProgram(payoutsPath, "--service", url, "--token-file", "token", "--to", recipient, "--count", count);
    } finally {
      service.kill();
    }
  },
};

try {
  for (let runIndex = 0; runIndex < runCount; runIndex += 1) {
    for (const count of [1, 100, 100_000]) {
      for (const [name, runPayments] of Object.entries(interfaces)) {
        // The previous run has ended with a block, so this gives the next one a random phase in its slot.
        await new Promise((resume) => setTimeout(resume, 750 * Math.random()));
        console.log(JSON.stringify({ interface: name, ...(await runPayments(count)) }));
      }
    }
  }
} finally {
  execFileSync(tilburyPath, ["devnet", "down", "--dir", "net"]);
  rmSync(directory, { recursive: true });
}
