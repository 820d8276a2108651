// Links, versions and live updates lead to the right file, line and message.

import assert from "node:assert/strict";
import { CODE, CODE_SCROLLER, parseLink, SELECTED_CHARACTER, SELECTED_MESSAGE } from "./browser.js";
import { openStore, testViewer } from "./fixture.js";
import { THREAD, waitUntil } from "./processes.js";

const FUNCTION = "def compute_shipping_cost(weight_in_grams):\n    return weight_in_grams * 3\n";

testViewer(
  "the open file is the same after a visit to an older version",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_file", { path: "a.txt", text: "old file" });
    const cause = await call.appendMessage("user", "Replace the file");
    await call("rename_file", { path: "a.txt", to: "b.txt", cause });
    await call("edit_file", { path: "b.txt", splices: [[0, 3, "renamed"]], cause });
    await call("create_file", { path: "a.txt", text: "new file", cause });
    await openStore(workspace, tab, "&path=a.txt");
    await tab.expectText(CODE, ["new file"]);
    await tab.expectText("#step", /Step [2-9]/);
    await tab.page.focus("#slider");
    await tab.page.keyboard.press("Home");
    await tab.expectText("#file-path", /absent/);
    await tab.page.keyboard.press("ArrowRight");
    await tab.expectText("#file-path", ["a.txt"]);
    await tab.page.keyboard.press("ArrowRight");
    await tab.expectText(CODE, ["old file"]);
    await tab.clickElement("#live");
    await tab.expectText(CODE, ["new file"]);
  },
);

testViewer(
  "a prompt or comment does not open an unrelated file that has taken its path",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_file", { path: "a.py", text: "initial" });
    const cause = await call.appendMessage("user", "Write notes");
    await call("create_file", { path: "notes.md", text: "first notes", cause });
    await call("add_comment", { path: "notes.md", offset: 0, length: 5, text: "Why?" });
    await call("remove_file", { path: "notes.md" });
    await call("create_file", { path: "notes.md", text: "unrelated" });
    await openStore(workspace, tab);
    await tab.expectText(CODE, ["initial"]);
    await tab.clickElement(".message", "Write notes");
    await tab.expectText("#file-path", /^notes\.md \(removed\)/);
    await tab.expectText(CODE, [""]);
    await tab.clickElement("#file-path a");
    await tab.expectText(CODE, ["unrelated"]);
    await tab.clickElement(".tab", "comments");
    await tab.expectText("#comments .badge", ["file removed or binary"]);
    await tab.clickElement("#comments a");
    await tab.expectText("#file-path", /^notes\.md \(removed\)/);
  },
);

testViewer(
  "the page and a prompt follow a file that is removed and restored",
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "initial\n" });
    await workspace.recordTurn("Add shipping", "write new.py", { "new.py": "COST = 3\n" });
    await tab.openUrl(await workspace.startViewer());
    const git = "git -c user.name=a -c user.email=a@example.com";
    for (const [path, removal, restoration, expected] of [
      ["new.py", `${git} stash -u`, `${git} stash pop`, "COST = 3"],
      ["a.py", "rm a.py", "git restore a.py", "initial"],
    ]) {
      await tab.clickElement("#files a", path);
      await tab.expectText(CODE, [expected]);
      for (const [command, suffix] of [
        [removal, " (removed) Show its last text"],
        [restoration, ""],
      ]) {
        await workspace.runProgram("sh", ["-c", command]);
        await workspace.runCdg("status");
        await tab.expectText("#file-path", [path + suffix]);
      }
      await tab.expectText(CODE, [expected]);
    }
    await tab.clickElement(".message", "Add shipping");
    await tab.expectText(CODE, ["COST = 3"]);
  },
);

