// Validates the interfaces of a running devnet. `check-interfaces` starts it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { Validator } from "@seriousme/openapi-schema-validator";
import Ajv from "ajv/dist/2020.js";
import WebSocket from "ws";

const [binary, directory] = process.argv.slice(2);
const runCommand = (...words) => JSON.parse(execFileSync(binary, ["--json", ...words], { encoding: "utf8" }));
const { accounts, gateway_urls: [gatewayUrl], nodes } = runCommand("devnet", "status", "--dir", directory);
const recipient = accounts[1].address;

/** Parses `text`, and fails if it has an integer that a double cannot hold (RFC 7493, section 2.2). */
function parseInteroperableJson(text) {
  return JSON.parse(text, (key, value) => {
    assert.ok(!Number.isInteger(value) || Number.isSafeInteger(value), `${key} exceeds 2^53`);
    return value;
  });
}

/** Pays with the genesis document as JavaScript passes it on, and returns the transaction's ID. */
async function makePayment() {
  const genesisFile = `${directory}/served-genesis.json`;
  writeFileSync(genesisFile, JSON.stringify(await (await fetch(`${gatewayUrl}/v1/genesis`)).json()));
  const chain = ["--genesis", genesisFile, "--gateway", gatewayUrl, "--key", accounts[0].key_file];
  return runCommand("transfer", ...chain, "--to", recipient, "--asset", "USD", "--amount", "1", "--new-order").id;
}

/** Checks the OpenAPI document against its standard, and each JSON answer against the document. */
async function checkOpenApi(id) {
  const document = await (await fetch(`${gatewayUrl}/v1/openapi.json`)).json();
  assert.deepEqual(await new Validator().validate(structuredClone(document)), { valid: true });
  const ajv = new Ajv({ strict: false, validateFormats: false });
  const values = { id, address: recipient, operator: recipient, height: 1, term: 0, from_height: 1, from_sequence: 1 };
  let validatedCount = 0;
  for (const [template, { get: operation }] of Object.entries(document.paths).filter(([, item]) => item.get)) {
    const query = operation.parameters?.filter((parameter) => parameter.in === "query" && parameter.required) ?? [];
    const path = template.replace(/\{(\w+)\}/, (_, name) => values[name]);
    const response = await fetch(`${gatewayUrl}${path}?${query.map(({ name }) => `${name}=${values[name]}`).join("&")}`);
    const mediaType = response.headers.get("content-type").split(";")[0];
    const content = (operation.responses[response.status] ?? operation.responses.default).content[mediaType];
    assert.ok(content, `${template} answers ${response.status} with the undocumented type ${mediaType}`);
    assert.ok(response.headers.has("cache-control"), template);
    const text = await response.text();
    if (mediaType === "application/json") {
      const isValid = ajv.validate({ ...content.schema, components: document.components }, parseInteroperableJson(text));
      assert.ok(isValid, `${template}: ${ajv.errorsText()}`);
      validatedCount += Number(response.ok);
    }
  }
  assert.ok(validatedCount >= 7, `only ${validatedCount} JSON answers were successful`);
}

/** Uses both WebSockets with a client that shares no code with the gateway, and fails on any protocol error. */
async function checkWebSockets() {
  for (const path of [`/v1/subscribe?address=${recipient}&lane=0&from_sequence=1&term=0&height=0`, "/v1/submit"]) {
    const socket = new WebSocket(gatewayUrl.replace("http", "ws") + path);
    const waitForEvent = (name) => once(socket, name, { signal: AbortSignal.timeout(30_000) });
    const message = waitForEvent("message");
    await waitForEvent("open");
    // A fragmented message with a ping between its frames.
    const pong = waitForEvent("pong");
    socket.send(Buffer.alloc(0), { fin: false });
    socket.ping("data");
    socket.send(Buffer.from([0]), { fin: true });
    const [[, isBinary], [pongData]] = await Promise.all([message, pong]);
    assert.deepEqual([isBinary, String(pongData)], [true, "data"]);
    socket.close(1000);
    assert.equal((await waitForEvent("close"))[0], 1000, path);
  }
}

async function checkMetrics() {
  for (const node of nodes) {
    const input = await (await fetch(`${node.admin_url}/metrics`)).text();
    assert.match(input, /^tilbury_finalized_height /m);
    execFileSync("promtool", ["check", "metrics"], { input });
  }
}

const id = await makePayment();
await checkOpenApi(id);
await checkWebSockets();
await checkMetrics();
console.log("The metrics, the OpenAPI document, the JSON answers and the WebSockets are valid.");
