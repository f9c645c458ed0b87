// Pays once, and prints the proven result. A rerun with the same PAYMENT_FILE settles the stored payment instead.
// Usage: node pay.js GENESIS_FILE KEY_FILE PAYMENT_FILE RECIPIENT AMOUNT ASSET GATEWAY_URL...
import { closeSync, existsSync, fsyncSync, linkSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { LightClient } from "@tilbury/verifier";
import { importKeyFile, settlePayment, signPayment } from "@tilbury/verifier/pay";

const [genesisFile, keyFile, paymentFile, recipient, amount, asset, ...gatewayUrls] = process.argv.slice(2);
if (gatewayUrls.length === 0) {
  throw new Error("usage: pay.js GENESIS_FILE KEY_FILE PAYMENT_FILE RECIPIENT AMOUNT ASSET GATEWAY_URL...");
}

/** @param {string} path */
function syncPath(path) {
  const descriptor = openSync(path);
  fsyncSync(descriptor);
  closeSync(descriptor);
}

const client = await LightClient.create({ genesis: readFileSync(genesisFile, "utf8") });
if (!existsSync(paymentFile)) {
  const signer = await importKeyFile(readFileSync(keyFile, "utf8"));
  const payment = await signPayment(client, gatewayUrls, signer, { recipient, amount, asset });
  // The link publishes a complete file, and fails if a concurrent run has published its own.
  const temporaryFile = `${paymentFile}.${payment.id}`;
  writeFileSync(temporaryFile, JSON.stringify(payment));
  try {
    syncPath(temporaryFile);
    linkSync(temporaryFile, paymentFile);
  } finally {
    rmSync(temporaryFile);
  }
}
// The payment is durable before it is sent, also if the run that stored it was killed before this line.
syncPath(dirname(paymentFile));

const payment = JSON.parse(readFileSync(paymentFile, "utf8"));
const onError = (error) => console.error(error.message);
const { status, receipt } = await settlePayment(client, gatewayUrls, payment, { onError });
console.log(`${payment.id}: ${status}${status === "failed" ? ` with ${receipt.result}` : ""}`);
process.exitCode = status === "paid" ? 0 : 1;
