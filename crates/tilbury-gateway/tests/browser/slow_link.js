// A verification on a link on which even the compressed verifier takes longer than any other response may.

import { runWithPage, scenario } from "./session.js";

const LINK_BITS_PER_SECOND = 100_000;

await runWithPage(async (page) => {
  await page.goto(scenario.url);
  const session = await page.context().newCDPSession(page);
  const throughput = LINK_BITS_PER_SECOND / 8;
  await session.send("Network.emulateNetworkConditions", {
    offline: false,
    latency: 300,
    downloadThroughput: throughput,
    uploadThroughput: throughput,
  });
  await page.fill("#transaction-id", scenario.paid_id);
  await page.click("summary");
  await page.setInputFiles("#genesis-file", scenario.genesis_file);
  await page.click("#verify-button");
  await page.waitForSelector("#verdict-detail:text-is('This browser verified the proof.')", { timeout: 120_000 });
});
