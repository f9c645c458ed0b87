// Requests and rendering. Values from the chain are assigned to `textContent` only, so they stay text.

const REQUEST_TIMEOUT_MS = 5000;

/** Fetches `path` relative to the page. Throws an error with the gateway's message if the request is refused. */
export async function fetchResponse(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}

export async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

/** Sets the text of element `id`. An unchanged text keeps the user's selection. */
export function setText(id, value) {
  const element = document.getElementById(id);
  if (element.textContent !== String(value)) element.textContent = value;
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
  const previousBody = document.getElementById(id).tBodies[0];
  if (!previousBody.isEqualNode(body)) previousBody.replaceWith(body);
}

export function formatInteger(value) {
  return value.toLocaleString("en-US");
}
