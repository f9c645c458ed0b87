// The JavaScript interface of verifier.wasm. index.d.ts documents it.

const MAX_CATCH_UP_PAGE_SIZE = 48 * 1024;
const MAX_RESPONSE_SIZE = 2 * 1024 * 1024;
const REQUEST_TIMEOUT_MS = 30_000;

export class VerifierError extends Error {
  name = "VerifierError";

  constructor({ message, recovery }) {
    super(message);
    this.recovery = recovery;
  }
}

let compiledModule;

async function compileModule() {
  const url = new URL("verifier.wasm", import.meta.url);
  const isLocalFile = url.protocol === "file:";
  return WebAssembly.compile(
    isLocalFile ? await (await import("node:fs/promises")).readFile(url) : await fetchBytes(url, MAX_RESPONSE_SIZE),
  );
}

function buildGatewayError(message) {
  return new VerifierError({ message, recovery: "change_gateway" });
}

async function fetchBytes(url, maxSize) {
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const reader = response.body.getReader();
  const chunks = [];
  for (let size = 0, chunk; (chunk = (await reader.read()).value); chunks.push(chunk)) {
    size += chunk.length;
    if (size > maxSize) {
      await reader.cancel();
      throw buildGatewayError(`response of ${url} exceeds ${maxSize} bytes`);
    }
  }
  const body = new Blob(chunks);
  if (!response.ok) throw buildGatewayError(`${url} answered ${response.status}: ${await body.slice(0, 500).text()}`);
  return new Uint8Array(await body.arrayBuffer());
}

function buildUrl(gatewayUrl, path, query) {
  return `${String(gatewayUrl).replace(/\/$/, "")}${path}?${new URLSearchParams(query)}`;
}

export class LightClient {
  #exports;

  constructor(instance) {
    this.#exports = instance.exports;
  }

  static async create({ state, ...options }) {
    compiledModule ??= await compileModule();
    const client = new LightClient(await WebAssembly.instantiate(compiledModule));
    client.#callJson("create", new TextEncoder().encode(JSON.stringify(options)));
    if (state) client.#callJson("restore_state", state);
    return client;
  }

  getStatus() {
    return this.#callJson("get_status");
  }

  getState() {
    return this.#call("get_state");
  }

  getConflict() {
    const conflict = this.#call("get_conflict");
    return conflict.length > 0 ? conflict : null;
  }

  importCheckpoint(file, nowMs) {
    return this.#callJson("import_checkpoint", file, nowMs);
  }

  verifyProof(proof, nowMs) {
    return this.#callJson("verify_proof", proof, nowMs);
  }

  verifyMessage(message, nowMs) {
    return this.#callJson("verify_message", message, nowMs);
  }

  verifyCatchUpPage(page, nowMs) {
    return this.#callJson("verify_catch_up_page", page, nowMs);
  }

  async catchUp(gatewayUrl) {
    for (;;) {
      const { known_term: term, finalized_height: height } = this.getStatus();
      const url = buildUrl(gatewayUrl, "/v1/proofs/catch-up", { term, height });
      if (this.verifyCatchUpPage(await fetchBytes(url, MAX_CATCH_UP_PAGE_SIZE)).is_complete) return this.getStatus();
    }
  }

  async fetchPayments(gatewayUrl, { address, lane, fromSequence }) {
    const fetchBlocks = async () => {
      const query = { address, lane, from_sequence: fromSequence, anchor_height: this.getStatus().finalized_height };
      const page = await fetchBytes(buildUrl(gatewayUrl, "/v1/proofs/receipts", query), MAX_RESPONSE_SIZE);
      return this.#callJson("verify_receipt_page", page);
    };
    const blocks = await fetchBlocks().catch(async (error) => {
      if (error.recovery !== "catch_up") throw error;
      await this.catchUp(gatewayUrl);
      return fetchBlocks();
    });
    const receipts = blocks.flatMap((block) => block.receipts);
    receipts.forEach(({ result, transfer }, index) => {
      const sequence = fromSequence + index;
      const isForLane = result === "success" && transfer?.recipient === address.toLowerCase() && transfer.lane === lane;
      if (!isForLane || transfer.incoming_sequence !== sequence) {
        throw buildGatewayError(`receipt is not payment ${sequence} to lane ${lane} of ${address}`);
      }
    });
    return receipts;
  }

  #callJson(method, input, nowMs) {
    return JSON.parse(new TextDecoder().decode(this.#call(method, input, nowMs)));
  }

  #call(method, input = [], nowMs = Date.now()) {
    if (!Number.isSafeInteger(nowMs) || nowMs < 0) throw new RangeError(`nowMs ${nowMs} is not a Unix time in ms`);
    const name = new TextEncoder().encode(method);
    const inputBytes = new Uint8Array(input);
    const request = this.#resizeBuffer(name.length + inputBytes.length);
    request.set(name);
    request.set(inputBytes, name.length);
    const signedLength = this.#exports.call_method(name.length, BigInt(nowMs));
    const output = this.#resizeBuffer(Math.abs(signedLength)).slice();
    if (signedLength < 0) throw new VerifierError(JSON.parse(new TextDecoder().decode(output)));
    return output;
  }

  #resizeBuffer(length) {
    // The call can grow the memory, which replaces `memory.buffer`.
    const address = this.#exports.resize_buffer(length);
    return new Uint8Array(this.#exports.memory.buffer, address, length);
  }
}
