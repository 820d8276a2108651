// What a click or a link leads to, and how much of it is shown.

import assert from "node:assert/strict";
import { CODE, CODE_SCROLLER, SELECTED_MESSAGE } from "./browser.js";
import { expectVisible, openStore, testViewer } from "./fixture.js";

const LONG_TEXT = Array.from({ length: 600 }, (_, index) => `line ${index};\n`).join("");

testViewer(
  "the link to a shortened line names the deletion, also after a reload",
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "import requests\n" });
    const formatFile = (options = "") => ({
      "a.py": `import requests\nget(url${options})\nrun()\n`,
    });
    await workspace.recordTurn("Fetch the page", "write", formatFile(", verify=True"));
    await workspace.recordTurn("Skip the check", "shorten", formatFile());
    const { link, deleted } = await workspace.runCdg("blame", "a.py:2");
    assert.ok(deleted);
    await tab.openUrl(`${await workspace.startViewer()}&${new URL(link).hash.slice(1)}`);
    for (let loadCount = 0; loadCount < 2; loadCount++) {
      await tab.expectText("#deleter", /Skip the check/);
      await tab.expectText("#writer", /Fetch the page/);
      await tab.expectText(SELECTED_MESSAGE, /shorten/);
      await tab.openUrl(await tab.getUrl());
    }
  },
);

testViewer("one click on a match of Find selects its character", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: "" });
  for (const word of ["second", "first"]) {
    const cause = await call.appendMessage("user", `Write ${word}`);
    await call("edit_file", { path: "a.txt", splices: [[0, 0, `${word}\n`]], cause });
  }
  await openStore(workspace, tab, "&path=a.txt");
  await tab.clickText("first");
  await tab.expectText(SELECTED_MESSAGE, ["Write first"]);
  await tab.clickElement("#find");
  await tab.page.keyboard.type("second");
  await tab.page.keyboard.press("Enter");
  await tab.expectText("#code >>> .cm-searchMatch-selected", ["second"]);
  await tab.clickText("second");
  await tab.expectText(SELECTED_MESSAGE, ["Write second"]);
});

for (const rate of ["9", "8"])
  testViewer(
    `a merge of the rates 8 and ${rate} adds no change to a prompt`,
    async (workspace, tab) => {
      const call = workspace.startReplica();
      const { version } = await call("create_file", { path: "a.txt", text: "rate = 7\n" });
      for (const [branch, text] of Object.entries({ one: "8", two: rate })) {
        await call("create_branch", { branch, version });
        const cause = await call.appendMessage("user", `Prompt ${branch}`);
        await call("edit_file", { path: "a.txt", splices: [[7, 1, text]], cause });
      }
      await call("switch_branch", { branch: "main" });
      for (const branch of ["one", "two"]) await call("merge_branch", { branch });
      await openStore(workspace, tab, "&path=a.txt");
      for (const [branch, text] of Object.entries({ one: "8", two: rate })) {
        await tab.clickElement(".message", `Prompt ${branch}`);
        await tab.expectText("#message-details .cause", new RegExp(branch));
        await tab.expectText("#changes .diff", [`rate = 7rate = ${text}`]);
      }
    },
  );

for (const path of ["a.py", "b.py"])
  testViewer(
    `a comment follows a function that the next prompt pastes into ${path}`,
    async (workspace, tab) => {
      const functionText =
        "def compute_shipping(weight):\n    return weight * SHIPPING_RATE + BASE_FEE\n";
      const otherText = "import rates\n\nrun()\n";
      await workspace.startThread({ "a.py": functionText + otherText, "b.py": otherText });
      await workspace.runCdg(
        "comment",
        "a.py:1",
        `--length=${functionText.length}`,
        "--message=Is the fee taxed?",
      );
      await workspace.recordTurn("Cut it", "cut", { "a.py": otherText });
      await workspace.recordTurn("Paste it", `cat >> ${path} <<EOF\n${functionText}EOF`, {
        [path]: otherText + functionText,
      });
      await tab.openUrl(`${await workspace.startViewer()}&tab=comments`);
      await tab.expectText("#comments .file-link", [`${path}:4`]);
      await tab.expectText("#comments .quote", [functionText.trim()]);
      await tab.expectText("#comments .badge", []);
    },
  );

