// The contents of the file list, the code, the conversation, comments and conflicts.

import assert from "node:assert/strict";
import { CODE, CODE_SCROLLER, parseLink, SELECTED_CHARACTER, SELECTED_MESSAGE } from "./browser.js";
import { openStore, testViewer } from "./fixture.js";

const MARKUP = '<img src=x onerror="alert(1)"><b>&amp;</b>';

testViewer(
  "a comment follows its text, or shows the text that was deleted",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_file", { path: "a.txt", text: "kept\nobsolete\nunrelated\n" });
    await call("create_file", { path: "b.txt", text: "removed\n" });
    for (const [path, offset, length] of [
      ["a.txt", 0, 4],
      ["a.txt", 5, 8],
      ["b.txt", 0, 7],
    ])
      await call("add_comment", { path, offset, length, text: "Why?" });
    await openStore(workspace, tab, "&tab=comments");
    await tab.expectText("#code >>> .mark-comment", ["kept", "obsolete"]);
    await call("edit_file", {
      path: "a.txt",
      splices: [
        [5, 9, ""],
        [0, 0, "😀\n".repeat(300)],
      ],
    });
    await call("remove_file", { path: "b.txt" });
    await tab.expectText("#comments .badge", ["text deleted", "file removed or binary"]);
    await tab.expectText("#comments .quote", ["kept", "obsolete", "removed"]);
    await tab.expectText("#comments a", ["a.txt:301", "a.txt:302", "b.txt"]);
    await tab.clickElement("#comments a", "a.txt:302");
    await tab.expectText(CODE, /keptunrelated/);
    await tab.expectText("#code >>> .mark-comment", ["kept"]);
  },
);

testViewer(
  "copied code is exact, and a pinned message has no later chunks",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const text = "first\n\n\tsecond 😀\r\nthird";
    const start = `${"word ".repeat(450)}early`;
    const message = await call.appendMessage("assistant", start);
    const { version } = await call("create_file", { path: "a.txt", text, cause: message });
    await call("extend_message", { message, text: " late" });
    await openStore(workspace, tab, `&version=${version}`);
    await tab.clickText("f");
    await tab.expectText(SELECTED_MESSAGE, /word/);
    await tab.pressShortcut("a");
    assert.equal(await tab.copySelection(), text);
    await tab.clickElement(".message button");
    await tab.expectText(".message .text", [start]);
    await tab.clickElement("#live");
    await tab.expectText(".message .text", [`${start} late`]);
  },
);

testViewer(
  "a message shows its chain, and the changes of its descendants in all files",
  async (workspace, tab) => {
    const moved = "a file that keeps its content\n";
    await workspace.startThread({
      "a.txt": "unrelated\n",
      "edited.txt": "one\ntwo\n",
      "old.txt": moved,
      "removed.txt": "gone\n",
    });
    await workspace.recordTurn("Tidy up", "./tidy", {
      "edited.txt": "two\nthree\n",
      "logo.png": Buffer.from([0xff, 0, 1]),
      "old.txt": null,
      "new.txt": moved,
      "removed.txt": null,
    });
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText(CODE, ["unrelated"]);
    for (const [text, ...roles] of [
      ["Tidy up", "user"],
      ["./tidy", "tool", "user"],
    ]) {
      await tab.clickElement(".message", text);
      await tab.expectText("#message-details .chain .badge", roles);
      await tab.expectText("#code >>> .mark-change", ["three"]);
      await tab.expectText(".diff .inserted", ["three"]);
      assert.deepEqual((await tab.listTexts(".diff .deleted")).sort(), ["gone", "one"]);
      for (const expected of [
        /logo.pngcreated, binary content/,
        /new.txtrenamed from old.txt/,
        /removed.txtremoved/,
      ])
        await tab.expectText(".change .summary", expected);
    }
    await tab.clickElement("#message-details .chain a", "Tidy up");
    await tab.expectText(SELECTED_MESSAGE, ["Tidy up"]);
  },
);

testViewer(
  "a conflict shows its base and sides, and a deleting side has its own origin",
  async (workspace, tab) => {
    const [alice, bob] = [
      workspace.startReplica({ author: "alice" }),
      workspace.startReplica({ author: "bob" }),
    ];
    await alice("create_file", { path: "a.py", text: "# top\nRATE = 7\n# end\n" });
    await bob("create_branch", { branch: "cleanup" });
    const deletion = await bob.appendMessage(
      "tool",
      "delete call",
      await bob.appendMessage("user", "Drop it"),
    );
    await bob("edit_file", { path: "a.py", splices: [[6, 9, ""]], cause: deletion });
    await alice("edit_file", {
      path: "a.py",
      splices: [[13, 1, "9"]],
      cause: await alice.appendMessage("user", "Raise it"),
    });
    await alice("merge_branch", { branch: "cleanup" });
    await openStore(workspace, tab);
    await tab.expectText("#code >>> .mark-conflict", /9/);
    await tab.clickText("9");
    await tab.expectText("#writer", /Raise it/);
    await tab.clickElement(".tab", "conflicts");
    await tab.expectText("#conflicts .file-link", ["a.py:2"]);
    await tab.expectText(".base .quote", ["RATE = 7\n# end\n"]);
    assert.deepEqual((await tab.listTexts(".side")).sort(), [
      "aliceon main · line 2RATE = 9\n# end\nuserRaise it",
      "bobon cleanup · line 2# end\ntooldelete calluserDrop it",
    ]);
    await tab.clickElement(".side a", "delete call");
    await tab.expectText("#details .chain .single-line", ["delete call", "Drop it"]);
    await tab.expectText(".diff .deleted", ["RATE = 7"]);
    await tab.expectText(SELECTED_CHARACTER, []);
  },
);