testViewer("the selection and comments follow moved and restored text", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "# a\n", "b.py": "# b\n" });
  await workspace.recordTurn("Add shipping", "write a.py", { "a.py": `# a\n${FUNCTION}` });
  await workspace.runCdg("comment", "a.py:3", "-m", "Why?");
  await tab.openUrl(await workspace.startViewer());
  await tab.clickText("3");
  await tab.expectText("#origin", /Add shipping/);
  await tab.clickElement(".tab", "comments");
  const expectText = async (/** @type {string} */ path, /** @type {RegExp} */ origin) => {
    await tab.expectText("#origin", origin);
    await tab.expectText("#file-path", [path]);
    await tab.expectText(SELECTED_CHARACTER, ["3"]);
    await tab.expectText("#comments a", [`${path}:3`]);
    await tab.expectText("#comments .badge", []);
    await tab.expectText("#code >>> .mark-comment", /return/);
  };
  await workspace.recordTurn("Move shipping", "move a.py b.py", {
    "a.py": "# a\n",
    "b.py": `# b\n${FUNCTION}`,
  });
  await expectText("b.py", /^Written.*Add shipping.*Moved or restored.*Move shipping$/s);

  const runStash = async (/** @type {string} */ command) => {
    await workspace.runProgram("git", [
      "-c",
      "user.name=a",
      "-c",
      "user.email=a@example.com",
      "stash",
      command,
    ]);
    await workspace.runCdg("status");
  };
  await runStash("push");
  await tab.expectText("#origin", /is deleted/);
  await tab.expectText("#comments .badge", ["text deleted"]);
  await runStash("pop");
  await expectText("b.py", /^Written.*Add shipping.*Moved or restored/s);

  await workspace.recordTurn("Round the cost", "edit b.py", {
    "b.py": `# b\n${FUNCTION.replace("* 3", "// 3")}`,
  });
  await tab.expectText("#code >>> .mark-comment", /\/\//);
  await tab.expectText("#comments a", ["b.py:3"]);
  await tab.expectText("#comments .badge", []);
});

testViewer(
  "an older version does not change the selection of moved text",
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "# a\n", "b.py": "# b\n", "c.py": "# c\n" });
    await workspace.recordTurn("Add shipping", "write", { "a.py": `# a\n${FUNCTION}` });
    const { version } = await workspace.runCdg("status");
    await workspace.recordTurn("Inline shipping", "write", {
      "a.py": "# a\n",
      "b.py": `# b\n${FUNCTION}`,
      "c.py": `# c\n${FUNCTION}`,
    });
    const url = await workspace.startViewer();
    for (const path of ["b.py", "c.py"]) {
      await tab.openUrl(`${url}&path=${path}`);
      await tab.clickText("3");
      await tab.expectText(SELECTED_CHARACTER, ["3"]);
      await tab.openUrl(`${await tab.getUrl()}&version=${version.join(".")}`);
      await tab.expectText("#origin", /in another file.*Add shipping|not been written/s);
      await tab.clickElement("#live");
      await tab.expectText(SELECTED_CHARACTER, ["3"]);
      await tab.expectText("#file-path", [path]);
    }
  },
);

testViewer("each file link of a prompt opens its own change", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", { path: "a.txt", text: "line\n".repeat(2000) });
  const prompt = await call.appendMessage("user", "prompt");
  for (const splice of [
    [500, 4, "first change"],
    [9008, 4, "second change"],
  ]) {
    const cause = await call.appendMessage("tool", "edit", prompt);
    await call("edit_file", { path: "a.txt", splices: [splice], cause });
  }
  await call("edit_file", { path: "a.txt", splices: [[0, 0, "later\n".repeat(500)]] });
  await openStore(workspace, tab, `&message=${prompt}`);
  await tab.expectText(".diff .inserted", ["first change", "second change"]);
  await tab.expectText(CODE, /first change/);
  await tab.clickElement(".change:nth-of-type(2) .file-link");
  await tab.expectText(CODE, /second change/);
});

testViewer(
  "a copied link without a selection keeps the scroll position",
  async (workspace, tab) => {
    const text = `${"line\n".repeat(1500)}marker\n${"line\n".repeat(500)}`;
    await workspace.startReplica()("create_file", { path: "a.txt", text });
    await openStore(workspace, tab, "&path=a.txt&line=1501");
    await tab.expectText(CODE, /marker/);
    await tab.clickElement("#copy-link");
    await tab.expectText("#copy-link", ["Link copied"]);
    await tab.openUrl(await tab.readClipboard());
    await tab.expectText(CODE, /marker/);
  },
);

testViewer(
  "a click inside a right-to-left override selects its character",
  async (workspace, tab) => {
    await workspace.startReplica()("create_file", {
      path: "a.txt",
      text: "x \u202eABCDEFG\u202c y",
    });
    await openStore(workspace, tab);
    for (const character of "BF") {
      await tab.clickText(character);
      await tab.expectText(SELECTED_CHARACTER, [character]);
    }
  },
);

