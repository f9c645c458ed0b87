// The look-up of a setting, whose receipt is encoded as a transfer.

import assert from "node:assert/strict";
import { runWithPage, scenario } from "./session.js";

await runWithPage(async (page) => {
  await page.goto(scenario.url);
  await page.fill("#transaction-id", scenario.setting_id);
  await page.click("#lookup-button");
  await page.waitForSelector("#receipt tr");
  assert.equal(await page.textContent("#verdict-title"), "Final, not a payment");
  assert.match(await page.textContent("#verdict-detail"), /succeeded/);
  assert.doesNotMatch(await page.textContent("#receipt"), /Amount|Recipient/);
});
