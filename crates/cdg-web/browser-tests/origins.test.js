// The page names the right origin.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { CODE, parseLink, SELECTED_CHARACTER, SELECTED_MESSAGE } from "./browser.js";
import { openStore, testViewer } from "./fixture.js";
import { THREAD } from "./processes.js";

const CHAIN = "#writer .chain .single-line";
const FUNCTION = "def compute_shipping_cost(weight_in_grams):\n    return weight_in_grams * 3\n";

testViewer(
  "the selection and its link keep their character through an edit",
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "RATE = 7\n", "b.py": "other\n" });
    await workspace.recordTurn("Raise the rate", "sed a.py", { "a.py": "RATE = 9\n" });
    await tab.openUrl(await workspace.startViewer());
    await tab.clickText("9");
    await tab.expectText(SELECTED_CHARACTER, ["9"]);
    await tab.clickElement("#files a", "b.py");
    await tab.expectText(CODE, /other/);
    workspace.writeFiles({ "a.py": "# 😀 a new first line\nRATE = 9\n" });
    await workspace.runCdg("status");
    await tab.goBack();
    await tab.expectText(CODE, /first line/);
    await tab.expectText(SELECTED_CHARACTER, ["9"]);
    await tab.expectText("#writer", /Written by claude.*inferred cause.*Raise the rate/s);

    await tab.clickElement("#copy-link");
    await tab.expectText("#copy-link", ["Link copied"]);
    const link = await tab.readClipboard();
    assert.equal(link, await tab.getUrl());
    assert.doesNotMatch(link, /token/);
    await tab.clickElement("#live");
    await workspace.recordTurn("Drop the rate", "sed a.py", { "a.py": "# 😀 a new first line\n" });
    await tab.expectText("#origin", /is deleted.*Raise the rate/s);
    await tab.expectText(SELECTED_CHARACTER, []);
    await tab.openUrl(link);
    await tab.expectText(SELECTED_CHARACTER, ["9"]);
    await tab.expectText("#writer", /Raise the rate/);
  },
);

testViewer("a line number gives the answer of cdg blame", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "RATE = 7\r\nLIMIT = 1\r\n" });
  await workspace.recordTurn("Raise the rate", "sed a.py", { "a.py": "RATE = 9\r\nLIMIT = 1\r\n" });
  await tab.openUrl(await workspace.startViewer());
  await tab.expectText(CODE, /LIMIT/);
  for (const [line, author, character] of [
    ["1", "claude", "9"],
    ["2", "git", "L"],
  ]) {
    const blame = await workspace.runCdg("blame", `a.py:${line}`);
    await tab.clickText(line, "#code >>> .cm-gutterElement");
    await tab.expectText("#writer", new RegExp(`Written by ${author}.*delta ${blame.delta}`));
    await tab.expectText(SELECTED_MESSAGE, [blame.messages[0].text]);
    await tab.expectText(SELECTED_CHARACTER, [character]);
  }
});

testViewer("clicks and arrow keys select whole grapheme clusters", async (workspace, tab) => {
  const call = workspace.startReplica();
  const cause = await call.appendMessage("user", "first");
  await call("create_file", { path: "a.md", text: "- 👩‍💻 evelopers\n🇫🇷🇩🇪 e\u0301Z\n", cause });
  await call("edit_file", {
    path: "a.md",
    splices: [[6, 0, "D"]],
    cause: await call.appendMessage("tool", "second", cause),
  });
  await openStore(workspace, tab);
  for (const fraction of [0.2, 0.8]) {
    for (const cluster of ["👩‍💻", "D", "🇩🇪", "Z", "e\u0301"]) {
      await tab.clickText(cluster, CODE, fraction);
      await tab.expectText(SELECTED_CHARACTER, [cluster]);
      await tab.expectText(CHAIN, cluster === "D" ? ["second", "first"] : ["first"]);
    }
  }
  await tab.clickText("👩‍💻", CODE, 0.8);
  for (const expected of ["👩‍💻", " ", "D"]) {
    await tab.expectText(SELECTED_CHARACTER, [expected]);
    await tab.page.keyboard.press("ArrowRight");
  }
});

