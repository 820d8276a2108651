// Times clicks on random characters of a store's first file, until the frame that shows the message:
// node latency.js STORE

import assert from "node:assert/strict";
import { launchBrowser, startReplica, startViewer } from "./harness.js";

const CLICK_COUNT = 100;

/** Runs in the page. Resolves to the time from the next click until its message is painted. */
async function measureNextClick() {
  const waitForFrame = () => new Promise(requestAnimationFrame);
  /** @type {Event} */
  const click = await new Promise((resolve) =>
    window.addEventListener("click", resolve, { once: true }),
  );
  const isMessageShown = () => {
    const message = new URLSearchParams(window.location.hash.slice(1)).get("message");
    return document.querySelector(`[data-message="${message}"][aria-current]`);
  };
  while (!isMessageShown()) await waitForFrame();
  await new Promise((resolve) => setTimeout(resolve));
  return performance.now() - click.timeStamp;
}

const store = process.argv[2];
const [viewer, browser] = await Promise.all([startViewer(store), launchBrowser()]);
const parseLink = (/** @type {string} */ url) =>
  Object.fromEntries(new URLSearchParams(new URL(url).hash.slice(1)));
const replica = startReplica(store, parseLink(viewer.url).thread, "test");
try {
  const page = await browser.newPage();
  const openStart = performance.now();
  await page.goto(viewer.url);
  await page.locator(".row").first().waitFor();
  const openMs = Math.round(performance.now() - openStart);
  const samples = [];
  while (samples.length < CLICK_COUNT) {
    await page.locator("#code").evaluate(async (code) => {
      code.scrollTo(0, Math.random() * code.scrollHeight);
      await new Promise(requestAnimationFrame);
    });
    const measurement = page.evaluate(measureNextClick);
    await page.locator("#code").click({ position: { x: 100, y: 10 } });
    samples.push(Math.round(await measurement));
    const { path, offset, message } = parseLink(await page.evaluate(() => window.location.href));
    const { spans } = await replica.call("blame_file", { path, offset: Number(offset), length: 1 });
    assert.equal(message, spans[0].message);
  }
  const sorted = samples.toSorted((first, second) => first - second);
  console.log(
    JSON.stringify({
      open_ms: openMs,
      first_click_ms: samples[0],
      p50_ms: sorted[CLICK_COUNT / 2],
      max_ms: sorted.at(-1),
    }),
  );
} finally {
  await Promise.all([browser.close(), viewer.stop(), replica.stop()]);
}