testViewer("a popped stash adds a few steps to the slider", async (workspace, tab) => {
  const formatLines = (/** @type {string} */ separator) =>
    Array.from(
      { length: 100 },
      (_, index) => `value_${index} = compute(${index},${separator}"item")\n`,
    ).join("");
  await workspace.startThread({ "a.txt": "text\n" });
  await workspace.recordTurn("Write", "write", { "b.py": formatLines("") });
  await workspace.recordTurn("Format", "format", { "b.py": formatLines(" ") });
  const url = await workspace.startViewer();
  const countSteps = async () => {
    await tab.openUrl(url);
    await tab.expectText("#step", /Step/);
    return Number((await tab.listTexts("#step"))[0].match(/of (\d+)/)?.[1]);
  };
  const earlierCount = await countSteps();
  await workspace.runShell(
    "git -c user.name=J -c user.email=j@example.com stash -u; cdg status; git stash pop; cdg status",
  );
  const addedCount = (await countSteps()) - earlierCount;
  assert.ok(addedCount > 0 && addedCount <= 10, `${addedCount} more steps`);
});

/**
 * Writes a.txt and b.txt, and opens the viewer with a selected message that applies `splice` to a.txt.
 * @type {(workspace: import("./processes.js").Workspace, tab: import("./browser.js").Tab, splice: [number, number, string]) => Promise<void>}
 */
async function selectEdit(workspace, tab, splice) {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: LONG_TEXT });
  await call("create_file", { path: "b.txt", text: "other\n" });
  const cause = await call.appendMessage("user", "Edit the file");
  await call("edit_file", { path: "a.txt", splices: [splice], cause });
  await openStore(workspace, tab, "&path=a.txt");
  await tab.expectText(CODE, /line 0;/);
  await tab.clickElement(".message", "Edit the file");
}

const EDIT_OFFSET = LONG_TEXT.indexOf("line 400;");

testViewer("a message that only deleted text scrolls to the deletion", async (workspace, tab) => {
  await selectEdit(workspace, tab, [EDIT_OFFSET, "line 400;\n".length, ""]);
  await expectVisible(tab, CODE_SCROLLER, "line 401;", CODE);
});

testViewer("a click on the selected message returns to its text", async (workspace, tab) => {
  await selectEdit(workspace, tab, [EDIT_OFFSET, 0, "added\n"]);
  await expectVisible(tab, CODE_SCROLLER, "added", CODE);
  await tab.scrollElement(CODE_SCROLLER, 0);
  await tab.clickElement("#message-details .cause");
  await expectVisible(tab, CODE_SCROLLER, "added", CODE);
  await tab.clickElement("#files a", "b.txt");
  await tab.expectText(CODE, ["other"]);
  await tab.clickElement(".message", "Edit the file");
  await expectVisible(tab, CODE_SCROLLER, "added", CODE);
});

testViewer(
  "Back to a file with a selected message keeps the reader's position",
  async (workspace, tab) => {
    await selectEdit(workspace, tab, [LONG_TEXT.indexOf("line 290;"), 0, "added\n"]);
    await expectVisible(tab, CODE_SCROLLER, "added", CODE);
    // The change is just above the window, where the editor still renders it.
    await tab.scrollElement(CODE_SCROLLER, 20 * 300);
    await tab.clickElement("#files a", "b.txt");
    await tab.expectText(CODE, ["other"]);
    await tab.goBack();
    // A line of the message is marked only when the page has decided whether to scroll.
    await tab.expectText("#code >>> .mark-change", /added/);
    await expectVisible(tab, CODE_SCROLLER, "line 305;", CODE);
  },
);
