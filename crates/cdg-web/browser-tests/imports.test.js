// Imported text continues through git history and the project index.

import assert from "node:assert/strict";
import { join } from "node:path";
import { SELECTED_CHARACTER, SELECTED_MESSAGE } from "./browser.js";
import { testViewer } from "./fixture.js";
import { waitUntil } from "./processes.js";

const COMMIT = "git -c user.name=Joelle -c user.email=joelle@example.com commit -qam change";

/**
 * Starts the thread `shop/NAME` in a new git clone of the directory `source`.
 * @type {(workspace: import("./processes.js").Workspace, source: string, name: string) => Promise<void>}
 */
async function startInClone(workspace, source, name) {
  await workspace.runProgram("git", ["-C", workspace.home, "clone", "-q", source, name]);
  workspace.directory = join(workspace.home, name);
  await workspace.runCdg("init", "--thread", `shop/${name}`);
}

testViewer("imported text leads to the threads of other clones", async (workspace, tab) => {
  const { token, nodes } = await workspace.startCluster(1);
  const [rate, limit, timeout] = ["RATE = 9\n", "LIMIT_IN_KILOGRAMS = 5\n", "TIMEOUT = 3\n"];
  await workspace.startThread({
    "a.py": "RATE = 7\n",
    "b.py": "LIMIT = 1\n",
    "c.py": "TIMEOUT = 2\n",
  });
  await startInClone(workspace, "shop", "decoy");
  await workspace.recordTurn("Try a timeout", "sed c.py", { "c.py": timeout });
  await workspace.runCdg("sync");
  await startInClone(workspace, "shop", "writer");
  await workspace.recordTurn("Raise all three", "sed *.py", {
    "a.py": rate,
    "b.py": limit,
    "c.py": timeout,
  });
  await workspace.runProgram("sh", ["-c", COMMIT]);
  await workspace.runCdg("sync");
  // No thread has this version of b.py, so only git history leads to its writer.
  const unrecordedEdit = `git clone -q . ../plain && cd ../plain && echo PLAIN >> b.py && ${COMMIT}`;
  await workspace.runProgram("sh", ["-c", unrecordedEdit]);
  await startInClone(workspace, "plain", "reader");
  await workspace.runCdg("sync");
  await waitUntil(async () => {
    const { candidates } = await workspace.runCdg("blame", "c.py:1");
    assert.equal(candidates.length, 2);
  });
  const { delta } = await workspace.runCdg("blame", "a.py:1");

  const localUrl = await workspace.startViewer();
  const nodeUrl = `http://${nodes[0].http_address}/#token=${token}&thread=shop/reader`;
  for (const url of [localUrl, nodeUrl]) {
    await tab.openUrl(`${url}&path=c.py`);
    await tab.clickText("3");
    await tab.expectText(
      "#writer",
      /^Possibly.*unknown cause.*Try a timeout.*Possibly.*Raise all three/s,
    );
    await tab.openUrl(`${url}&path=b.py`);
    await tab.clickText("5");
    await tab.expectText("#writer", url === localUrl ? /Raise all three/ : /^Written by git/);
    await tab.openUrl(`${url}&path=a.py`);
    await tab.clickText("R");
    await tab.expectText("#writer", /^Written by git/);
    await tab.clickText("1", "#code >>> .cm-lineNumbers");
    await tab.expectText(SELECTED_CHARACTER, ["9"]);
    await tab.expectText(
      "#writer",
      new RegExp(`^Written by claude.*shop/writer.*${delta}.*Raise all three`, "s"),
    );
  }
  await tab.clickElement("#writer a", "Raise all three");
  await tab.expectText(SELECTED_MESSAGE, ["Raise all three"]);

  try {
    process.kill(nodes[0].pid, "SIGSTOP");
    await tab.openUrl(`${localUrl}&path=a.py&offset=7`);
    await tab.expectText("#origin", /^Written by git.*cannot trace the text/s);
  } finally {
    process.kill(nodes[0].pid, "SIGCONT");
  }
});

testViewer("imported text shows no message of another project", async (workspace, tab) => {
  const { nodes } = await workspace.startCluster(1);
  const text = "def compute_salary(hour_count):\n    return hour_count * HOURLY_RATE\n";
  await workspace.startThread({ "a.py": "# a\n", "b.py": "# b\n" }, "payroll/export");
  await workspace.recordTurn("Private prompt", "sed a.py", { "a.py": `${text}# a\n` });
  await workspace.runProgram("sh", ["-c", COMMIT]);
  await workspace.runCdg("sync");
  await workspace.runCdg("init", "--thread", "shop/move");
  await workspace.recordTurn("Move it", "sed a.py b.py", {
    "a.py": "# a\n",
    "b.py": `${text}# b\n`,
  });
  await workspace.runProgram("sh", ["-c", COMMIT]);
  await workspace.runCdg("sync");
  await startInClone(workspace, "shop", "reader");
  await workspace.runCdg("sync");
  await waitUntil(async () => {
    const { messages } = await workspace.runCdg("blame", "b.py:1:1");
    assert.equal(messages.at(-1).text, "Private prompt");
  });
  const { token } = await workspace.runCdg("token", "create", "--user=alice", "--role=shop=read");
  await tab.openUrl(
    `http://${nodes[0].http_address}/#token=${token}&thread=shop/reader&path=b.py&offset=0`,
  );
  await tab.expectText("#writer", /in thread payroll.export/);
  assert.deepEqual(await tab.listTexts("#writer a"), []);
});
