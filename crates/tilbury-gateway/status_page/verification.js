// Verifies a receipt's proof from what the user trusts, and explains each failure in the user's terms.

import { RequestError, fetchBytes, fetchJson } from "./common.js";
import { LightClient } from "./verifier/index.js";

const MAX_FILE_SIZE = 4 << 20;
const INVALID_PROOF = "This gateway's proof is invalid. Do not rely on its answer; try another gateway.";
const TOO_OLD =
  "Your genesis or checkpoint file is too old to verify today's blocks. Enter your operator's address without " +
  "a file, or choose a newer checkpoint file. If the file is recent, check this device's date.";

/** A failure whose message is for the user. */
export class ExplainedError extends Error {}

/** Returns the result of `action`. If it fails other than in a request, `explain` turns its error into a message. */
async function explainFailure(action, explain) {
  try {
    return await action();
  } catch (error) {
    if (error instanceof RequestError || error instanceof ExplainedError) throw error;
    console.warn(error);
    throw new ExplainedError(explain(error));
  }
}

async function readFile(file, kind) {
  if (file.size > MAX_FILE_SIZE) throw new ExplainedError(`${file.name} is too large to be a ${kind} file.`);
  return explainFailure(
    () => file.arrayBuffer(),
    () => `${file.name} cannot be read. Choose it again.`,
  );
}

function describeChain(name, id) {
  return `${name ? `"${name}"` : "another chain"} (chain ID ${id.slice(0, 12)}…)`;
}

function reportOtherChain(kind, chainDescription, status) {
  const servedChain = describeChain(status.network_name, status.chain_id);
  return `The ${kind} file is for ${chainDescription}, but this gateway serves ${servedChain}.`;
}

function createClient(options, invalidInputMessage) {
  const create = () =>
    LightClient.create(options).catch((error) => {
      // Only a refusal of the input has no recovery. Any other error is from loading the verifier.
      throw error.recovery === null ? error : new RequestError(error.code ?? null);
    });
  return explainFailure(create, () => invalidInputMessage);
}

/** Returns the bytes of the user's checkpoint file, or else of the gateway's, or `null` if genesis is enough. */
async function loadCheckpoint({ checkpointFile, genesisFile, operatorKey }) {
  if (checkpointFile) return readFile(checkpointFile, "checkpoint");
  if (!operatorKey) return null;
  return fetchBytes(`v1/checkpoints/${operatorKey}`).catch((error) => {
    if (error.code !== "not_found") throw error;
    if (genesisFile) return null;
    throw new ExplainedError("This gateway has no checkpoint from that operator. Choose a checkpoint or genesis file.");
  });
}

function explainCheckpointError({ message }, status) {
  const [, chainId] = /is for chain (\w+)/.exec(message) ?? [];
  if (chainId) return reportOtherChain("checkpoint", describeChain(null, chainId), status);
  if (message.includes("not signed by")) return "The checkpoint was not signed by this operator. Check the address.";
  if (message.includes("not current")) return "The checkpoint has expired, or this device's date is wrong.";
  return "The chosen checkpoint file is damaged, or is not a checkpoint file.";
}

/** Returns a light client that trusts the user's `checkpointFile`, `genesisFile` and `operatorKey`, or `null`. */
export async function createLightClient(trust) {
  const { checkpointFile, genesisFile } = trust;
  if (!genesisFile && !trust.operatorKey) {
    if (checkpointFile) throw new ExplainedError("Enter the address that signed the checkpoint file.");
    return null;
  }
  const status = await fetchJson("v1/status");
  // A checkpoint is signed for one chain ID, so it authenticates a genesis document that comes from the gateway.
  const genesis = new TextDecoder().decode(await (genesisFile ? readFile(genesisFile, "genesis") : fetchBytes("v1/genesis")));
  let client = await createClient({ genesis }, "The chosen genesis file is damaged, or is not a genesis file.");
  const { chain_id: chainId, expiry_ms: expiryMs } = client.getStatus();
  if (chainId !== status.chain_id) {
    throw new ExplainedError(reportOtherChain("genesis", describeChain(JSON.parse(genesis).network_name, chainId), status));
  }
  const needsCheckpoint = checkpointFile || expiryMs < Date.now();
  const operatorKey = trust.operatorKey ?? (needsCheckpoint ? JSON.parse(genesis).authority : undefined);
  if (operatorKey) {
    client = await createClient({ genesis, operatorKey }, "The operator's address has a typo. It starts with til1.");
  }
  const checkpoint = await loadCheckpoint({ ...trust, operatorKey });
  if (checkpoint) {
    await explainFailure(
      () => client.importCheckpoint(checkpoint),
      (error) => explainCheckpointError(error, status),
    );
  }
  return client;
}

function explainProofError({ message, recovery }) {
  if (message.includes("ms after now_ms")) return "This device's clock is behind. Correct it, and look up again.";
  return recovery === "import_checkpoint" && !message.includes("frozen") ? TOO_OLD : INVALID_PROOF;
}

/** @param {LightClient} client */
async function catchUp(client) {
  for (let isComplete = false; !isComplete; ) {
    const { known_term: term, finalized_height: height } = client.getStatus();
    const page = await fetchBytes(`v1/proofs/catch-up?term=${term}&height=${height}`);
    isComplete = client.verifyCatchUpPage(page).is_complete;
  }
}

/**
 * The verifier names an asset that it does not know by its number, as "#2", and gives its amounts in base units.
 * @param {{ fee: { asset: string }, governance?: string }} receipt
 */
function hasUnknownAsset({ fee, governance = "" }) {
  return /#\d/.test(`${fee.asset} ${governance}`);
}

/** Returns the verified `receipt` of transaction `id`, and its `block`. */
export function verifyReceipt(client, id) {
  const fetchReceipt = async () => {
    const proof = await fetchBytes(`v1/proofs/payment/${id}?anchor_height=${client.getStatus().finalized_height}`);
    const block = client.verifyProof(proof, undefined, { acceptsUnpaid: true });
    const receipt = block.receipts?.find((candidate) => candidate.id === id);
    if (!receipt) throw new ExplainedError(INVALID_PROOF);
    return { receipt, block };
  };
  const verify = async () => {
    await catchUp(client);
    const result = await fetchReceipt();
    if (!hasUnknownAsset(result.receipt)) return result;
    // This proof teaches the verifier the assets after the parent of its block.
    const { height } = client.verifyProof(await fetchBytes("v1/proofs/governance"));
    if (height <= result.block.height) throw new RequestError("not_final");
    return fetchReceipt();
  };
  return explainFailure(verify, explainProofError);
}
