// The look-up of the status page, behind a proxy that serves it under a path prefix.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, get } from "node:http";
import { advanceChain, checkLayout, runWithPage, scenario } from "./session.js";

const PREFIX = "/pay/gateway/";
const proxy = createServer((request, response) => {
  if (!request.url.startsWith(PREFIX)) return response.writeHead(404).end("<html>Not Found</html>");
  get(scenario.url + request.url.slice(PREFIX.length), (answer) =>
    answer.pipe(response.writeHead(answer.statusCode, answer.headers)),
  );
});
await once(proxy.listen(0, "127.0.0.1").unref(), "listening");

await runWithPage(async (page) => {
  const waitForTitle = (title) => page.waitForSelector(`#verdict-title:text-is('${title}')`);
  const getLevel = () => page.getAttribute("#lookup-verdict", "class");
  /** Looks up `id`, and asserts that the verdict is on screen with `expectedTitle` and `expectedDetail`. */
  const assertVerdict = async (id, expectedTitle, expectedDetail) => {
    await page.fill("#transaction-id", id);
    await page.click("#lookup-button");
    await page.waitForSelector("#verdict-title:not(:text-is('Looking up…'))");
    assert.match(await page.innerText("#verdict-detail"), expectedDetail);
    assert.equal(await page.textContent("#verdict-title"), expectedTitle);
    const { y, height } = await page.locator("#lookup-verdict").boundingBox();
    assert.ok(y >= -1 && y + height <= page.viewportSize().height + 1, `the verdict is at ${y}`);
    assert.equal(await page.isVisible("#receipt"), expectedTitle.startsWith("Final"));
  };
  const { paid_id: paidId, failed_id: failedId } = scenario;
  const assertRefusal = (expectedDetail) => assertVerdict(paidId, "Not verified", expectedDetail);
  const assertVerified = () => assertVerdict(paidId, "Final and paid", /^This browser verified/);
  await page.goto(`http://127.0.0.1:${proxy.address().port}${PREFIX}`);
  await page.waitForSelector("#finalized-height:text-is('15')");

  await assertVerdict("<b>", "Not a transaction ID", /this has "<"/);
  await assertVerdict(paidId.slice(1), "Not a transaction ID", /64 characters, but this has 63/);
  await assertVerdict(scenario.other_address, "Not a transaction ID", /account's address/);
  await assertVerdict(scenario.pruned_id, "Not found", /lacks payments from 1970-01-01 00:00:00 UTC and earlier/);
  await assertVerdict(scenario.staking_id, "Final, not a payment", /staking action, which succeeded/);
  await assertVerdict(failedId, "Final and not paid", /^The sender's balance was too low/);
  assert.equal(await getLevel(), "failure");
  await checkLayout(page, "failed");
  await assertVerdict(` 0x${paidId.toUpperCase()} `, "Final and paid", /proof was not verified/);
  assert.deepEqual([await getLevel(), await page.textContent("#verdict-id")], ["claim", `Transaction ${paidId}`]);
  assert.equal(await page.textContent("#receipt tr:last-child td:last-child"), scenario.invoice);
  assert.equal(await page.locator("#receipt img").count(), 0);

  // Neither a verdict nor a late answer stays under another ID.
  await page.fill("#transaction-id", failedId);
  assert.deepEqual([await page.isVisible("#lookup-verdict"), await page.isVisible("#receipt")], [false, false]);
  const heldRoute = new Promise((resolve) => page.route(`**/transactions/${paidId}`, resolve, { times: 1 }));
  await page.fill("#transaction-id", paidId);
  await page.click("#lookup-button");
  const route = await heldRoute;
  await page.fill("#transaction-id", failedId);
  await Promise.all([page.waitForEvent("requestfinished", (request) => request === route.request()), route.continue()]);
  await page.waitForResponse("**/v1/status");
  assert.equal(await page.isVisible("#lookup-verdict"), false);

  await assertVerdict(scenario.pending_id, "Not found", /^Check the ID/);
  advanceChain("execute");
  await waitForTitle("Not final yet");
  advanceChain("finalize");
  await waitForTitle("Final and paid");

  await page.click("summary");
  await page.setInputFiles("#genesis-file", scenario.genesis_file);
  await assertVerified();
  await assertVerdict(failedId, "Final and not paid", /This browser verified/);
  await assertVerdict(scenario.staking_id, "Final, not a payment", /This browser verified/);
  await page.clock.setFixedTime(scenario.now_ms + 15 * 86_400_000);
  await assertRefusal(/too old/);
  await page.clock.setFixedTime(scenario.now_ms);
  await page.setInputFiles("#genesis-file", scenario.other_genesis_file);
  await assertRefusal(/^The genesis file is for "Rehearsal" \(chain ID \w+…\), but this gateway serves ".+" \(chain ID/);
  await checkLayout(page, "other-chain");
  await page.setInputFiles("#genesis-file", scenario.checkpoint_file);
  await assertRefusal(/is not a genesis file/);
  await page.click("[data-clears=genesis-file]");
  assert.equal(await page.isVisible("#lookup-verdict"), false);

  await page.setInputFiles("#checkpoint-file", scenario.genesis_file);
  await assertRefusal(/^Enter the address/);
  await page.fill("#operator-address", scenario.operator_address.slice(0, -1));
  await assertRefusal(/address has a typo/);
  await page.fill("#operator-address", scenario.other_address);
  await assertRefusal(/is not a checkpoint file/);
  await page.setInputFiles("#checkpoint-file", scenario.checkpoint_file);
  await assertRefusal(/not signed by this operator/);
  await page.fill("#operator-address", scenario.operator_address);
  await assertVerified();
  await page.setInputFiles("#checkpoint-file", scenario.other_checkpoint_file);
  await assertRefusal(/^The checkpoint file is for another chain \(chain ID \w+…\), but this gateway serves/);
  await page.click("[data-clears=checkpoint-file]");
  await assertRefusal(/has no checkpoint from that operator/);
  const checkpointUrl = `${scenario.url}v1/checkpoints/${scenario.operator_address}`;
  assert.ok((await fetch(checkpointUrl, { method: "POST", body: readFileSync(scenario.checkpoint_file) })).ok);
  await assertVerified();
  assert.deepEqual([await getLevel(), await page.locator("#receipt td:text-is('1250.75 USD')").count()], ["success", 1]);
  await checkLayout(page, "verified");

  const fetchProof = async (id) => Buffer.from(await (await fetch(`${scenario.url}v1/proofs/payment/${id}`)).arrayBuffer());
  const alteredProof = await fetchProof(paidId);
  alteredProof[alteredProof.length - 1] ^= 1;
  for (const body of [alteredProof, await fetchProof(failedId)]) {
    await page.route("**/v1/proofs/payment/*", (proofRoute) => proofRoute.fulfill({ body }), { times: 1 });
    await assertRefusal(/proof is invalid/);
  }
  const failRequest = (failedRoute) => failedRoute.fulfill({ status: 502, body: "<html>Bad Gateway</html>" });
  for (const pattern of ["**/v1/transactions/*", "**/v1/proofs/catch-up*"]) {
    await page.route(pattern, failRequest);
    await assertVerdict(paidId, "Gateway unavailable", /^This gateway does not answer/);
    await page.unroute(pattern);
    await waitForTitle("Final and paid");
  }
  for (const [status, code, title] of [
    [410, "pruned", "Not on this gateway"],
    [429, "rate_limited", "Gateway busy"],
  ]) {
    await page.route("**/v1/transactions/*", (refusedRoute) => refusedRoute.fulfill({ status, json: { code } }));
    await assertVerdict(paidId, title, /the result is unknown/);
  }
});