testViewer(
  "the page names the branch or thread to which the directory has moved",
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "RATE = 7\n" });
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText(CODE, ["RATE = 7"]);
    await workspace.runProgram("git", ["checkout", "-b", "topic"]);
    await workspace.recordTurn("Raise the rate", "sed a.py", { "a.py": "RATE = 9\n" });
    await tab.clickElement("#checkout a", "topic");
    await tab.expectText(CODE, ["RATE = 9"]);
    await tab.expectText("#checkout", []);
    await workspace.startThread({ "a.py": "RATE = 11\n" }, "shop/next");
    await tab.clickElement("#checkout a", "shop/next");
    await tab.expectText(CODE, ["RATE = 11"]);
  },
);

testViewer("a thread loads while a query of another has no response", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "first\n" });
  await workspace.startThread({ "a.py": "second\n" }, "shop/next");
  await tab.openUrl(await workspace.startViewer());
  await tab.expectText(CODE, ["second"]);
  // The page gets no response, as if the thread's viewer process were paused.
  await tab.page.evaluate(() => {
    const sendRequest = fetch;
    window.fetch = (url, options) => {
      if (!String(options?.body).includes("list_comments")) return sendRequest(url, options);
      document.body.id = "blocked";
      return new Promise(() => {});
    };
  });
  await tab.clickElement(".tab", "comments");
  await tab.expectText("#blocked", /./);
  await tab.clickElement("#home");
  await tab.clickElement("#threads a", THREAD);
  await tab.expectText("#thread-name", [THREAD]);
  await tab.expectText("#files a", ["a.py"]);
});

testViewer("a shell call shows its command at the version of its edit", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "RATE = 7\n" });
  const call = { tool_name: "Bash", tool_input: { command: "./generate" }, tool_use_id: "call" };
  await workspace.sendHook({ hook_event_name: "UserPromptSubmit", prompt: "Raise the rate" });
  await workspace.sendHook({ hook_event_name: "PreToolUse", ...call });
  workspace.writeFiles({ "a.py": "RATE = 9\n" });
  // This records the edit while the call runs, as a watcher does.
  const { version } = await workspace.runCdg("blame", "a.py:1:8");
  await workspace.sendHook({ hook_event_name: "PostToolUse", ...call });
  await workspace.runCdg("status");
  await tab.openUrl(`${await workspace.startViewer()}&version=${version}`);
  await tab.clickText("9");
  for (const selector of [SELECTED_MESSAGE, "#writer"])
    await tab.expectText(selector, /\.\/generate/);
});

testViewer(
  "paging shows the messages of parallel subagents once and in order",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const prompt = await call.appendMessage("user", "prompt");
    const [expected, subagents] = [["prompt", ..."ABC"], /** @type {string[]} */ ([])];
    for (const name of "ABC") subagents.push(await call.appendMessage("tool", name, prompt));
    for (let step = 0; step < 31; step++)
      for (const [index, parent] of subagents.entries()) {
        expected.push(`subagent ${index}, step ${step}`);
        await call.appendMessage("assistant", expected[expected.length - 1], parent);
      }
    await openStore(workspace, tab, `&message=${prompt}`);
    for (let count = 13; count < expected.length; count += 24) {
      await tab.expectText(".message .text", expected.slice(0, count));
      await tab.clickElement("#conversation button", "later");
    }
    await tab.expectText(".message .text", expected);
    await tab.expectText(".message:last-of-type .cause", ["toolC"]);
  },
);

testViewer(
  "a distant prompt has a notice, and opens the messages after it",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const prompt = await call.appendMessage("user", "prompt");
    for (let index = 0; index < 60; index++)
      await call.appendMessage("tool", `call ${index}`, prompt);
    await openStore(workspace, tab);
    await tab.expectText(".ancestor", /prompt.*are not shown/);
    await tab.clickElement(".ancestor");
    await tab.expectText(".message .text", /^prompt\ncall 0\n/);
  },
);

testViewer(
  "a link shows a prompt whose edit is on a fork of an older version",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const { version } = await call("create_file", { path: "a.txt", text: "X" });
    const cause = await call.appendMessage("user", "prompt");
    await call("create_branch", { branch: "fork", version });
    await call("edit_file", { path: "a.txt", splices: [[0, 0, "Y"]], cause });
    await openStore(workspace, tab, `&message=${cause}`);
    await tab.expectText(CODE, ["YX"]);
    await tab.expectText(SELECTED_MESSAGE, ["prompt"]);
  },
);

