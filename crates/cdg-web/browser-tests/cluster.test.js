// The viewer with a cluster: tokens, the thread list, failures and pending transcripts.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { CODE, SELECTED_MESSAGE } from "./browser.js";
import { openStore, testViewer } from "./fixture.js";
import { THREAD, waitUntil } from "./processes.js";

testViewer(
  "a lost quorum, a paused node and a mistyped thread are errors",
  async (workspace, tab) => {
    const { token, nodes } = await workspace.startCluster(3);
    const call = workspace.startReplica();
    await call("create_file", { path: "a.txt", text: "X" });
    await call("sync");
    const url = `http://${nodes[0].http_address}/#token=${token}&thread=${THREAD}`;
    await tab.openUrl(url);
    await tab.clickText("X");
    await tab.expectText("#writer", /Written by joelle \(relayed by admin\)/);
    for (const { paused, error } of [
      { paused: nodes.slice(1), error: /cannot be synced/ },
      { paused: [nodes[0]], error: /has not answered/ },
    ]) {
      await tab.expectText("#live", ["● Live"]);
      try {
        for (const { pid } of paused) process.kill(pid, "SIGSTOP");
        await tab.expectText("#error", error);
        await tab.expectText("#live", ["Not live"]);
        await tab.expectText(CODE, ["X"]);
      } finally {
        for (const { pid } of paused) process.kill(pid, "SIGCONT");
      }
      await tab.expectText("#error", []);
    }
    await tab.openUrl(`${url}x`);
    await tab.expectText("#error", /"shop\/checkoutx" does not exist/);
    await tab.expectText("#live", []);
  },
);

testViewer("a user signs in and out, and finds any thread", async (workspace, tab) => {
  const { nodes } = await workspace.startCluster(1);
  const threads = Array.from({ length: 204 }, (_, index) => `shop/Task-${100 + index}`);
  const remaining = threads.values();
  const createThreads = async () => {
    for (const thread of remaining) {
      const call = workspace.startReplica({ thread, store: join(workspace.store, thread) });
      await call.appendMessage("user", "prompt");
      await call("sync");
      await call.stopProcess();
    }
  };
  await Promise.all(Array.from({ length: 4 }, createThreads));
  const { token } = await workspace.runCdg("token", "create", "--user=alice", "--role=shop=read");
  const url = `http://${nodes[0].http_address}/`;
  await tab.openUrl(url);
  await tab.expectText("#sign-in h2", ["Sign in"]);
  assert.deepEqual(await tab.listTexts("[role=alert]"), []);
  await tab.page.type("#token", token);
  await tab.page.keyboard.press("Enter");
  await tab.expectText("#user", ["alice"]);

  await tab.openUrl(`${url}#token=wrong`);
  await tab.expectText("#refusal", /The token was refused/);
  await tab.openUrl(`${url}#thread=payroll/export`);
  await tab.expectText("#error", /payroll/);
  await tab.expectText("#user", ["alice"]);

  await tab.clickElement("#home");
  await tab.clickElement("#threads button");
  await tab.expectText("#threads a > :first-child", threads);
  await tab.page.type("#thread-filter", "tASK-30");
  await tab.expectText("#threads a > :first-child", threads.slice(200));
  await tab.clickElement("#sign-out");
  await tab.expectText("#sign-in h2", ["Sign in"]);
  await tab.openUrl(`${url}#thread=${threads[0]}`);
  await tab.expectText("#sign-in h2", ["Sign in"]);
});

testViewer(
  "files show before transcripts, and a message is fetched when it is asked for",
  async (workspace, tab) => {
    const { nodes } = await workspace.startCluster(1);
    const writer = workspace.startReplica({ store: join(workspace.home, "writer") });
    const incompressible = createHash("shake256", { outputLength: 150_000 }).digest("base64");
    await writer("create_file", {
      path: "a.txt",
      text: "X",
      cause: await writer.appendMessage("user", `late prompt ${incompressible}`),
    });
    await writer("sync");

    // The proxy passes the files, and stalls in the transcript.
    let remainingBytes = 60_000;
    const proxy = createServer((client) => {
      const server = connect(Number(nodes[0].address.split(":")[1]), "127.0.0.1");
      client.pipe(server).on("data", (data) => {
        client.write(data.subarray(0, remainingBytes));
        remainingBytes = Math.max(0, remainingBytes - data.length);
      });
      for (const socket of [client, server]) socket.on("error", () => socket.destroy());
    }).listen(0, "127.0.0.1");
    workspace.cleanups.push(() => proxy.close());
    await once(proxy, "listening");
    workspace.environment.CDG_SERVER = `127.0.0.1:${/** @type {{port: number}} */ (proxy.address()).port}`;
    const reader = workspace.startReplica();
    await reader("sync", { until: "files" });
    await reader.stopProcess("SIGKILL");

    workspace.environment.CDG_SERVER = undefined;
    await openStore(workspace, tab);
    await tab.expectText("#transcript-progress", /\d+ kB left/);
    await tab.clickText("X");
    await tab.expectText("#writer", /Written by joelle.*has not been downloaded/);

    workspace.environment.CDG_SERVER = nodes[0].address;
    await openStore(workspace, tab, "&path=a.txt&offset=0");
    await tab.expectText(SELECTED_MESSAGE, /^late prompt/);
    await tab.expectText("#transcript-progress", []);
  },
);

testViewer(
  "threads have titles, and a search finds only the prompts that the user may read",
  async (workspace, tab) => {
    const { token, nodes } = await workspace.startCluster(1);
    for (const thread of [THREAD, "payroll/export"]) {
      const call = workspace.startReplica({ thread, store: join(workspace.store, thread) });
      await call.appendMessage("user", `Retry in ${thread}`);
      await call("sync");
    }
    const reader = await workspace.runCdg("token", "create", "--user=alice", "--role=shop=read");
    for (const [userToken, ...threads] of [
      [token, "payroll/export", THREAD],
      [reader.token, THREAD],
    ]) {
      const expected = threads.map((thread) => `Retry in ${thread}`);
      // The index follows the uploads with a delay.
      await waitUntil(async () => {
        await tab.openUrl(`http://${nodes[0].http_address}/#token=${userToken}`);
        await tab.expectText("#threads", /shop/);
        await tab.page.type("#thread-filter", "retry");
        await tab.expectText("#prompts", /Retry|No prompts/);
        assert.deepEqual((await tab.listTexts("#prompts .text")).sort(), expected);
      });
      await tab.clickElement("#prompts a", THREAD);
      await tab.expectText(SELECTED_MESSAGE, [`Retry in ${THREAD}`]);
      await tab.clickElement("#home");
      await tab.expectText("#threads .muted", expected);
    }
  },
);
