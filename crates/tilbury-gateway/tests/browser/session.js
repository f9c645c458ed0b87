// Opens the status page in headless Chromium. `tests/api/status_page.rs` starts the gateway and passes the scenario.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

export const scenario = JSON.parse(process.argv[2]);

/** Makes the scripted chain `produce` an empty block, `execute` the pending payment, or `finalize` its block. */
export function advanceChain(command) {
  console.log(command);
}

/** Runs `test` with a page whose clock shows `scenario.now_ms`. */
export async function runWithPage(test) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath });
  try {
    const page = await browser.newPage({ viewport: { width: scenario.width, height: scenario.width < 400 ? 568 : 900 } });
    const scriptErrors = [];
    page.on("pageerror", (error) => scriptErrors.push(error));
    // On a machine with only a loopback interface, the browser reports that it is offline.
    await page.addInitScript(() => Object.defineProperty(navigator, "onLine", { value: true, configurable: true }));
    await page.clock.setFixedTime(scenario.now_ms);
    await test(page);
    assert.deepEqual(scriptErrors, []);
  } finally {
    await browser.close();
  }
}

/** Asserts that nothing is cut off and no number is split. With `SCREENSHOT_DIRECTORY` set, it saves the page as `name`. */
export async function checkLayout(page, name) {
  // Only on a phone may a table scroll sideways.
  const overflowing = await page.evaluate(() =>
    [...document.querySelectorAll(`html, section, .figures div${window.innerWidth < 400 ? "" : ", .scroll"}`)]
      .filter((element) => element.scrollWidth > element.clientWidth)
      .map((element) => element.outerHTML.slice(0, 80)),
  );
  assert.deepEqual(overflowing, [], name);
  const splitNumbers = await page.evaluate(() =>
    [...document.querySelectorAll(".scroll td")].flatMap(({ firstChild: text }) => {
      const [number = ""] = /^-?[\d,.]+(?= |$)/.exec(text.data) ?? [];
      const range = new Range();
      range.setStart(text, 0);
      range.setEnd(text, number.length);
      return range.getClientRects().length > 1 ? [number] : [];
    }),
  );
  assert.deepEqual(splitNumbers, [], name);
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${directory}/${name}-${scenario.width}.png`, fullPage: true });
}
