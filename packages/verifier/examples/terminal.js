// Prints each final payment to lane 0 of an account, and resumes from its state file after a restart.
// Usage: node terminal.js GENESIS_FILE STATE_FILE ADDRESS GATEWAY_URL...
import { closeSync, existsSync, fsyncSync, openSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { LightClient } from "@tilbury/verifier";
import { watchPayments } from "@tilbury/verifier/watch";

const [genesisFile, stateFile, address, ...gatewayUrls] = process.argv.slice(2);
if (gatewayUrls.length === 0) throw new Error("usage: terminal.js GENESIS_FILE STATE_FILE ADDRESS GATEWAY_URL...");

const { state, fromSequence = 1, gaps = [] } = existsSync(stateFile) ? JSON.parse(readFileSync(stateFile, "utf8")) : {};
const genesis = readFileSync(genesisFile, "utf8");
const client = await LightClient.create({ genesis, state: state && Buffer.from(state, "base64") });
let position = { fromSequence, gaps };

function saveState() {
  const content = { format_version: 1, ...position, state: Buffer.from(client.getState()).toString("base64") };
  writeFileSync(`${stateFile}.new`, JSON.stringify(content), { flush: true });
  renameSync(`${stateFile}.new`, stateFile);
  const directory = openSync(dirname(stateFile));
  fsyncSync(directory);
  closeSync(directory);
}

/**
 * Rejects if the write fails, which `console.log` would ignore.
 * @param {import("@tilbury/verifier").Receipt[]} payments
 */
function printPayments(payments) {
  const transfers = payments.map(({ transfer }) => transfer);
  const formatLine = ({ incoming_sequence, amount, reference }) =>
    `payment ${incoming_sequence}: ${amount.value} ${amount.asset} for ${JSON.stringify(reference?.text)}\n`;
  const message = `cannot print payments ${transfers[0].incoming_sequence} to ${transfers.at(-1).incoming_sequence}`;
  return new Promise((resolve, reject) => {
    process.stdout.write(transfers.map(formatLine).join(""), (cause) => (cause ? reject(new Error(message, { cause })) : resolve()));
  });
}

// `printPayments` reports the error.
process.stdout.on("error", () => {});
try {
  for await (const update of watchPayments(client, gatewayUrls, { address, lane: 0, ...position })) {
    const hasNewGap = update.position.gaps.length > position.gaps.length;
    position = update.position;
    // A real program stores the payments in this same write. A restored file repeats them, so only a `Till` releases goods.
    saveState();
    if (update.payments.length > 0) await printPayments(update.payments);
    if (hasNewGap) console.error(`no gateway retains the payments ${JSON.stringify(position.gaps)}`);
    if (update.error) console.error(update.error.message);
  }
} finally {
  // A frozen state holds the evidence.
  saveState();
}