testViewer("a bad link shows no earlier origin", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: "😀XY" });
  await openStore(workspace, tab, "&path=a.txt&offset=1");
  await tab.expectText(SELECTED_CHARACTER, ["X"]);
  const { file, character } = parseLink(await tab.getUrl());
  for (const [fields, error] of Object.entries({
    "offset=999": /past the end/,
    "offset=-1": /not a position/,
    [`file=${file}&character=${character}00`]: /has no character/,
    [`file=${file}&character=nonsense`]: /not a character ID/,
    "offset=1&version=0000000000000000-00000000": /is unknown/,
  })) {
    await tab.page.evaluate(
      (link) => location.assign(link),
      `#thread=${THREAD}&branch=main&path=a.txt&${fields}`,
    );
    await tab.expectText("#origin", error);
    await tab.expectText("#writer", []);
    await tab.expectText(SELECTED_CHARACTER, []);
    await tab.expectText(SELECTED_MESSAGE, []);
    await tab.goBack();
    await tab.expectText(SELECTED_CHARACTER, ["X"]);
  }
});

testViewer("a link to another branch counts its offset there", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: "XY" });
  await call("create_branch", { branch: "fork" });
  await call("edit_file", { path: "a.txt", splices: [[0, 0, "W"]] });
  await openStore(workspace, tab);
  await tab.expectText(CODE, ["XY"]);
  await tab.page.evaluate(
    (link) => location.assign(link),
    `#thread=${THREAD}&branch=fork&path=a.txt&offset=0`,
  );
  await tab.expectText(SELECTED_CHARACTER, ["W"]);
});

testViewer("printed links open their thread, branch and file", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "unrelated\n", "z.py": "RATE = 7\n" });
  const root = workspace.directory;
  await workspace.runCdg("fork", "../refactor");
  workspace.directory = join(workspace.home, "refactor");
  await workspace.recordTurn("Raise the rate", "sed z.py", { "z.py": "RATE = 9\n" });
  const url = await workspace.startViewer();
  workspace.environment.CDG_WEB_URL = new URL(url).origin;
  const blame = await workspace.runCdg("blame", "z.py:1:8");
  const show = await workspace.runCdg("show", blame.messages[1].message);
  // The released version prints these fields.
  const releasedLink = `${new URL(url).origin}/#thread=shop%2Fcheckout&version=${blame.version}&path=z.py&offset=7`;
  for (const link of [`${url}&path=z.py`, show.link, blame.link, releasedLink]) {
    await tab.openUrl(link);
    await tab.expectText(CODE, ["RATE = 9"]);
    await tab.expectText("#branch :checked", ["refactor"]);
  }
  await tab.expectText(SELECTED_CHARACTER, ["9"]);
  await tab.clickElement("#live");
  await tab.expectText("#live", ["● Live"]);
  await tab.expectText(SELECTED_CHARACTER, ["9"]);

  workspace.directory = root;
  await workspace.startThread({ "a.py": "next\n" }, "shop/next");
  await tab.openUrl((await workspace.runCdg("blame", "a.py:1:3")).link);
  await tab.expectText(SELECTED_CHARACTER, ["x"]);
  await tab.openUrl(blame.link);
  await tab.expectText(SELECTED_CHARACTER, ["9"]);
  await tab.clickElement("#home");
  await tab.expectText("#threads a", [THREAD, "shop/next"]);
});

