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
/** By fault, the requests whose page has only one payment. */
const SINGLE_PAYMENT_PATTERNS = { gap: /(from_sequence=(3)&to_sequence)=\d+/, sparse: /(from_sequence=(\d+)&to_sequence)=\d+/ };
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
async function answerRequest(request, response) {
  const { url } = request;
  // A terminal sends this to all its gateways, so it does not show which one it follows.
  if (url.includes("/v1/proofs/finality")) {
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
  // It answers no request for a payment of a gap.
  if (/^\/hung-gap\/.*from_sequence=[124]&/.test(url)) return;
  // It is an edge whose only reachable gateway has the payments with even sequence numbers.
  if (name === "sparse" && request.headers.prefer !== "reachable") return response.writeHead(503).end();
  if (/^\/sparse\/.*from_sequence=\d*[13579]&/.test(url)) return response.writeHead(410).end('{"code":"pruned","message":""}');
  if (url.startsWith("/sparse/v1/stream-range")) return response.end(JSON.stringify(Array.from({ length: 66 }, (_, index) => ({ first_sequence: 2 * index + 2 }))));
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
  const { status, body } = await fetchAnswer(SINGLE_PAYMENT_PATTERNS[name] ? path.replace(SINGLE_PAYMENT_PATTERNS[name], "$1=$2") : path);
  if (status === 200 && url.startsWith("/withholding/v1/proofs/account")) body.writeUInt32LE(1_000_000, SIGNER_TERM_OFFSET);
  response.writeHead(status).end(body);
}

const server = createServer((request, response) => answerRequest(request, response).catch(() => response.destroy()));
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
