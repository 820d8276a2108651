// Times clicks on random characters of a store's first file, and checks each answer:
// node latency.js STORE

import assert from "node:assert/strict";
import { resolve } from "node:path";
import { CODE, CODE_SCROLLER, launchBrowser, parseLink, Tab } from "./browser.js";
import { Workspace } from "./processes.js";

const CLICK_COUNT = 100;

/** Runs in the page. Measures from the next click until its message is painted in each panel. */
function startMeasurement() {
  /** @type {Promise<Event>} */
  const click = new Promise((resolve) => addEventListener("click", resolve, { once: true }));
  const measureUntil = async (/** @type {string} */ selector) => {
    const { timeStamp } = await click;
    do await new Promise(requestAnimationFrame);
    while (!document.querySelector(selector));
    await new Promise((resolve) => setTimeout(resolve));
    return Math.round(performance.now() - timeStamp);
  };
  return {
    times: Promise.all(["#writer .chain", '.message[aria-current="true"]'].map(measureUntil)),
  };
}

/** @param {number[]} samples */
function summarizeSamples(samples) {
  const sorted = samples.toSorted((first, second) => first - second);
  return {
    first_ms: samples[0],
    p50_ms: sorted[CLICK_COUNT * 0.5],
    p90_ms: sorted[CLICK_COUNT * 0.9],
    max_ms: sorted.at(-1),
  };
}

const [store, workspace, browser] = [
  resolve(process.argv[2]),
  new Workspace(),
  await launchBrowser(),
];
try {
  const url = await workspace.startViewer("--store", store);
  const tab = new Tab(await browser.newPage());
  const openStart = performance.now();
  await tab.openUrl(url);
  await tab.expectText(CODE, /\w/);
  const openMs = Math.round(performance.now() - openStart);
  /** @type {{times: number[], path: string, message: string, offset: number}[]} */
  const clicks = [];
  while (clicks.length < CLICK_COUNT) {
    const height = await tab.page.$eval(CODE_SCROLLER, (element) => element.scrollHeight);
    await tab.scrollElement(CODE_SCROLLER, Math.random() * height);
    const response = tab.page.waitForResponse((response) =>
      Boolean(response.request().postData()?.includes("trace_range")),
    );
    const measurement = await tab.page.evaluateHandle(startMeasurement);
    await tab.page.mouse.click(300, 200);
    const times = await measurement.evaluate(({ times }) => times);
    const { path, message } = parseLink(await tab.getUrl());
    clicks.push({ times, path, message, offset: (await (await response).json()).offset });
  }
  const call = workspace.startReplica({ store, thread: parseLink(url).thread });
  for (const { path, offset, message } of clicks)
    assert.equal(message, (await call("blame_file", { path, offset, length: 1 })).spans[0].message);
  const [origin, conversation] = [0, 1].map((index) =>
    summarizeSamples(clicks.map(({ times }) => times[index])),
  );
  console.log(JSON.stringify({ open_ms: openMs, origin, conversation }));
} finally {
  await browser.close();
  await workspace.cleanUp();
}
