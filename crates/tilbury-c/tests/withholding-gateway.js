// Prints the URL of a proxy of the gateway in the argument. It serves no receipt, and evades audits by claiming that a
// later set has signed each account proof. Under the path /gap, it is an honest gateway that lacks payment 2.
import { Buffer } from "node:buffer";
import { createServer } from "node:http";

/** The tags of the proof and of its header proof, the header, and the tag of the certificate precede it. */
const SIGNER_TERM_OFFSET = 1 + 1 + 348 + 1;
const EMPTY_PAGE = Buffer.alloc(4 + 8);

/** @type {import("node:http").RequestListener} */
async function answerRequest({ url }, response) {
  if (/^\/gap\/.*from_sequence=2&/.test(url)) return response.writeHead(410).end('{"code":"pruned","message":""}');
  if (url.startsWith("/gap/v1/stream-range")) return response.end('{"first_sequence":3,"last_sequence":3}');
  if (url.startsWith("/v1/proofs/receipts")) return response.end(EMPTY_PAGE);
  const answer = await fetch(process.argv[2] + url.replace(/^\/gap/, ""));
  const body = Buffer.from(await answer.arrayBuffer());
  if (answer.ok && url.startsWith("/v1/proofs/account")) body.writeUInt32LE(1_000_000, SIGNER_TERM_OFFSET);
  response.writeHead(answer.status).end(body);
}

const server = createServer(answerRequest).listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
