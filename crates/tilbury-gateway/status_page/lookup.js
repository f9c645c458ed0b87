// The transaction look-up. A verdict is shown only while the form holds the values that it was made for.

import { RequestError, describeFailure, fetchJson, formatInteger, formatTime, getElement, renderRows, setText } from "./common.js";
import { ExplainedError, createLightClient, verifyReceipt } from "./verification.js";

const REFRESH_INTERVAL_MS = 1000;
const ID_LENGTH = 64;
const HOLD_ID_LENGTH = 32;
/** What follows a hold's ID in those of its receipts: "end of the hold." and "terms of a hold.", in hexadecimal. */
const HOLD_SUFFIXES = { end: "656e64206f662074686520686f6c642e", terms: "7465726d73206f66206120686f6c642e" };
const HOLD_PLACED = ["Held, not paid", "The amount was reserved for the recipient. The hold may have ended since."];
const HOLD_RELEASED = ["Hold released", "The recipient has freed the amount, and was not paid."];
/** The title and the explanation of each result of a hold that is no payment. */
const HOLD_RESULTS = {
  held: HOLD_PLACED,
  hold_terms: HOLD_PLACED,
  hold_notice: ["Notice of a hold", "It pays nobody. Look up the hold's ID to see its state."],
  captured: ["Hold captured", "Look up the hold's ID to see the payment."],
  released: HOLD_RELEASED,
  hold_released: HOLD_RELEASED,
  hold_expired: ["Hold expired", "The amount is free again, and the recipient was not paid."],
};
/** The explanation of each other result that is no failure. The receipt is encoded as a transfer, whose fields mean no payment. */
const ACTION_RESULTS = {
  quota_set: "It is a change of an asset's key quota, which succeeded.",
  configured: "It is a change of the chain's settings, which succeeded.",
  admission_set: "It is a change of a holder's admission, which succeeded.",
  limited_key_set: "It is a change of a limited key, which succeeded.",
  restriction_set: "It is a change of an asset's restriction, which succeeded.",
  cancelled: "It is the cancellation of an order, which succeeded.",
  sponsored: "It records a fee that the sender paid for another account's transfer. That transfer has its own receipt and result.",
};
const FAILURE_CAUSES = {
  insufficient_funds: "The sender's balance was too low.",
  zero_amount: "The amount was zero.",
  salt_used: "It repeats another transfer, which was paid.",
  recipient_frozen: "The asset's issuer has frozen the recipient's account.",
  recipient_not_admitted: "The asset's issuer has not admitted the recipient's account.",
  aborted: "Another transfer of the same exchange failed, so none was made.",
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

function listReceiptRows({ transfer, governance, sender, fee, result, purpose, related_id, hold_expires_ms }, block) {
  const formatAmount = (amount) => `${amount.value} ${amount.asset}`;
  // The other receipts of a hold encode its terms or its ID in this field.
  const reference = (purpose !== "hold" || result === "held") && transfer?.reference;
  const rows = [
    purpose !== "refund" && related_id && ["Hold", related_id],
    hold_expires_ms && ["Held until", formatTime(hold_expires_ms)],
    transfer && result !== "released" && [["success", "captured"].includes(result) ? "Amount" : "Amount not paid", formatAmount(transfer.amount)],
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
  if (receipt.result in ACTION_RESULTS) {
    const detail = `${ACTION_RESULTS[receipt.result]} ${source}`;
    return { level: "warning", title: "Final, not a payment", detail, rows: listReceiptRows({ ...receipt, transfer: null }, block) };
  }
  if (receipt.result in HOLD_RESULTS) {
    const [title, explanation] = HOLD_RESULTS[receipt.result];
    return { level: "warning", title, detail: `${explanation} ${source}`, rows };
  }
  const purpose = { refund: "It is a refund. ", capture: "It is the capture of a hold. " }[receipt.purpose] ?? "";
  if (isSuccess) return { level: isVerified ? "success" : "claim", title: "Final and paid", detail: purpose + source, rows };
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

/** Returns the ID of the latest receipt of the hold `holdId`. */
async function findHoldReceiptId(holdId) {
  const { state } = await fetchJson(`v1/transactions/${holdId}${HOLD_SUFFIXES.end}`);
  return holdId + (state === "unknown" ? HOLD_SUFFIXES.terms : HOLD_SUFFIXES.end);
}

async function lookUpTransaction(typedId, trust) {
  const id = typedId.length === HOLD_ID_LENGTH ? await findHoldReceiptId(typedId) : typedId;
  const client = await createLightClient(trust);
  const status = await fetchJson(`v1/transactions/${id}`);
  if (status.state === "unknown") return describeUnknownTransaction();
  if (status.state === "queued" || status.state === "pending") {
    return { level: "warning", title: "Not final yet", detail: "Wait: the result will appear here.", isProvisional: true };
  }
  return describeReceipt(client ? await verifyReceipt(client, id) : { receipt: status.receipt, block: status }, !!client);
}

/** Returns why `id` is not the ID of a transaction or a hold, or `null`. */
function findIdError(id) {
  if (id.startsWith("til1")) return "This is an account's address. Ask the payer for the transaction ID.";
  const [invalidCharacter] = /[^0-9a-f]/u.exec(id) ?? [];
  if (invalidCharacter) return `An ID has only the digits 0 to 9 and the letters a to f, but this has "${invalidCharacter}".`;
  return [ID_LENGTH, HOLD_ID_LENGTH].includes(id.length) ? null : `An ID has ${ID_LENGTH} characters, but this has ${id.length}.`;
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
