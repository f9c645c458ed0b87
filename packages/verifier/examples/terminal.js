// Prints each final payment to lane 0 of an account, and resumes from its state file after a restart.
// Usage: node terminal.js GENESIS_FILE STATE_FILE ADDRESS GATEWAY_URL...
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { LightClient } from "@tilbury/verifier";

const [genesisFile, stateFile, address, ...gatewayUrls] = process.argv.slice(2);
if (gatewayUrls.length === 0) throw new Error("usage: terminal.js GENESIS_FILE STATE_FILE ADDRESS GATEWAY_URL...");

const saved = existsSync(stateFile) ? JSON.parse(readFileSync(stateFile, "utf8")) : { fromSequence: 1 };
let { fromSequence } = saved;
const client = await LightClient.create({
  genesis: readFileSync(genesisFile, "utf8"),
  state: saved.state && Buffer.from(saved.state, "base64"),
});

function saveState() {
  const state = Buffer.from(client.getState()).toString("base64");
  writeFileSync(`${stateFile}.new`, JSON.stringify({ format_version: 1, fromSequence, state }), { flush: true });
  renameSync(`${stateFile}.new`, stateFile);
}

for (let gatewayIndex = 0; ; await sleep(500)) {
  const gatewayUrl = gatewayUrls[gatewayIndex % gatewayUrls.length];
  try {
    // Catching up renews the trusting period even if no payment arrives.
    await client.catchUp(gatewayUrl);
    const payments = await client.fetchPayments(gatewayUrl, { address, lane: 0, fromSequence });
    fromSequence += payments.length;
    // A real terminal stores the release of goods in this same write.
    saveState();
    for (const { transfer } of payments) {
      const { incoming_sequence, amount, reference } = transfer;
      console.log(`payment ${incoming_sequence}: ${amount.value} ${amount.asset} for ${JSON.stringify(reference?.text)}`);
    }
  } catch (error) {
    saveState();
    if (error.recovery === "import_checkpoint") throw error;
    console.error(`${gatewayUrl}: ${error.message}`);
    gatewayIndex += 1;
  }
}
