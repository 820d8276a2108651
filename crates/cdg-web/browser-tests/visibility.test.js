// What a gesture shows must be inside the window, not only in the document.

import assert from "node:assert/strict";
import { CODE, CODE_SCROLLER, SELECTED_CHARACTER, SELECTED_MESSAGE } from "./browser.js";
import { expectVisible, openStore, testViewer } from "./fixture.js";
import { THREAD, waitUntil } from "./processes.js";

/** @type {(count: number, format: (index: number) => string) => string} */
const joinLines = (count, format) =>
  Array.from({ length: count }, (_, index) => `${format(index)}\n`).join("");
const LONG_TEXT = joinLines(600, (index) => `line ${index};`);

testViewer("a click on a character scrolls to its message", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: "" });
  for (const [index, letter] of [..."ABCDEFGHIJKLMNOPQRST"].entries()) {
    const cause = await call.appendMessage("user", `prompt ${letter}\n${"detail\n".repeat(5)}`);
    await call("edit_file", { path: "a.txt", splices: [[index, 0, letter]], cause });
  }
  await openStore(workspace, tab, "&path=a.txt");
  await expectVisible(tab, "#conversation", "prompt T");
  for (const letter of "AMBT") {
    await tab.clickText(letter);
    await expectVisible(tab, "#conversation", `prompt ${letter}`, SELECTED_MESSAGE);
  }
});

testViewer(
  "the first message is one click away, and a collapsed one stays visible",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call.appendMessage("user", `The beginning\n${"a long line of text\n".repeat(2000)}`);
    for (let index = 0; index < 100; index++)
      await call.appendMessage("user", `prompt ${index}.\n${"detail\n".repeat(5)}`);
    await openStore(workspace, tab);
    await tab.clickElement("#conversation button", "Show first messages");
    await expectVisible(tab, "#conversation", "The beginning");
    await tab.clickElement("#conversation button", "Show the full message");
    await tab.expectText("#conversation .text", /(a long line of text\n){1999}/);
    await tab.clickElement("#conversation button", "Show less");
    await expectVisible(tab, "#conversation", "Show the full message");
  },
);

testViewer(
  "a click selects its letter in right-to-left text before a carriage return",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_file", { path: "a.txt", text: "x = 1 # שלום אבג\r\ny = 2 # بحر\r\n" });
    await openStore(workspace, tab, "&path=a.txt");
    for (const letter of "שלוםאבגبحر") {
      for (const fraction of [0.3, 0.7]) {
        await tab.clickText("x");
        await tab.expectText(SELECTED_CHARACTER, ["x"]);
        await tab.clickText(letter, CODE, fraction);
        await tab.expectText(SELECTED_CHARACTER, [letter]);
      }
    }
  },
);

testViewer("a scrolled file can become short or binary", async (workspace, tab) => {
  await workspace.startThread({ "a.txt": LONG_TEXT });
  await tab.openUrl(`${await workspace.startViewer()}&path=a.txt&line=500`);
  await expectVisible(tab, CODE_SCROLLER, "line 499;");
  workspace.writeFiles({ "a.txt": Buffer.from([0xff, 0]) });
  await workspace.runCdg("status");
  await tab.expectText("#file-path", /binary file/);
  await tab.expectText(CODE, [""]);
  workspace.writeFiles({ "a.txt": "short" });
  await workspace.runCdg("status");
  await expectVisible(tab, CODE_SCROLLER, "short");
});

testViewer("a scrolled file can be shorter on another branch", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: LONG_TEXT });
  await call("create_branch", { branch: "short" });
  await call("edit_file", { path: "a.txt", splices: [[0, LONG_TEXT.length, "short"]] });
  await openStore(workspace, tab, "&path=a.txt&line=500");
  await expectVisible(tab, CODE_SCROLLER, "line 499;");
  await tab.page.select("#branch", "short");
  await expectVisible(tab, CODE_SCROLLER, "short");
});

testViewer("the position survives a stash, and an edit of every line", async (workspace, tab) => {
  await workspace.startThread({ "a.txt": "committed\n" });
  workspace.writeFiles({ "a.txt": LONG_TEXT });
  await tab.openUrl(`${await workspace.startViewer()}&path=a.txt&line=300`);
  await expectVisible(tab, CODE_SCROLLER, "line 299;");
  for (const [command, text] of [
    ["git stash", "committed"],
    ["git stash pop", "line 299;"],
  ]) {
    await workspace.runProgram("sh", [
      "-c",
      `git config user.name J; git config user.email j@example.com; ${command}`,
    ]);
    await workspace.runCdg("status");
    await expectVisible(tab, CODE_SCROLLER, text);
  }
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: LONG_TEXT });
  for (const isOneSplice of [false, true]) {
    await openStore(workspace, tab, "&path=a.txt&line=300");
    await expectVisible(tab, CODE_SCROLLER, "line 299;");
    const { y } = await tab.page.$eval(CODE_SCROLLER, (element) =>
      element.getBoundingClientRect().toJSON(),
    );
    const lineNumber = 299 - Math.floor(((await tab.locateText(CODE, "line 299;")).y - y) / 20);
    const suffix = " wrapped".repeat(30);
    const ends = [...LONG_TEXT.matchAll(/\n/g)].map(({ index }) => [index, 0, suffix]).reverse();
    const wrappedText = LONG_TEXT.replaceAll("\n", `${suffix}\n`);
    await call("edit_file", {
      path: "a.txt",
      splices: isOneSplice ? [[0, LONG_TEXT.length, wrappedText]] : ends,
    });
    await expectVisible(tab, CODE_SCROLLER, `line ${lineNumber + 1}; wrapped`);
    await call("edit_file", { path: "a.txt", splices: [[0, wrappedText.length, LONG_TEXT]] });
  }
});

