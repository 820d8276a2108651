// Starts the processes of a browser test. `CDG_BINARY` names `cdg`, and `CHROMIUM` the browser.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

/**
 * @param {string[]} commandArguments
 * @param {string} author
 */
function startProcess(commandArguments, author = "test") {
  const child = spawn(process.env.CDG_BINARY ?? "cdg", commandArguments, {
    env: { ...process.env, CDG_AUTHOR: author },
    stdio: ["pipe", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  const lines = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
  return {
    input: child.stdin,
    async readLine() {
      const line = await lines.next();
      if (line.done) throw new Error(`cdg ${commandArguments[0]} exited`);
      return line.value;
    },
    async stop() {
      child.stdin.end();
      child.kill();
      await exit;
    },
  };
}

/**
 * @param {string} store
 * @param {string} thread
 * @param {string} author
 */
export function startReplica(store, thread, author) {
  const { input, readLine, stop } = startProcess(
    ["rpc", "--store", store, "--thread", thread],
    author,
  );
  return {
    stop,
    async call(/** @type {string} */ method, params = {}) {
      input.write(`${JSON.stringify({ jsonrpc: "2.0", id: 1, method, params })}\n`);
      const { result, error } = JSON.parse(await readLine());
      if (error) throw new Error(`${method} failed: ${error.message}`);
      return result;
    },
  };
}

/** @param {string} store */
export async function startViewer(store) {
  const { readLine, stop } = startProcess(["web", "--store", store, "--port", "0"]);
  return { url: await readLine(), stop };
}

export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath });
}

/**
 * Clicks the first character of the first occurrence of `text` in the rendered code.
 * @param {import("playwright-core").Page} page
 * @param {string} text
 */
export async function clickText(page, text) {
  const point = await page.waitForFunction((text) => {
    const rows = /** @type {Element} */ (document.querySelector("#code-rows"));
    let index = rows.textContent.indexOf(text);
    for (const span of index < 0 ? [] : rows.querySelectorAll("span")) {
      if (index < span.textContent.length) {
        const range = document.createRange();
        range.setStart(span.childNodes[0], index);
        range.setEnd(span.childNodes[0], index + [...text][0].length);
        const { x, y, width, height } = range.getBoundingClientRect();
        return { x: x + width / 2, y: y + height / 2 };
      }
      index -= span.textContent.length;
    }
    return undefined;
  }, text);
  const { x, y } = /** @type {{x: number, y: number}} */ (await point.jsonValue());
  await page.mouse.click(x, y);
}
