// Look-ups of holds by their IDs. Only a capture is shown as paid.

import assert from "node:assert/strict";
import { runWithPage, scenario } from "./session.js";

await runWithPage(async (page) => {
  await page.goto(scenario.url);
  const expectedVerdicts = [
    ["Held, not paid", "Amount not paid90.00 USD"],
    ["Final and paid", "Amount61.20 USD"],
    ["Hold released", "Amount not paid90.00 USD"],
  ];
  for (const [index, [title, amountRow]] of expectedVerdicts.entries()) {
    await page.fill("#transaction-id", scenario.hold_ids[index]);
    await page.click("#lookup-button");
    await page.waitForSelector(`#verdict-title:text-is('${title}')`);
    const rows = await page.locator("#receipt tr").allTextContents();
    assert.equal(rows[0], `Hold${scenario.hold_ids[index]}`);
    assert.ok(rows.includes(amountRow), rows.join("\n"));
  }
});