testViewer("the root's files are complete above the first directory", async (workspace, tab) => {
  const paths = ["a.txt", ...Array.from({ length: 250 }, (_, index) => `large/${index}`), "z.txt"];
  await workspace.startThread(Object.fromEntries(paths.map((path) => [path, "text"])));
  await tab.openUrl(await workspace.startViewer());
  await tab.expectText("#files h3", ["large/"]);
  await tab.expectText("#files a:not(.nested)", ["a.txt", "z.txt"]);
});

testViewer("titles have a warning until the index is complete", async (workspace, tab) => {
  await workspace.startThread({ "a.py": "text\n" });
  const url = new URL(await workspace.startViewer());
  await tab.openUrl(url.href);
  await tab.expectText(CODE, ["text"]);
  // The index of a cluster lacks a shard until the test sets the ID of the body.
  await tab.page.evaluate((thread) => {
    const sendRequest = fetch;
    window.fetch = async (url, options) => {
      if (url !== "api/search") return sendRequest(url, options);
      const isComplete = document.body.id === "complete";
      return Response.json(
        isComplete ? { titles: [[thread, "title"]] } : { titles: [], warning: "no shard 1" },
      );
    };
  }, parseLink(url.href).thread);
  await tab.clickElement("#home");
  await tab.expectText("#title-warning", /no shard 1/);
  await tab.page.evaluate(() => document.body.setAttribute("id", "complete"));
  await tab.expectText("#threads .muted", ["title"]);
  await tab.expectText("#title-warning", []);
});

testViewer("each line of a CRLF file has one row", async (workspace, tab) => {
  await workspace.startReplica()("create_file", { path: "a.txt", text: "first\r\n\r\nthird" });
  await openStore(workspace, tab);
  await tab.expectText(CODE, /third/);
  const heights = await tab.page.$$eval("#code >>> .cm-line", (lines) =>
    lines.map((line) => line.clientHeight),
  );
  assert.deepEqual(heights, [20, 20, 20]);
  const { x, y } = await tab.locateText(CODE, "first");
  await tab.page.mouse.click(Math.round(x + 20), Math.round(y + 28));
  await waitUntil(async () => assert.match(parseLink(await tab.getUrl()).character, /\.7$/));
});

testViewer(
  "selected text stays in position when lines are inserted above it",
  async (workspace, tab) => {
    let text = Array.from({ length: 1000 }, (_, index) => `value_${index + 1} = compute()\n`).join(
      "",
    );
    await workspace.startThread({ "a.py": text });
    await tab.openUrl(`${await workspace.startViewer()}&path=a.py`);
    await tab.expectText(CODE, /value_1 /);
    const height = await tab.page.$eval(CODE_SCROLLER, (element) => element.scrollHeight);
    await tab.scrollElement(CODE_SCROLLER, height * 0.455);
    await tab.clickText("value_465");
    await tab.expectText(SELECTED_CHARACTER, /./);
    const expected = (await tab.locateText(CODE, "value_465")).y;
    for (const lineCount of [1, 12, 40, 200]) {
      text =
        `# ${lineCount} new lines\n`.repeat(lineCount) +
        text.replace(/(?<=value_466 = ).*/, `${lineCount};`);
      workspace.writeFiles({ "a.py": text });
      await workspace.runCdg("status");
      await tab.expectText(CODE, new RegExp(`value_466 = ${lineCount};`));
      await waitUntil(async () => {
        const { y } = await tab.locateText(CODE, "value_465");
        assert.ok(
          Math.abs(y - expected) <= 1,
          `${lineCount} lines moved it from ${expected} to ${y}`,
        );
      });
    }
  },
);

testViewer(
  "the conversation follows new messages after a banner has shrunk it",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    for (let index = 0; index < 30; index++) await call.appendMessage("tool", `call ${index}`);
    await openStore(workspace, tab);
    await tab.expectText(".message", /call 29/);
    await tab.page.evaluate(() => {
      document.body.appendChild(document.createElement("div")).style.minHeight = "40px";
    });
    await call.appendMessage("tool", `${"output\n".repeat(20)}last line`);
    await waitUntil(async () => assert.ok((await tab.locateText(".message", "last line")).y < 700));
  },
);
