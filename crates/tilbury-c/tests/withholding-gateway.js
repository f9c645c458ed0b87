// Prints the URL of a faulty proxy of a gateway, and then the path of each request. The first segment of a path selects
// the fault; any other name selects none. Usage: node withholding-gateway.js GATEWAY_URL MERCHANT_ADDRESS
import { Buffer } from "node:buffer";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

/** The tags of the proof and of its header proof, the header, and the tag of the certificate precede it. */
const SIGNER_TERM_OFFSET = 1 + 1 + 348 + 1;
const EMPTY_PAGE = Buffer.alloc(4 + 8);
/** Two such responses exceed the `GATEWAY_TIMEOUT_MS` of scripts/check-c-library. */
const SLOW_RESPONSE_MS = 1_100;
const STREAM_RANGE = { first_sequence: 5, last_sequence: 5, earlier_ranges: [{ first_sequence: 3, last_sequence: 3 }] };

/** @param {string} path */
async function fetchAnswer(path) {
  const answer = await fetch(process.argv[2] + path);
  return { status: answer.status, body: Buffer.from(await answer.arrayBuffer()) };
}

/** @type {Set<string>} The first segments of all paths so far. */
const requestedNames = new Set();

/** Returns a catch-up page that a new client needs, and an account proof of a later block of the same term. */
async function fetchOldAnswers() {
  const fetchAccountProof = async () => (await fetchAnswer(`/v1/proofs/account/${process.argv[3]}`)).body;
  const readTerm = (proof) => (proof.length > SIGNER_TERM_OFFSET ? proof.readUInt32LE(SIGNER_TERM_OFFSET) : NaN);
  for (;;) {
    const [firstProof, page] = [await fetchAccountProof(), await fetchAnswer("/v1/proofs/catch-up?term=0")];
    const account = await sleep(SLOW_RESPONSE_MS).then(fetchAccountProof);
    if (readTerm(account) > 0 && readTerm(firstProof) === readTerm(account)) return { account, "catch-up": page.body, receipts: EMPTY_PAGE };
  }
}

const oldAnswers = await fetchOldAnswers();

/** @type {import("node:http").RequestListener} */
async function answerRequest({ url }, response) {
  // A terminal sends these to all its gateways, so they do not show which one it follows.
  if (/\/v1\/(positions|proofs\/finality)/.test(url)) {
    if (url.startsWith("/spare/")) console.log(url);
    return response.writeHead(404).end();
  }
  console.log(url);
  const [, name, path] = /^\/([^/]*)(.*)/.exec(url);
  requestedNames.add(name);
  if (name === "moved") return response.writeHead(301, { location: process.argv[2] + path }).end();
  if (name === "starting" && !requestedNames.has("gap")) return response.writeHead(502).end();
  if (name === "stopping" && requestedNames.has("after-stopping")) return response.writeHead(502).end();
  // The audited block then follows the terminal's start.
  if (/^\/(lagging|stopping|slow-gap)\/v1\/proofs\/account/.test(url)) await sleep(SLOW_RESPONSE_MS);
  if (name === "lagging") return response.end(oldAnswers[path.split(/[/?]/)[3]]);
  // It serves no receipt, and evades audits by claiming that a later set has signed each account proof.
  if (url.startsWith("/withholding/v1/proofs/receipts")) return response.end(EMPTY_PAGE);
  if (/^\/(slow-)?gap\/.*from_sequence=[124]&/.test(url)) return response.writeHead(410).end('{"code":"pruned","message":""}');
  if (url.startsWith("/gap/v1/stream-range")) return response.end(JSON.stringify(STREAM_RANGE));
  if (url.startsWith("/trickle/")) {
    for (; !response.destroyed; await sleep(100)) response.write(Buffer.alloc(1_000));
    return;
  }
  if (url.startsWith("/slow-catch-up/v1/proofs/catch-up")) {
    await sleep(SLOW_RESPONSE_MS);
    const { body } = await fetchAnswer(`/v1/proofs/handoff/${Number(/term=(\d+)/.exec(url)[1]) + 1}`);
    // A page with this handoff and no head.
    return response.end(Buffer.from([1, 0, 0, 0, 0, ...body.subarray(1), 0]));
  }
  if (url.startsWith("/slow-receipts/v1/proofs/receipts")) await sleep(SLOW_RESPONSE_MS);
  const { status, body } = await fetchAnswer(url.startsWith("/gap/") ? path.replace(/(from_sequence=3&to_sequence)=\d+/, "$1=3") : path);
  if (status === 200 && url.startsWith("/withholding/v1/proofs/account")) body.writeUInt32LE(1_000_000, SIGNER_TERM_OFFSET);
  response.writeHead(status).end(body);
}

const server = createServer((request, response) => answerRequest(request, response).catch(() => response.destroy()));
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
