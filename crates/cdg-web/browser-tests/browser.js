// Drives the page as a user does. `CHROMIUM` and `FIREFOX` name the browsers' programs.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { launch } from "puppeteer-core";
import { waitUntil } from "./processes.js";

/** The code is in a shadow root. */
export const CODE = "#code >>> .cm-content";
export const CODE_SCROLLER = "#code >>> .cm-scroller";
export const SELECTED_CHARACTER = "#code >>> .mark-selection";
export const SELECTED_MESSAGE = '.message[aria-current="true"] .text';

/** `CDG_BROWSER` is `chromium` (the default) or `firefox`. */
export function launchBrowser() {
  const findProgram = (/** @type {string[]} */ ...names) =>
    execSync(names.map((name) => `command -v ${name}`).join(" || "), { encoding: "utf8" }).trim();
  const defaultViewport = { width: 1440, height: 800 };
  if (process.env.CDG_BROWSER === "firefox")
    return launch({
      browser: "firefox",
      executablePath: process.env.FIREFOX ?? findProgram("firefox-esr", "firefox"),
      defaultViewport,
    });
  const args = [
    "--disable-component-update",
    "--disable-gpu",
    ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
  ];
  return launch({
    executablePath: process.env.CHROMIUM ?? findProgram("chromium"),
    args,
    defaultViewport,
  });
}

/** @param {string} url */
export function parseLink(url) {
  return Object.fromEntries(new URLSearchParams(new URL(url).hash.slice(1)));
}

export class Tab {
  /** @param {import("puppeteer-core").Page} page */
  constructor(page) {
    this.page = page;
  }

  /** Loads the page anew. @param {string} url */
  async openUrl(url) {
    await this.page.goto("about:blank");
    await this.page.goto(url);
  }

  getUrl() {
    return this.page.evaluate(() => location.href);
  }

  goBack() {
    return this.page.evaluate(() => history.back());
  }

  /** @param {string} selector */
  listTexts(selector) {
    return this.page.$$eval(selector, (elements) => elements.map((element) => element.textContent));
  }

  /**
   * Waits until the elements have exactly the `expected` texts, or until their joined text matches.
   * @type {(selector: string, expected: string[] | RegExp) => Promise<void>}
   */
  expectText(selector, expected) {
    return waitUntil(async () => {
      const texts = await this.listTexts(selector);
      if (expected instanceof RegExp) assert.match(texts.join("\n"), expected);
      else assert.deepEqual({ selector, texts }, { selector, texts: expected });
    });
  }

  /**
   * Returns the rectangle of the first occurrence of `text` in the elements that match `selector`.
   * @type {(selector: string, text: string) => Promise<DOMRect>}
   */
  locateText(selector, text) {
    return waitUntil(() =>
      this.page.$$eval(
        selector,
        (elements, text) => {
          const element = elements.find((element) => element.textContent.includes(text));
          if (!element) throw new Error(`no element has the text ${text}`);
          const [range, start] = [new Range(), element.textContent.indexOf(text)];
          const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
          for (let offset = 0; offset < start + text.length;) {
            const node = /** @type {Text} */ (walker.nextNode());
            if (offset <= start) range.setStart(node, Math.min(node.length, start - offset));
            range.setEnd(node, Math.min(node.length, start + text.length - offset));
            offset += node.length;
          }
          return range.getClientRects()[0].toJSON();
        },
        text,
      ),
    );
  }

  /** Clicks at `fraction` of the width of `text`. @param {string} text */
  async clickText(text, selector = CODE, fraction = 0.5) {
    const { x, y, width, height } = await this.locateText(selector, text);
    await this.page.mouse.click(Math.round(x + width * fraction), Math.round(y + height / 2));
  }

  /** Scrolls to the first element that has `text`, and clicks it. @param {string} selector */
  clickElement(selector, text = "") {
    return waitUntil(async () => {
      const index = (await this.listTexts(selector)).findIndex((other) => other.includes(text));
      assert.notEqual(index, -1, `no ${selector} has the text ${text}`);
      await (await this.page.$$(selector))[index].click();
    });
  }

  /** @type {(selector: string, text: string) => Promise<void>} */
  async dragOverText(selector, text) {
    const { left, right, y, height } = await this.locateText(selector, text);
    await this.page.mouse.move(Math.ceil(left), Math.round(y + height / 2));
    await this.page.mouse.down();
    await this.page.mouse.move(Math.floor(right), Math.round(y + height / 2), { steps: 3 });
    await this.page.mouse.up();
  }

  /** @param {"a" | "c" | "v"} key */
  async pressShortcut(key) {
    await this.page.keyboard.down("Control");
    await this.page.keyboard.press(key);
    await this.page.keyboard.up("Control");
  }

  /** Presses Ctrl-C, and returns the text that the page or else the browser copies. */
  async copySelection() {
    const copy = await this.page.evaluateHandle(() => ({
      text: new Promise((resolve) =>
        addEventListener("copy", ({ clipboardData }) =>
          resolve(clipboardData?.getData("text/plain") || String(getSelection())),
        ),
      ),
    }));
    await this.pressShortcut("c");
    return copy.evaluate(({ text }) => text);
  }

  /** Presses Ctrl-V, which needs no permission, and returns the pasted text. */
  async readClipboard() {
    const paste = await this.page.evaluateHandle(() => ({
      text: new Promise((resolve) =>
        addEventListener("paste", ({ clipboardData }) =>
          resolve(clipboardData?.getData("text/plain")),
        ),
      ),
    }));
    await this.pressShortcut("v");
    return paste.evaluate(({ text }) => text);
  }

  /** @type {(selector: string, top: number) => Promise<void>} */
  scrollElement(selector, top) {
    return this.page.$eval(
      selector,
      async (element, top) => {
        element.scrollTop = top;
        for (let frame = 0; frame < 3; frame++) await new Promise(requestAnimationFrame);
      },
      top,
    );
  }
}
