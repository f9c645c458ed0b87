// Requests and rendering. Values from the chain are assigned to `textContent` only, so they stay text.

const REQUEST_TIMEOUT_MS = 5000;

/** A request failed. `code` is the gateway's error code, `offline` without a network, or else `null` if nothing answered. */
export class RequestError extends Error {
  constructor(code) {
    super(code ?? "unavailable");
    this.code = code ?? (navigator.onLine ? null : "offline");
  }
}

/** The title and the cause of each failure that a later request can overcome. */
const FAILURE_TEXTS = {
  offline: ["Offline", "This device is offline"],
  not_caught_up: ["Gateway unavailable", "This gateway is behind the chain"],
  not_final: ["Not verified yet", "This gateway cannot prove it yet"],
  overloaded: ["Gateway busy", "This gateway is overloaded"],
  rate_limited: ["Gateway busy", "This gateway gets too many requests from your address"],
  internal: ["Gateway failure", "This gateway cannot read its data"],
};

/**
 * @param {{ code?: string | null }} error
 * @returns {[title: string, cause: string]}
 */
export function describeFailure({ code }) {
  return FAILURE_TEXTS[code] ?? ["Gateway unavailable", "This gateway does not answer, or your connection has failed"];
}

/** Fetches `path` relative to the page. Returns the `body` that `readBody` extracts, and the `headers`. */
export async function fetchResponse(path, readBody) {
  let code = null;
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await fetch(path, { cache: "no-store", headers: { prefer: "queued" }, signal });
    if (response.ok) return { body: await readBody(response), headers: response.headers };
    code = response.status === 429 ? "rate_limited" : "unavailable";
    code = (await response.json()).code ?? code;
  } catch {
    // The network failed, or a proxy answered with a page of its own.
  }
  throw new RequestError(code);
}

export async function fetchJson(path) {
  return (await fetchResponse(path, (response) => response.json())).body;
}

export async function fetchBytes(path) {
  return (await fetchResponse(path, (response) => response.arrayBuffer())).body;
}

export function getElement(id) {
  return document.getElementById(id);
}

/** Sets the text of element `id`. An unchanged text keeps the user's selection. */
export function setText(id, value) {
  if (getElement(id).textContent !== String(value)) getElement(id).textContent = value;
}

/** Fills table `id` with `rows`. A cell is a value, or `{ text, title }` for one with a tooltip. */
export function renderRows(id, rows) {
  const body = document.createElement("tbody");
  for (const cells of rows) {
    const row = body.insertRow();
    for (const cell of cells) {
      Object.assign(row.insertCell(), { textContent: cell.text ?? cell, title: cell.title ?? "" });
    }
  }
  const previousBody = getElement(id).tBodies[0];
  if (!previousBody.isEqualNode(body)) previousBody.replaceWith(body);
}

export function formatInteger(value) {
  return value.toLocaleString("en-US");
}

export function formatTime(timeMs) {
  return `${new Date(timeMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}
