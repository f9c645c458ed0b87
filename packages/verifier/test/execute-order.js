// Executes one order of the table in crates/tilbury/tests/client_commands/service/order_table.rs, and prints its outcome.
// The working directory has genesis.json and the key file.
import { readFileSync } from "node:fs";
import { LightClient } from "@tilbury/verifier";
import { importKeyFile, settlePayment, signHold, signPayment, signQuote } from "@tilbury/verifier/pay";

const { gatewayUrl, kind, quoteFile, holdUntilMs, timeoutMs, keyFile = "payer.key", account, ...order } = JSON.parse(process.argv[2]);
const client = await LightClient.create({ genesis: readFileSync("genesis.json", "utf8") });
const signer = await importKeyFile(readFileSync(keyFile, "utf8"), { account });
const gateways = gatewayUrl.split(",");
const signOrder = {
  Transfer: () => signPayment(client, gateways, signer, order),
  Hold: () => signHold(client, gateways, signer, { ...order, holdUntilMs }),
  Quote: () => signQuote(client, gateways, signer, readFileSync(quoteFile, "utf8"), order),
}[kind];
const { status, receipt } = await settlePayment(client, gateways, await signOrder(), { timeoutMs });
console.log(receipt?.result === "cancelled" && status === "failed" ? "cancelled" : status);