testViewer("a conflict of the file tree says what each side did", async (workspace, tab) => {
  const call = workspace.startReplica();
  const { version } = await call("create_file", { path: "a.txt", text: "text" });
  for (const to of ["b.txt", "c.txt"]) await call("rename_file", { path: "a.txt", to, version });
  await openStore(workspace, tab, "&tab=conflicts");
  await tab.expectText("#conflicts .badge-conflict", ["rename"]);
  assert.deepEqual((await tab.listTexts(".side > .summary + p")).sort(), [
    "Renamed the file to b.txt",
    "Renamed the file to c.txt",
  ]);
});

testViewer("the page follows a rename, and shows whole directory names", async (workspace, tab) => {
  const call = workspace.startReplica();
  const directories = ["billing", "shipping"].map(
    (name) => `services/backend/internal/${name}/handlers/generated/`,
  );
  for (const directory of directories)
    await call("create_file", { path: `${directory}mod.rs`, text: "XY" });
  await openStore(workspace, tab);
  await tab.expectText("#files h3", directories);
  assert.ok(
    await tab.page.$$eval("#files, #files h3", (elements) =>
      elements.every((element) => element.scrollWidth <= element.clientWidth),
    ),
  );
  await tab.clickText("Y");
  await tab.expectText(SELECTED_CHARACTER, ["Y"]);
  const [link, path] = [await tab.getUrl(), `${directories[0]}mod.rs`];
  await call("rename_file", { path, to: "renamed.rs" });
  await call("create_file", { path, text: "another file" });
  await tab.expectText('#files [aria-current="true"]', ["renamed.rs"]);
  await tab.expectText(SELECTED_CHARACTER, ["Y"]);
  await tab.openUrl(link);
  await tab.expectText("#file-path", ["renamed.rs"]);
  await tab.expectText(SELECTED_CHARACTER, ["Y"]);
});

testViewer(
  "markup stays text in paths, code, messages, comments and branch names",
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_branch", { branch: MARKUP });
    await call("create_file", {
      path: "<i>.js",
      text: MARKUP,
      cause: await call.appendMessage("assistant", MARKUP),
    });
    await call("add_comment", { path: "<i>.js", offset: 0, length: 4, text: MARKUP });
    await openStore(workspace, tab);
    await tab.expectText("#branch", /main/);
    await tab.page.select("#branch", MARKUP);
    await tab.clickText("onerror");
    await tab.expectText(SELECTED_MESSAGE, [MARKUP]);
    await tab.clickElement("#origin a", MARKUP);
    await tab.expectText(".diff .inserted", [MARKUP]);
    for (const name of ["comments", "branches"]) {
      await tab.clickElement(".tab", name);
      await tab.locateText(`#${name}`, MARKUP);
    }
    assert.deepEqual(await tab.listTexts("#thread :is(img, b, i)"), []);
  },
);

testViewer("a redaction reaches the open file and an expanded message", async (workspace, tab) => {
  const call = workspace.startReplica();
  const cause = await call.appendMessage("user", `${"word ".repeat(450)}swordfish`);
  await call("create_file", { path: "a.txt", text: "key: swordfish", cause });
  await openStore(workspace, tab);
  await tab.clickElement(".message button");
  await tab.expectText(".message .text", /swordfish/);
  await tab.expectText(CODE, /swordfish/);
  await workspace.runCdg(
    "redact",
    "--text=swordfish",
    "--thread-only",
    `--store=${workspace.store}`,
  );
  await tab.expectText(CODE, ["key: *********"]);
  await tab.expectText(".message .text", /word \*{9}$/);
});

testViewer("large files and transcripts render only a part", async (workspace, tab) => {
  const call = workspace.startReplica();
  await call("create_file", {
    path: "large.txt",
    text: `${"x".repeat(5_000_000)}\n${"line\n".repeat(100_000)}last`,
  });
  for (let index = 0; index < 120; index++) await call.appendMessage("assistant", `reply ${index}`);
  await openStore(workspace, tab);
  await tab.expectText(CODE, /xxxx/);
  await tab.clickElement("#conversation button", "earlier");
  await tab.expectText(".message .text", /^reply 72\n.*reply 119$/s);
  await tab.scrollElement(CODE_SCROLLER, 10_000_000);
  await tab.clickText("last");
  await tab.expectText(SELECTED_MESSAGE, /no originating message/);
  assert.ok((await tab.listTexts("#code >>> .cm-line")).length < 200);
  await tab.clickElement("#conversation button", "later");
  await tab.expectText(".message .text", /reply 35$/);
  await tab.clickElement("#conversation button", "latest");
  await tab.expectText(".message .text", /^reply 96\n.*reply 119$/s);
});

testViewer("a local viewer needs its token for every request", async (workspace, tab) => {
  await workspace.startReplica()("create_file", { path: "a.rs", text: "/* one\ntwo */" });
  const url = await workspace.startViewer("--store", workspace.store);
  const query = { thread: parseLink(url).thread, method: "get_status", branch: "main" };
  for (const [endpoint, body] of Object.entries({
    user: {},
    threads: {},
    search: { titles: [] },
    checkout: {},
    query,
  })) {
    const headers = { "Content-Type": "application/json" };
    const response = await fetch(new URL(`/api/${endpoint}`, url), {
      method: "POST",
      headers,
      body: JSON.stringify(body),
    });
    assert.equal(response.status, 401, endpoint);
  }
  await tab.openUrl(`${url}0`);
  await tab.expectText("#refusal", /token is missing or invalid/);
  await tab.page.type("#token", parseLink(url).token);
  await tab.page.keyboard.press("Enter");
  await tab.expectText(`${CODE} span`, ["/* one", "two */"]);
});
