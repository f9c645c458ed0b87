// Compiles the contracts, and writes the ABI and bytecode that the relayer embeds. With --check, it compares them instead.
import { readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const CONTRACT_FILES = {
  TilburyBridge: "src/TilburyBridge.sol",
  ParkedPaymentReader: "src/ParkedPaymentReader.sol",
  TestToken: "test/TestToken.sol",
  VerifierHarness: "test/VerifierHarness.sol",
};

/** @param {string} path */
function readSource(path) {
  return readFileSync(new URL(path.startsWith("@") ? `node_modules/${path}` : path, import.meta.url), "utf8");
}

const input = {
  language: "Solidity",
  sources: Object.fromEntries(Object.values(CONTRACT_FILES).map((path) => [path, { content: readSource(path) }])),
  settings: {
    viaIR: true,
    // With more runs, the bridge exceeds the size limit of EIP-170.
    optimizer: { enabled: true, runs: 800 },
    evmVersion: "prague",
    // Without the hash of the sources, a changed comment leaves the bytecode unchanged.
    metadata: { bytecodeHash: "none" },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
  },
};
const findImport = (/** @type {string} */ path) => ({ contents: readSource(path) });
const output = JSON.parse(solc.compile(JSON.stringify(input), { import: findImport }));
// A warning fails the build too, unless it is about a library.
const errors = (output.errors ?? []).filter(
  (/** @type {{severity: string, sourceLocation?: {file: string}}} */ error) =>
    error.severity === "error" || !error.sourceLocation?.file.startsWith("@"),
);
for (const { formattedMessage } of errors) console.error(formattedMessage);
if (errors.length > 0) process.exit(1);

for (const [name, path] of Object.entries(CONTRACT_FILES)) {
  const { abi, evm } = output.contracts[path][name];
  const artifact = `${JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` })}\n`;
  const url = new URL(`../crates/tilbury-relay/artifacts/${name}.json`, import.meta.url);
  if (!process.argv.includes("--check")) writeFileSync(url, artifact);
  else if (readFileSync(url, "utf8") !== artifact) throw new Error(`${name}.json is outdated: run npm run build`);
}
