// The transaction look-up. A verdict is shown only while the form holds the values that it was made for.

import { RequestError, describeFailure, fetchJson, formatInteger, formatTime, getElement, renderRows, setText } from "./common.js";
import { ExplainedError, createLightClient, verifyReceipt } from "./verification.js";

const REFRESH_INTERVAL_MS = 1000;
const ID_LENGTH = 64;
const FAILURE_CAUSES = {
  insufficient_funds: "The sender's balance was too low.",
  zero_amount: "The amount was zero.",
  salt_used: "It repeats another transfer, which was paid.",
  recipient_frozen: "The asset's issuer has frozen the recipient's account.",
  fee_above_maximum: "The fee was above the maximum that the sender signed.",
};
const REFERENCE_LABELS = { invoice: "Invoice", partner_address: "Partner account", refund: "Refund of" };

/** Counts the changes of the form. A look-up that began before the last change shows nothing. */
let formVersion = 0;

function renderVerdict(verdict) {
  getElement("lookup-verdict").hidden = !verdict;
  getElement("lookup-verdict").className = verdict?.level ?? "";
  setText("verdict-title", verdict?.title ?? "");
  setText("verdict-detail", verdict?.detail ?? "");
  setText("verdict-id", verdict?.id ? `Transaction ${verdict.id}` : "");
  getElement("receipt").hidden = !verdict?.rows;
  renderRows("receipt", verdict?.rows ?? []);
}

function listReceiptRows({ transfer, governance, sender, fee, result }, block) {
  const formatAmount = (amount) => `${amount.value} ${amount.asset}`;
  const reference = transfer?.reference;
  const rows = [
    transfer && [result === "success" ? "Amount" : "Amount not paid", formatAmount(transfer.amount)],
    transfer && ["Recipient", `${transfer.recipient}, lane ${transfer.lane}`],
    governance && ["Action", governance],
    ["Sender", sender],
    ["Time", `${formatTime(block.timestamp_ms)}, block ${formatInteger(block.height)}`],
    ["Fee", formatAmount(fee)],
    reference && [REFERENCE_LABELS[reference.kind], (reference.kind !== "refund" && reference.text) || reference.hex],
  ];
  return rows.filter(Boolean);
}

function describeReceipt({ receipt, block }, isVerified) {
  const source = isVerified ? "This browser verified the proof." : "This is the gateway's word; the proof was not verified.";
  const [isSuccess, rows] = [receipt.result === "success", listReceiptRows(receipt, block)];
  if (!receipt.transfer) {
    const kind = receipt.governance ? "governance" : "validator's staking";
    const outcome = isSuccess ? "succeeded" : `failed: ${receipt.result.replaceAll("_", " ")}`;
    const detail = `It is a ${kind} action, which ${outcome}. ${source}`;
    return { level: "warning", title: "Final, not a payment", detail, rows };
  }
  if (isSuccess) return { level: isVerified ? "success" : "claim", title: "Final and paid", detail: source, rows };
  const cause = FAILURE_CAUSES[receipt.result] ?? `It failed: ${receipt.result.replaceAll("_", " ")}.`;
  return { level: "failure", title: "Final and not paid", detail: `${cause} ${source}`, rows };
}

async function describeUnknownTransaction() {
  const status = await fetchJson("v1/status");
  let detail = "Check the ID. If it was just sent, the result will appear here.";
  if (status.first_receipt_height > 1) {
    const lastMissing = await fetchJson(`v1/blocks/${status.first_receipt_height - 1}`);
    detail +=
      ` This gateway lacks payments from ${formatTime(lastMissing.timestamp_ms)} and earlier,` +
      " so an older one may have been paid: ask another gateway.";
  }
  return { level: "warning", title: "Not found", detail, isProvisional: true };
}

function describeError(error) {
  if (error instanceof ExplainedError) return { level: "warning", title: "Not verified", detail: error.message };
  if (!(error instanceof RequestError)) console.warn(error);
  if (error.code === "pruned") {
    const detail = "This gateway lacks that part of the chain, so the result is unknown. Ask another gateway.";
    return { level: "warning", title: "Not on this gateway", detail };
  }
  const [title, cause] = describeFailure(error);
  const detail = `${cause}, so the result is unknown. The page keeps trying.`;
  return { level: "warning", title, detail, isProvisional: true };
}

async function lookUpTransaction(id, trust) {
  const client = await createLightClient(trust);
  const status = await fetchJson(`v1/transactions/${id}`);
  if (status.state === "unknown") return describeUnknownTransaction();
  if (status.state === "pending") {
    return { level: "warning", title: "Not final yet", detail: "Wait: the result will appear here.", isProvisional: true };
  }
  return describeReceipt(client ? await verifyReceipt(client, id) : { receipt: status.receipt, block: status }, !!client);
}

/** Returns why `id` is not a transaction ID, or `null`. */
function findIdError(id) {
  if (id.startsWith("til1")) return "This is an account's address. Ask the payer for the transaction ID.";
  const [invalidCharacter] = /[^0-9a-f]/u.exec(id) ?? [];
  if (invalidCharacter) return `An ID has only the digits 0 to 9 and the letters a to f, but this has "${invalidCharacter}".`;
  return id.length === ID_LENGTH ? null : `An ID has ${ID_LENGTH} characters, but this has ${id.length}.`;
}

async function followTransaction(id, version) {
  const trust = {
    checkpointFile: getElement("checkpoint-file").files[0],
    genesisFile: getElement("genesis-file").files[0],
    operatorKey: getElement("operator-address").value.trim().toLowerCase() || undefined,
  };
  for (let isFirst = true; version === formVersion; isFirst = false) {
    const verdict = await lookUpTransaction(id, trust).catch(describeError);
    if (version !== formVersion) return;
    renderVerdict({ ...verdict, id });
    if (isFirst) getElement("lookup-verdict").scrollIntoView({ block: "nearest" });
    if (!verdict.isProvisional) return;
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

function handleFormChange() {
  formVersion += 1;
  renderVerdict(null);
  for (const button of document.querySelectorAll("[data-clears]")) {
    button.hidden = getElement(button.dataset.clears).files.length === 0;
  }
}

getElement("lookup-form").addEventListener("input", handleFormChange);
for (const button of document.querySelectorAll("[data-clears]")) {
  button.addEventListener("click", () => {
    getElement(button.dataset.clears).value = "";
    handleFormChange();
  });
}
getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  handleFormChange();
  const id = getElement("transaction-id").value.replace(/\s/g, "").toLowerCase().replace(/^0x/, "");
  const idError = findIdError(id);
  renderVerdict(idError ? { level: "warning", title: "Not a transaction ID", detail: idError } : { title: "Looking up…", id });
  getElement("lookup-verdict").scrollIntoView({ block: "nearest" });
  if (!idError) followTransaction(id, formVersion);
});
handleFormChange();
