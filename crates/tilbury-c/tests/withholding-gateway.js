// Prints the URL of a proxy of the gateway in the argument. It serves no receipt, and evades audits by claiming that a
// later set has signed each account proof.
import { Buffer } from "node:buffer";
import { createServer } from "node:http";

/** The tags of the proof and of its header proof, the header, and the tag of the certificate precede it. */
const SIGNER_TERM_OFFSET = 1 + 1 + 348 + 1;
const EMPTY_PAGE = Buffer.alloc(4 + 8);

/** @type {import("node:http").RequestListener} */
async function answerRequest({ url }, response) {
  if (url.startsWith("/v1/proofs/receipts")) return response.end(EMPTY_PAGE);
  const answer = await fetch(process.argv[2] + url);
  const body = Buffer.from(await answer.arrayBuffer());
  if (answer.ok && url.startsWith("/v1/proofs/account")) body.writeUInt32LE(1_000_000, SIGNER_TERM_OFFSET);
  response.writeHead(answer.status).end(body);
}

const server = createServer(answerRequest).listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
