// The transfer look-up. With a checkpoint or genesis file, it shows only the receipt that the verifier returns.

import { fetchJson, fetchResponse, formatInteger, renderRows } from "./common.js";

const getElement = (id) => document.getElementById(id);

function renderVerdict(text, level) {
  Object.assign(getElement("lookup-verdict"), { textContent: text, className: level, hidden: false });
}

function renderReceipt(receipt, block) {
  const formatAmount = (amount) => `${amount.value} ${amount.asset}`;
  const { transfer } = receipt;
  const reference = transfer?.reference;
  const rows = [
    ["Result", receipt.result],
    ["Block", `${formatInteger(block.height)} at ${new Date(block.timestamp_ms).toISOString()}`],
    ["Sender", receipt.sender],
    transfer && ["Recipient", `${transfer.recipient}, lane ${transfer.lane}`],
    transfer && ["Amount", formatAmount(transfer.amount)],
    ["Fee", formatAmount(receipt.fee)],
    reference && [`Reference (${reference.kind})`, reference.text ?? `0x${reference.hex}`],
  ];
  renderRows("receipt", rows.filter(Boolean));
  getElement("receipt").hidden = false;
}

/** Returns a light client that trusts the user's files, or `null` if the user chose none. */
async function createLightClient() {
  const [checkpointFile] = getElement("checkpoint-file").files;
  const [genesisFile] = getElement("genesis-file").files;
  if (!checkpointFile && !genesisFile) return null;
  const operatorKey = getElement("operator-address").value.trim() || undefined;
  if (checkpointFile && !operatorKey) throw new Error("enter the address that signed the checkpoint file");
  // A checkpoint is signed for one chain ID, so it authenticates a genesis document that comes from the gateway.
  const genesis = await (genesisFile ?? (await fetchResponse("v1/genesis"))).text();
  const { LightClient } = await import("./verifier/index.js");
  const client = await LightClient.create({ genesis, operatorKey });
  if (checkpointFile) client.importCheckpoint(await checkpointFile.arrayBuffer());
  return client;
}

async function verifyReceipt(client, id) {
  const { finalized_height } = await client.catchUp(location.origin);
  const response = await fetchResponse(`v1/proofs/payment/${id}?anchor_height=${finalized_height}`);
  const block = client.verifyProof(await response.arrayBuffer(), undefined, { acceptsUnpaid: true });
  const receipt = block.receipts?.find((candidate) => candidate.id === id);
  if (!receipt) throw new Error("the gateway's proof is for another transaction");
  return { receipt, block };
}

async function lookUpTransaction(id) {
  const status = await fetchJson(`v1/transactions/${encodeURIComponent(id)}`);
  if (status.state === "unknown") {
    return renderVerdict("No block that this gateway retains has this transaction. It may still execute.", "warning");
  }
  if (status.state === "pending") return renderVerdict("Executed in a block that is not final yet.", "warning");
  const client = await createLightClient();
  const { receipt, block } = client ? await verifyReceipt(client, id) : { receipt: status.receipt, block: status };
  const isPaid = receipt.result === "success";
  const outcome = isPaid ? "Final and paid" : "Final and not paid";
  renderReceipt(receipt, block);
  if (client) renderVerdict(`${outcome}. This browser verified the proof.`, isPaid ? "success" : "failure");
  else renderVerdict(`${outcome}, according to this gateway. The proof was not verified.`, "warning");
}

getElement("lookup-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  getElement("receipt").hidden = getElement("lookup-button").disabled = true;
  renderVerdict("Looking up…", "");
  await lookUpTransaction(getElement("transaction-id").value.trim().toLowerCase()).catch((error) =>
    renderVerdict(`Not verified: ${error.message}`, "failure"),
  );
  getElement("lookup-button").disabled = false;
});