testViewer(
  "moved text shows its first message and then the move, also in the next thread",
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "# a\n", "b.py": "# b\n" });
    await workspace.recordTurn("Add shipping", "write b.py", { "b.py": `# b\n${FUNCTION}` });
    await workspace.recordTurn("Move shipping", "move b.py a.py", {
      "b.py": "# b\n",
      "a.py": `# a\n${FUNCTION}`,
    });
    await tab.openUrl(await workspace.startViewer());
    await tab.clickText("3");
    await tab.expectText(
      "#origin",
      /^Written by claude.*Add shipping.*Moved or restored by claude.*Move shipping$/s,
    );
    await tab.expectText(SELECTED_MESSAGE, /write b.py/);

    await workspace.startThread({}, "shop/next");
    await tab.openUrl(await workspace.startViewer());
    await tab.clickText("3");
    await tab.expectText(
      "#origin",
      /in thread shop\/checkout.*Add shipping.*Moved or restored by git/s,
    );
    await tab.clickElement("#writer a", "Add shipping");
    await tab.expectText("#thread-name", [THREAD]);
    await tab.expectText(SELECTED_MESSAGE, ["Add shipping"]);
  },
);

testViewer("an unknown cause lists its candidates", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "RATE = 7\n" });
  await workspace.sendHook({ hook_event_name: "UserPromptSubmit", prompt: "Run both" });
  for (const hook_event_name of ["PreToolUse", "PostToolUse"]) {
    if (hook_event_name === "PostToolUse") workspace.writeFiles({ "a.py": "RATE = 9\n" });
    for (const command of ["./first", "./second"])
      await workspace.sendHook({
        hook_event_name,
        tool_name: "Bash",
        tool_input: { command },
        tool_use_id: command,
      });
  }
  await tab.openUrl(await workspace.startViewer());
  await tab.clickText("9");
  await tab.expectText("#writer .summary .badge", ["unknown cause"]);
  assert.deepEqual(
    (await tab.listTexts(".candidates a")).map((text) => text.split("./")[1].trim()).sort(),
    ["first", "second"],
  );
});

// The file has the hook payloads and file changes of Claude Code 2.1.361, run against the scripted
// model of scripts/agents, and the prompts and replies of its transcripts.
testViewer(
  "a conversation of a real agent is a tree, and each character leads to its prompt",
  async (workspace, tab) => {
    await workspace.startThread({ "tax.py": "RATE = 7\n" });
    const recording = readFileSync(new URL("claude-conversation.jsonl", import.meta.url), "utf8");
    /** @type {Record<string, string>} */
    const transcripts = {};
    for (const row of recording.replaceAll("$HOME", workspace.home).trim().split("\n")) {
      const { transcript, line, files, payload } = JSON.parse(row);
      if (transcript)
        transcripts[transcript] = `${transcripts[transcript] ?? ""}${JSON.stringify(line)}\n`;
      workspace.writeFiles(files ?? transcripts);
      if (payload) await workspace.sendHook(payload);
    }
    await tab.openUrl(await workspace.startViewer());
    await tab.clickText("9");
    await tab.expectText("#writer .badge", [
      "exact cause",
      "tool",
      "assistant",
      "tool",
      "assistant",
      "user",
    ]);
    await tab.expectText(
      CHAIN,
      /^Write.*I will write the notes.*Agent.*A subagent will.*Raise the tax rate to 9.$/s,
    );
    const texts = ["Raise the tax", "A subagent will", "Agent", "I will write the notes"];
    const corners = await Promise.all(texts.map((text) => tab.locateText(".message .text", text)));
    assert.ok(
      corners.slice(1).every(({ x, y }, index) => x > corners[index].x && y > corners[index].y),
    );

    await tab.clickElement("#writer a", "Raise the tax");
    await tab.expectText(".diff .inserted", ["RATE = 9", "LIMIT = 100", "The rate is now 9."]);
    await tab.clickElement("#files a", "tax.py");
    await tab.clickText("100");
    await tab.expectText("#writer", /inferred cause.*echo 'LIMIT.*And a limit.*Raise the tax/s);
  },
);
