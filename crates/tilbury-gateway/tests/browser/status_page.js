// Uses the status page in headless Chromium. `tests/api/status_page.rs` starts the gateway and passes the scenario.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const scenario = JSON.parse(process.argv[2]);
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage({ viewport: { width: 1240, height: 900 } });
const scriptErrors = [];
page.on("pageerror", (error) => scriptErrors.push(error));

async function lookUpTransaction(id) {
  await page.fill("#transaction-id", id);
  await page.click("#lookup-button");
  await page.waitForSelector("#lookup-button:enabled");
  return page.textContent("#lookup-verdict");
}

try {
  await page.clock.setFixedTime(scenario.now_ms);
  await page.goto(scenario.url);
  await page.waitForSelector("#finalized-height:text-is('15')");
  assert.equal(await page.textContent("#head-height"), "15");
  // The Rust test finalizes one more block when it reads this line.
  console.log("loaded");
  await page.waitForSelector("#blocks tbody tr:first-child td:text-is('16')");
  assert.equal(await page.textContent("#health"), "Live");
  assert.equal(await page.textContent("#rotation"), "Term 2 starts at height 19, in about 2 s. It changes 1 of 4 seats.");
  assert.equal(await page.locator("#validators td:text-is('leaving')").count(), 1);

  assert.match(await lookUpTransaction("<b>"), /^Not verified: .*64 hexadecimal digits/);
  assert.match(await lookUpTransaction("0".repeat(64)), /^No block that this gateway retains/);
  assert.equal(
    await lookUpTransaction(` ${scenario.paid_id.toUpperCase()} `),
    "Final and paid, according to this gateway. The proof was not verified.",
  );
  assert.equal(await page.textContent("#receipt tr:last-child td:last-child"), scenario.invoice);
  assert.equal(await page.locator("#receipt img").count(), 0);

  await page.click("summary");
  await page.setInputFiles("#genesis-file", scenario.genesis_file);
  assert.equal(await lookUpTransaction(scenario.failed_id), "Final and not paid. This browser verified the proof.");
  await page.setInputFiles("#genesis-file", []);

  await page.setInputFiles("#checkpoint-file", scenario.checkpoint_file);
  assert.match(await lookUpTransaction(scenario.paid_id), /^Not verified: enter the address/);
  await page.fill("#operator-address", scenario.other_address);
  assert.match(await lookUpTransaction(scenario.paid_id), /^Not verified: /);
  await page.fill("#operator-address", scenario.operator_address);
  assert.equal(await lookUpTransaction(scenario.paid_id), "Final and paid. This browser verified the proof.");
  assert.equal(await page.locator("#receipt td:text-is('1250.75 USD')").count(), 1);
  if (process.env.SCREENSHOT_FILE) await page.screenshot({ path: process.env.SCREENSHOT_FILE, fullPage: true });

  const fetchProof = async (id) => Buffer.from(await (await fetch(`${scenario.url}v1/proofs/payment/${id}`)).arrayBuffer());
  const alteredProof = await fetchProof(scenario.paid_id);
  alteredProof[alteredProof.length - 1] ^= 1;
  for (const [body, expectedVerdict] of [
    [alteredProof, /^Not verified: .*receipt/],
    [await fetchProof(scenario.failed_id), /^Not verified: the gateway's proof is for another transaction$/],
  ]) {
    await page.route("**/v1/proofs/payment/*", (route) => route.fulfill({ body }), { times: 1 });
    assert.match(await lookUpTransaction(scenario.paid_id), expectedVerdict);
    assert.equal(await page.isVisible("#receipt"), false);
  }

  await page.route("**/v1/status", (route) => route.abort());
  await page.waitForSelector("#health.failure");
  assert.deepEqual(scriptErrors, []);
} finally {
  await browser.close();
}
