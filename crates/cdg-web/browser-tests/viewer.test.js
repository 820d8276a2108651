import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { clickText, launchBrowser, startReplica, startViewer } from "./harness.js";

/** @import { Page } from "playwright-core" */

const THREAD = "shop/checkout";
const MARKUP = '<img src=x onerror="alert(1)"><b>&amp;</b>';
const SELECTED_MESSAGE = '.message[aria-current="true"]';

const browser = await launchBrowser();
after(() => browser.close());

/**
 * Creates a thread whose file `main.rs` has two origins, and opens the viewer on it.
 * @param {import("node:test").TestContext} context
 */
async function openFixture(context) {
  const store = await mkdtemp(join(tmpdir(), "cdg-web-"));
  const { call, stop } = startReplica(store, THREAD, "joelle");
  const { message: prompt } = await call("append_message", { role: "user", text: "first prompt" });
  const { message: edit } = await call("append_message", {
    role: "tool",
    text: "second edit",
    parent: prompt,
  });
  const { version } = await call("create_file", {
    path: "main.rs",
    text: 'let a = "😀😀";\nlet n = 1;\n',
    cause: prompt,
  });
  await call("edit_file", { path: "main.rs", splices: [[10, 0, "Z"]], cause: edit });
  const viewer = await startViewer(store);
  const page = await browser.newPage({ permissions: ["clipboard-read", "clipboard-write"] });
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  context.after(async () => {
    await page.close();
    await Promise.all([viewer.stop(), stop()]);
    await rm(store, { recursive: true });
    assert.deepEqual(errors, []);
  });
  await page.goto(viewer.url);
  await waitForText(page, "#code", "😀Z😀");
  return { page, call, version, edit, prompt, url: viewer.url };
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string} text
 */
function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

test("a character leads to its message and that message's parents", async (context) => {
  const { page } = await openFixture(context);
  await clickText(page, "Z");
  await waitForText(page, SELECTED_MESSAGE, "second edit");
  assert.deepEqual(await page.locator("#origin .single-line").allTextContents(), [
    "second edit",
    "first prompt",
  ]);
  await waitForText(page, "#origin", "Written by joelle");
  await page.keyboard.press("ArrowRight");
  await waitForText(page, ".mark-selection", "😀");
  await waitForText(page, SELECTED_MESSAGE, "first prompt");
  await page.goBack();
  await waitForText(page, SELECTED_MESSAGE, "second edit");
});

test("a message leads to its edits in another file", async (context) => {
  const { page, call } = await openFixture(context);
  const { message } = await call("append_message", { role: "tool", text: "write the notes" });
  await call("create_file", { path: "notes.md", text: "padding\n".repeat(500) });
  await call("edit_file", { path: "notes.md", splices: [[4000, 0, "new notes"]], cause: message });
  await waitForText(page, "#step", "Step 10 of 10");
  await page.locator(".message", { hasText: "write the notes" }).click();
  await waitForText(page, ".mark-change", "new notes");
  await waitForText(page, SELECTED_MESSAGE, "notes.md +9");
});

test("markup stays text in paths, code, messages, comments and branch names", async (context) => {
  const { page, call } = await openFixture(context);
  await call("create_branch", { branch: MARKUP });
  const { message } = await call("append_message", { role: "assistant", text: MARKUP });
  await call("create_file", { path: "<i>.js", text: MARKUP, cause: message });
  await call("add_comment", { path: "<i>.js", offset: 0, length: 4, text: MARKUP });
  await page.selectOption("#branch", MARKUP);
  await page.locator("#files a", { hasText: "<i>.js" }).click();
  await clickText(page, MARKUP);
  await waitForText(page, SELECTED_MESSAGE, MARKUP);
  await waitForText(page, "#origin", MARKUP);
  for (const tab of ["comments", "branches"]) {
    await page.locator(".tab", { hasText: tab }).click();
    await waitForText(page, `#${tab}`, MARKUP);
  }
  assert.equal(await page.locator("#thread :is(img, b, i)").count(), 0);
});

test("the live view follows edits, and a permanent link does not", async (context) => {
  const { page, call } = await openFixture(context);
  await clickText(page, "Z");
  await waitForText(page, SELECTED_MESSAGE, "second edit");
  await page.click("#copy-link");
  const link = await page.evaluate(() => navigator.clipboard.readText());
  assert.doesNotMatch(link, /token/);
  await page.click("#live");
  await call("edit_file", { path: "main.rs", splices: [[0, 0, "// later\n"]] });
  await waitForText(page, ".syntax-comment", "// later");
  await page.goto("about:blank");
  await page.goto(link);
  await waitForText(page, ".mark-selection", "Z");
  assert.doesNotMatch(await page.innerText("#code"), /later/);
});

test("the slider opens past versions", async (context) => {
  const { page } = await openFixture(context);
  await waitForText(page, "#step", "Step 5 of 5");
  await page.fill("#slider", "3");
  await waitForText(page, "#code", '"😀😀"');
  await page.fill("#slider", "0");
  await waitForText(page, "#file-path", "absent at this version");
  await page.fill("#slider", "4");
  await waitForText(page, "#live", "● Live");
  await waitForText(page, "#code", "😀Z😀");
});

test("a conflict shows its region and the messages of both sides", async (context) => {
  const { page, call, version, edit, prompt } = await openFixture(context);
  for (const cause of [edit, prompt])
    await call("edit_file", { path: "main.rs", splices: [[22, 1, "7"]], version, cause });
  await waitForText(page, ".mark-conflict", "77");
  await page.locator(".tab", { hasText: "conflicts" }).click();
  await page.click("#conflicts button");
  await waitForText(page, "#conflicts", "first prompt");
  await waitForText(page, "#conflicts", "second edit");
});

test("large files and transcripts render only a part", async (context) => {
  const { page, call } = await openFixture(context);
  await call("create_file", {
    path: "large.txt",
    text: `${"x".repeat(5_000_000)}\n${"line\n".repeat(100_000)}last`,
  });
  for (let index = 0; index < 120; index++)
    await call("append_message", { role: "assistant", text: `reply ${index}` });
  await call("append_message", { role: "tool", text: `${"long ".repeat(1000)}end of output` });
  await page.getByText("Show the full message").click();
  await waitForText(page, "#conversation", "end of output");
  await page.locator("#files a", { hasText: "large.txt" }).click();
  await waitForText(page, "#code", "xxxx");
  await page.locator("#code").evaluate((code) => code.scrollTo(0, code.scrollHeight));
  await clickText(page, "last");
  await waitForText(page, SELECTED_MESSAGE, "no originating message");
  assert.ok((await page.locator(".row, .message").count()) < 200);
  await page.getByText("100 later").click();
  await waitForText(page, "#conversation", "reply 40");
});

test("the viewer needs a token, and reports a bad link", async (context) => {
  const { page, url } = await openFixture(context);
  await page.goto(`${new URL(url).origin}/#token=wrong`);
  await waitForText(page, "#error", "token is missing or invalid");
  const response = await page.request.post(new URL("/api/query", url).href, {
    data: { thread: THREAD, method: "get_status", branch: "main" },
  });
  assert.equal(response.status(), 401);
  await page.fill("#token", url.split("token=")[1]);
  await page.keyboard.press("Enter");
  await page.locator("#threads a", { hasText: THREAD }).click();
  await waitForText(page, "#code", "let n");
  await page.goto(`${url}&version=0000000000000000-00000000`);
  await waitForText(page, "#error", "is unknown");
});