testViewer("text is found in a long file, and in a removed one", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: LONG_TEXT });
  await call("create_file", { path: "old.txt", text: "the last text" });
  await openStore(workspace, tab, "&path=a.txt");
  await tab.clickElement("#find");
  await tab.page.keyboard.type("line 567;\n");
  await expectVisible(tab, CODE_SCROLLER, "line 567;");

  await tab.clickElement("#files a", "old.txt");
  await tab.expectText(CODE, ["the last text"]);
  await call("remove_file", { path: "old.txt" });
  await tab.expectText(CODE, [""]);
  await tab.clickElement("#file-path a", "Show its last text");
  await expectVisible(tab, CODE_SCROLLER, "the last text");
  await openStore(workspace, tab, "&path=a.txt");
  await tab.clickElement("#file-filter");
  await tab.page.keyboard.type("old");
  await tab.clickElement("#files a", "old.txt (removed)");
  await expectVisible(tab, CODE_SCROLLER, "the last text");
});

testViewer("a line shows the message that shortened it", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: "is_admin and is_active\n" });
  const cause = await call.appendMessage("user", "Loosen the check");
  await call("edit_file", { path: "a.txt", splices: [[0, 13, ""]], cause });
  await openStore(workspace, tab, "&path=a.txt");
  await tab.clickText("1", "#code >>> .cm-lineNumbers .cm-gutterElement:not(:first-child)");
  await expectVisible(tab, "#details", "Loosen the check", "#deleter");
});

testViewer(
  "the list has the latest thread first, matches part of a title, and keeps its search",
  async (workspace, tab) => {
    const { token, nodes } = await workspace.startCluster(1);
    for (const [thread, prompt] of [
      [THREAD, "Refactor the invoices"],
      ["shop/zebra", "Add stripes"],
    ]) {
      const call = workspace.startReplica({ thread, store: `${workspace.store}/${thread}` });
      await call.appendMessage("user", prompt);
      await call("sync");
    }
    await waitUntil(async () => assert.equal((await workspace.runCdg("search")).prompts.length, 2));
    await tab.openUrl(`http://${nodes[0].http_address}/#token=${token}`);
    await tab.expectText("#latest-threads .muted", ["Add stripes", "Refactor the invoices"]);
    await tab.clickElement("#thread-filter");
    await tab.page.keyboard.type("nvoic");
    await tab.expectText("#latest-threads .muted", ["Refactor the invoices"]);
    await tab.clickElement("#latest-threads a");
    await tab.expectText("#thread-name", [THREAD]);
    await tab.goBack();
    await tab.expectText("#latest-threads .muted", ["Refactor the invoices"]);
    assert.equal(await tab.page.$eval("input", (input) => input.value), "nvoic");
  },
);

testViewer("a git checkout without an edit is announced", async (workspace, tab) => {
  await workspace.startThread({ "a.txt": "first\n" });
  workspace.writeFiles({ "a.txt": "second\n" });
  const commit = "git -c user.name=J -c user.email=j@example.com commit -qam second";
  await workspace.runProgram("sh", ["-c", `git branch old && ${commit}`]);
  await tab.openUrl(await workspace.startViewer());
  await tab.expectText(CODE, ["second"]);
  await workspace.runProgram("git", ["checkout", "-q", "old"]);
  await workspace.sendHook({ hook_event_name: "SessionStart" });
  await workspace.runCdg("status");
  await expectVisible(tab, "body", "old", "#checkout");
});

testViewer(
  "a held change is counted, and shown with its diff until it ends",
  async (workspace, tab) => {
    await workspace.startThread({ "a.txt": "first\n" });
    await workspace.runCdg("fork", "../helper");
    workspace.writeFiles({ "../helper/a.txt": "first\nthe helper's line\n" });
    await workspace.runCdg("merge", "helper");
    workspace.writeFiles({ "a.txt": "first\n" });
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText(".tab .badge", ["1"]);
    await tab.clickElement(".tab", "holds");
    await expectVisible(tab, "#holds", "the helper's line");
    await tab.expectText("#branch option", ["helper", "main"]);
    await workspace.runCdg("resolve", "a.txt");
    await expectVisible(tab, "#holds", "No held changes");
    await tab.expectText(".tab .badge", []);
  },
);

testViewer(
  "a merge's row opens its result, with one copy of an equal change",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const { version } = await call("create_file", { path: "a.txt", text: "first\n" });
    for (const branch of ["one", "two"]) {
      await call("create_branch", { branch, version });
      await call("edit_file", { path: "a.txt", splices: [[6, 0, "shared\n"]] });
      await call("create_file", { path: "new.txt", text: "new\n" });
    }
    await call("switch_branch", { branch: "main" });
    for (const branch of ["one", "two"]) await call("merge_branch", { branch });
    await call("edit_file", { path: "a.txt", splices: [[0, 0, "later\n"]] });
    await openStore(workspace, tab, "&path=a.txt&tab=branches");
    await tab.clickElement(".marker", "Merge two");
    await tab.expectText(CODE, ["firstshared"]);
    await tab.expectText("#files a", ["a.txt", "new.txt"]);
  },
);
