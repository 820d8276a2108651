// Updates keep the reader's position, selected text, focus and history.

import assert from "node:assert/strict";
import { CODE, SELECTED_CHARACTER, SELECTED_MESSAGE } from "./browser.js";
import { openStore, testViewer } from "./fixture.js";
import { waitUntil } from "./processes.js";

/**
 * Returns a function that waits until `text` is where it is now.
 * @type {(tab: import("./browser.js").Tab, selector: string, text: string) => Promise<() => Promise<void>>}
 */
async function recordPosition(tab, selector, text) {
  const expected = (await tab.locateText(selector, text)).y;
  assert.ok(expected > 80 && expected < 750, `${text} is outside the window, at ${expected}`);
  return () =>
    waitUntil(async () => {
      const { y } = await tab.locateText(selector, text);
      assert.ok(Math.abs(y - expected) <= 1, `${text} moved from ${expected} to ${y}`);
    });
}

testViewer(
  "live edits keep the scroll position, the selected character and selected text",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const text = `${"before\n".repeat(300)}Q marks the spot\n${"after\n".repeat(300)}`;
    await call("create_file", { path: "a.txt", text });
    await call("create_file", { path: "b.txt", text: "other" });
    const editFile = async (/** @type {string} */ word) => {
      const offset = (await call("read_file", { path: "a.txt" })).text.indexOf("after");
      await call("edit_file", {
        path: "a.txt",
        unit: "utf16",
        splices: [
          [offset, 5, word],
          [0, 0, "new 😀\n".repeat(200)],
        ],
      });
    };
    await openStore(workspace, tab, "&path=a.txt&line=306");
    await tab.expectText(CODE, /the spot/);
    await tab.clickText("Q");
    await tab.expectText(SELECTED_CHARACTER, ["Q"]);
    await tab.dragOverText(CODE, "the spot");
    const expectPosition = await recordPosition(tab, CODE, "Q");
    await editFile("first edit");
    await tab.expectText(CODE, /spotfirst editafter/);
    await expectPosition();
    await tab.expectText(SELECTED_CHARACTER, ["Q"]);
    assert.equal(await tab.copySelection(), "the spot");

    await tab.clickElement("#file-filter");
    await editFile("without focus");
    await tab.expectText(CODE, /without focus/);
    await expectPosition();

    await tab.clickElement("#files a", "b.txt");
    await tab.expectText(CODE, ["other"]);
    await editFile("while closed");
    await call("create_file", { path: "c.txt", text: "" });
    await tab.expectText("#files", /c.txt/);
    await tab.goBack();
    await tab.expectText(CODE, /while closed/);
    await tab.expectText(SELECTED_CHARACTER, ["Q"]);
    await expectPosition();
  },
);

testViewer(
  "new messages and clicks keep the position in the conversation",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const prompt = await call.appendMessage("user", "first prompt");
    const lines = Array.from({ length: 400 }, (_, index) => `output ${index}.\n`);
    const message = await call.appendMessage("assistant", lines.join(""));
    await openStore(workspace, tab);
    await tab.clickElement(".message button");
    await tab.expectText(".message", /output 399/);
    await tab.scrollElement("#conversation", 5800);
    await tab.dragOverText(".message", "output 300");
    const expectPosition = await recordPosition(tab, ".message", "output 300");
    for (let index = 0; index < 30; index++)
      await call.appendMessage("tool", `call ${index}`, prompt);
    await call("extend_message", { message, text: "streamed" });
    await tab.expectText(".message", /streamed.*call 29/s);
    await expectPosition();
    assert.equal(await tab.copySelection(), "output 300");
    await tab.clickText("output 303", ".message");
    await tab.expectText(SELECTED_MESSAGE, /streamed/);
    await tab.expectText("#changes", /changed no file/);
    await expectPosition();
    await tab.clickElement(".tab", "comments");
    await tab.clickElement(".tab", "conversation");
    await expectPosition();
  },
);

testViewer(
  "a reader at the end of the conversation follows new messages",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call.appendMessage("user", "first prompt");
    await openStore(workspace, tab);
    await tab.expectText(".message", /first prompt/);
    for (let index = 0; index < 200; index++) await call.appendMessage("tool", `call ${index}`);
    await waitUntil(async () => assert.ok((await tab.locateText(".message", "call 199")).y < 750));
  },
);

testViewer(
  "the slider and the arrow keys add one history entry each, and Enter keeps the focus",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const cause = await call.appendMessage("user", "prompt");
    await call("create_file", { path: "a.txt", text: "ABCD", cause });
    await call("edit_file", {
      path: "a.txt",
      splices: [[4, 0, "E"]],
      cause: await call.appendMessage("tool", "edit"),
    });
    await openStore(workspace, tab);
    await tab.clickText("A");
    await tab.expectText(SELECTED_CHARACTER, ["A"]);
    for (const expected of "BCDE") {
      await tab.page.keyboard.press("ArrowRight");
      await tab.expectText(SELECTED_CHARACTER, [expected]);
    }
    await tab.expectText("#step", /Step 5 of 5/);
    await tab.page.focus("#slider");
    await tab.page.keyboard.press("ArrowLeft");
    await tab.expectText(CODE, ["ABCD"]);
    await tab.expectText("#origin", /has not been written/);
    await tab.page.keyboard.press("End");
    await tab.expectText("#live", ["● Live"]);
    await tab.page.keyboard.press("Home");
    await tab.expectText("#file-path", /absent at this version/);
    await tab.goBack();
    await tab.expectText("#live", ["● Live"]);
    await tab.expectText(SELECTED_CHARACTER, ["E"]);
    await tab.goBack();
    await tab.expectText(SELECTED_CHARACTER, ["A"]);

    for (const selector of [".message:last-of-type", "#files a", ".tab:last-child"]) {
      await tab.page.focus(selector);
      await tab.page.keyboard.press("Enter");
      await tab.expectText(`${selector}[aria-current="true"]:focus`, /./);
      await tab.expectText(".diff .inserted", ["ABCDE"]);
      assert.equal((await tab.listTexts(`${selector}:focus`)).length, 1);
    }
  },
);

testViewer("nothing overflows at the width of a phone", async (workspace, tab) => {
  const call = workspace.startReplica({ thread: `shop/${"long-name-".repeat(9)}` });
  const branch = "branch".repeat(20);
  await call("create_branch", { branch });
  await call("create_file", {
    path: `${"directory/".repeat(12)}a.txt`,
    text: `Q${"wide ".repeat(90)}`,
  });
  await tab.page.setViewport({ width: 360, height: 740 });
  await openStore(workspace, tab, `&branch=${branch}`);
  await tab.clickText("Q");
  await tab.expectText("#writer", /Written by/);
  const overflowing = await tab.page.$$eval(
    "header *, footer > *, main > *, h2, .tab",
    (elements) =>
      elements
        .filter((element) => element.getBoundingClientRect().right > 360)
        .map((element) => element.outerHTML),
  );
  assert.deepEqual(overflowing, []);
});
