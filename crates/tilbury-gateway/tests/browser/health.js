// The health and the figures of the status page.

import assert from "node:assert/strict";
import { advanceChain, checkLayout, runWithPage, scenario } from "./session.js";

await runWithPage(async (page) => {
  let height = 15;
  const waitForHealth = (label) => page.waitForSelector(`#health:text-is('${label}')`);
  const produceBlock = async () => {
    advanceChain("produce");
    height += 1;
    await page.waitForSelector(`#finalized-height:text-is('${height}')`);
  };
  const changeStatus = (changes) =>
    page.route("**/v1/status", async (route) => {
      const status = await (await fetch(`${scenario.url}v1/status`)).json();
      await route.fulfill({ json: { ...status, ...changes } });
    });

  // By the viewer's clock, the last block is in the future.
  await page.clock.setFixedTime(0);
  await page.goto(scenario.url);
  await waitForHealth("Stalled");
  await produceBlock();
  await waitForHealth("Live");
  assert.equal(await page.textContent("#blocks tbody tr:first-child td"), "16");
  assert.equal(await page.innerText("#rotation"), "Term 2 starts at height 19, in about 2 s. It changes 1 of 4 seats.");
  assert.equal(await page.locator("#validators td:text-is('leaving')").count(), 1);
  assert.equal(await page.isVisible("#notice"), false);
  assert.equal(await page.innerText("#seat-summary"), "This gateway sees problems with 1 of 4 seats.");
  const sickCells = ["2: validator-2.example.com:7400", "yielding, wrong clock; v0.2.0", "165 ms", "-1,000 ms", "12"];
  assert.deepEqual(await page.locator("#seats tbody tr:first-child td").allTextContents(), sickCells);
  await checkLayout(page, "live");

  advanceChain("execute");
  await page.waitForSelector("#lag:text-is('1')");
  await waitForHealth("Stalled");
  assert.match(await page.innerText("#notice"), /^Nothing has become final since block 16/);
  assert.equal(await page.innerText("#rotation"), "Term 2 starts at height 19. It changes 1 of 4 seats.");
  assert.deepEqual([await page.innerText("#latency"), await page.getAttribute("body", "class")], ["–", "stale"]);
  await checkLayout(page, "stalled");
  await page.evaluate(() => window.scrollTo(0, document.body.scrollHeight));
  assert.ok((await page.locator("#health").boundingBox()).y < 0);
  assert.equal((await page.locator("#notice").boundingBox()).y, 0);

  await page.clock.setFixedTime(scenario.now_ms + 3_600_000);
  advanceChain("finalize");
  height += 1;
  await waitForHealth("Live");

  // Block 18 opens a term, whose checkpoint signatures are in block 19.
  await produceBlock();
  const { candidates } = await (await fetch(`${scenario.url}v1/validators`)).json();
  assert.ok(candidates.every((candidate) => !candidate.is_ready));
  assert.doesNotMatch(await page.innerText("#validators"), /not ready/);
  await page.route("**/v1/validators", async (route) => {
    const view = await (await route.fetch()).json();
    view.candidates[0].is_ready = false;
    await route.fulfill({ json: view });
  });
  while (height < 24) await produceBlock();
  assert.equal(await page.locator("#validators td:has-text('not ready')").count(), 1);

  await page.route("**/v1/seats", (route) => route.fulfill({ status: 429, json: { code: "rate_limited" } }));
  await page.waitForSelector("#seat-summary:text-is('The health of the seats is unknown.')");
  await produceBlock();
  await waitForHealth("Live");
  await page.unroute("**/v1/seats");

  await changeStatus({ is_ready: false });
  await waitForHealth("Disconnected");
  await changeStatus({ is_caught_up: false, is_ready: false });
  await waitForHealth("Syncing");
  const seats = await (await fetch(`${scenario.url}v1/seats`)).json();
  const lostSeats = seats.map((seat) => ({ ...seat, problems: ["disconnected"] }));
  await page.route("**/v1/seats", (route) => route.fulfill({ json: lostSeats }));
  await waitForHealth("Disconnected");
  await page.route("**/v1/status", (route) => route.fulfill({ status: 502, body: "<html>Bad Gateway</html>" }));
  await waitForHealth("Unavailable");
  assert.equal(await page.getAttribute("body", "class"), "stale");
  assert.equal(await page.innerText(".live #seat-summary"), "The health of the seats is unknown.");
  await page.route("**/v1/status", (route) => route.fulfill({ status: 429, body: "<html>Too Many Requests</html>" }));
  await waitForHealth("Busy");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.evaluate(() => delete navigator.onLine);
  await page.context().setOffline(true);
  await waitForHealth("Offline");
  assert.match(await page.innerText("#notice"), /^This device is offline/);
});
