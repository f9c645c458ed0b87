// Prints the module's verdict on each case of a corpus in the format of test-vectors/proofs.json, as the C library's
// run_cases.c does. The arguments are the genesis file and the corpus.
import { readFileSync } from "node:fs";
import { LightClient, VerifierError } from "@tilbury/verifier";

const [genesis, corpusText] = process.argv.slice(2).map((path) => readFileSync(path, "utf8"));
const corpus = JSON.parse(corpusText);
for (const testCase of corpus.cases) {
  const finality = testCase.accepts_commit_certificates ? "commit" : "direct-child";
  const client = await LightClient.create({ genesis, finality, maxClockDriftMs: corpus.max_clock_drift_ms });
  const verifyProof = (hex) => client.verifyProof(Buffer.from(hex, "hex"), testCase.now_ms, { acceptsUnpaid: true });
  testCase.setup.forEach((hex) => verifyProof(hex));
  let verdict = "refused";
  try {
    verdict = verifyProof(testCase.proof).height;
  } catch (error) {
    if (!(error instanceof VerifierError)) throw error;
  }
  console.log(`${verdict} ${client.getStatus().finalized_height} ${client.getStatus().is_frozen}`);
}
