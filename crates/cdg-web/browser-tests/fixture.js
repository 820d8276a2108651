// Gives each test a workspace, and a tab with its own storage.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchBrowser, Tab } from "./browser.js";
import { Workspace, waitUntil } from "./processes.js";

const browser = await launchBrowser();
after(() => browser.close());

/**
 * An uncaught error or a violation of the content security policy fails the test.
 * @type {(name: string, run: (workspace: Workspace, tab: Tab) => Promise<void>) => void}
 */
export function testViewer(name, run) {
  test(name, async () => {
    const [workspace, context] = [new Workspace(), await browser.createBrowserContext()];
    try {
      const page = await context.newPage();
      /** @type {unknown[]} */
      const errors = [];
      page.on("pageerror", (error) => errors.push(error));
      await page.evaluateOnNewDocument(() =>
        addEventListener("securitypolicyviolation", (event) =>
          reportError(new Error(event.violatedDirective)),
        ),
      );
      await run(workspace, new Tab(page)).finally(() => assert.deepEqual(errors, []));
    } finally {
      await context.close();
      await workspace.cleanUp();
    }
  });
}

/** Opens the viewer on the workspace's store, and returns its URL.
 * @type {(workspace: Workspace, tab: Tab, fields?: string) => Promise<string>}
 */
export async function openStore(workspace, tab, fields = "") {
  const url = await workspace.startViewer("--store", workspace.store);
  await tab.openUrl(url + fields);
  return url;
}

/**
 * Waits until `text` is inside the element `panel`.
 * @type {(tab: import("./browser.js").Tab, panel: string, text: string, selector?: string) => Promise<void>}
 */
export function expectVisible(tab, panel, text, selector = panel) {
  return waitUntil(async () => {
    const { top, bottom } = await tab.locateText(selector, text);
    const bounds = await tab.page.$eval(panel, (element) =>
      element.getBoundingClientRect().toJSON(),
    );
    assert.ok(
      top >= bounds.top && bottom <= bounds.bottom,
      `${text} is at ${top}, outside ${panel}`,
    );
  });
}
