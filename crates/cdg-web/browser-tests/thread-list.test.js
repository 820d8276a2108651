// The list of a cluster's threads, and its search.

import assert from "node:assert/strict";
import { join } from "node:path";
import { expectVisible, testViewer } from "./fixture.js";
import { waitUntil } from "./processes.js";

const TITLES = "#latest-threads .muted";

/**
 * Uploads a thread for each key of `prompts`, with its value as the only prompt.
 * @type {(workspace: import("./processes.js").Workspace, prompts: Record<string, string>) => Promise<unknown>}
 */
function uploadThreads(workspace, prompts) {
  const remaining = Object.entries(prompts).values();
  const uploadRemaining = async () => {
    for (const [thread, prompt] of remaining) {
      const call = workspace.startReplica({ thread, store: join(workspace.store, thread) });
      await call.appendMessage("user", prompt);
      await call("sync");
      await call.stopProcess();
    }
  };
  return Promise.all(Array.from({ length: 4 }, uploadRemaining));
}

/** @type {(workspace: import("./processes.js").Workspace, tab: import("./browser.js").Tab, prompts: Record<string, string>) => Promise<void>} */
async function openList(workspace, tab, prompts) {
  const { token, nodes } = await workspace.startCluster(1);
  await uploadThreads(workspace, prompts);
  await waitUntil(async () => {
    const { coverage } = await workspace.runCdg("search");
    assert.deepEqual(coverage, { missing_shards: [], pending_thread_count: 0 });
  });
  await tab.openUrl(`http://${nodes[0].http_address}/#token=${token}`);
  await tab.expectText(TITLES, /\w/);
}

/** @param {number} count */
const createPrompts = (count) =>
  Object.fromEntries(
    Array.from({ length: count }, (_, index) => [`shop/task-${100 + index}`, `Refactor ${index}`]),
  );

for (const search of ["", "license"])
  testViewer(
    `a redacted word leaves the list with the search "${search}"`,
    async (workspace, tab) => {
      const secret = "Qm7xT2pLw9Rk4ZsB";
      await workspace.startThread({ "a.txt": "text\n" });
      await openList(workspace, tab, { "shop/license": `Use the license ${secret} here` });
      await tab.page.type("#thread-filter", search);
      if (search) await tab.expectText("#prompts .text", new RegExp(secret));
      await tab.expectText(TITLES, new RegExp(secret));
      await workspace.runCdg("redact", "--text", secret);
      await waitUntil(async () => {
        const [text] = await tab.listTexts("#thread-list");
        assert.match(text, /Use the license \*+ here/);
        assert.doesNotMatch(text, new RegExp(secret));
      });
      await tab.page.focus("#thread-filter");
      await tab.pressShortcut("a");
      await tab.page.keyboard.type(secret);
      await tab.expectText("#prompts .placeholder", ["No prompts"]);
      assert.deepEqual(await tab.listTexts(TITLES), []);
    },
  );

testViewer(
  "a search finds the title of a thread that is newer than the page",
  async (workspace, tab) => {
    await openList(workspace, tab, { "shop/first": "Rename the cart" });
    await tab.page.type("#thread-filter", "ename");
    await tab.expectText(TITLES, ["Rename the cart"]);
    await uploadThreads(workspace, { "shop/second": "Renamed invoices" });
    await tab.page.type("#thread-filter", "d");
    await tab.expectText(TITLES, ["Renamed invoices"]);
  },
);

testViewer("all matching titles can be shown", async (workspace, tab) => {
  const prompts = createPrompts(60);
  await openList(workspace, tab, prompts);
  await tab.page.type("#thread-filter", "efacto");
  await tab.clickElement("#latest-threads button", "Show more");
  await waitUntil(async () =>
    assert.deepEqual((await tab.listTexts(TITLES)).sort(), Object.values(prompts).sort()),
  );
  await tab.expectText("#latest-threads button", []);
});

testViewer("Back returns to the position in a list of several pages", async (workspace, tab) => {
  await openList(workspace, tab, createPrompts(220));
  await tab.clickElement("#threads button");
  await tab.expectText("#threads .muted", /Refactor 219/);
  await tab.clickElement("#threads a", "shop/task-310");
  await tab.expectText("#thread-name", ["shop/task-310"]);
  await tab.goBack();
  await tab.expectText("#threads .muted", /Refactor 219/);
  await expectVisible(tab, "#thread-list", "shop/task-310", "#threads");
});
