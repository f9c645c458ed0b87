// A verified look-up of a payment in an asset that its own block added.

import assert from "node:assert/strict";
import { advanceChain, runWithPage, scenario } from "./session.js";

await runWithPage(async (page) => {
  await page.goto(scenario.url);
  await page.click("summary");
  await page.setInputFiles("#genesis-file", scenario.genesis_file);
  await page.fill("#transaction-id", scenario.paid_id);
  await page.click("#lookup-button");
  await page.waitForSelector("#verdict-title:not(:text-is('Looking up…'))");
  assert.equal(await page.textContent("#verdict-title"), "Not verified yet");
  advanceChain("produce");
  await page.waitForSelector("#verdict-title:text-is('Final and paid')");
  assert.deepEqual(await page.locator("#receipt tr:first-child td").allTextContents(), ["Amount", "19.99 EUR"]);
});
