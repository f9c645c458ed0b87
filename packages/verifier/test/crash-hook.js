// Kills the process that imports it, in the step that the query of its URL names. It exits with 3 instead if the process
// sends a payment whose directory it has not synced, which a power loss could therefore remove.
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";

const [step, { fsyncSync, linkSync, writeFileSync }, { fetch }] = [new URL(import.meta.url).search.slice(1), fs, globalThis];
let isDirectorySynced = false;

/** @param {string} name */
function reachStep(name) {
  if (name === step) process.kill(process.pid, "SIGKILL");
}

fs.writeFileSync = (path, content, options) => {
  writeFileSync(path, step === "writeFileSync" ? "" : content, options);
  reachStep("writeFileSync");
};
fs.fsyncSync = (descriptor) => {
  reachStep("fsyncSync");
  fsyncSync(descriptor);
  isDirectorySynced ||= fs.fstatSync(descriptor).isDirectory();
};
fs.linkSync = (path, newPath) => {
  linkSync(path, newPath);
  reachStep("linkSync");
};
globalThis.fetch = async (url, options) => {
  if (options.method === "POST" && !isDirectorySynced) process.exit(3);
  const response = await fetch(url, options);
  if (String(url).includes("/v1/proofs/payment/")) reachStep("fetch");
  return response;
};
syncBuiltinESMExports();
