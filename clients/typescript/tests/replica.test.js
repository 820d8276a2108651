import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Replica } from "../dist/index.js";

const directory = mkdtempSync(join(tmpdir(), "cdg-client-"));
after(() => rmSync(directory, { recursive: true }));

function openReplica(context, options = {}) {
  const store = mkdtempSync(join(directory, "store-"));
  const replica = new Replica({ store, thread: "shop/task", ...options });
  context.after(() => replica.close().catch(() => {}));
  return replica;
}

test("offsets are string indexes", async (context) => {
  const replica = openReplica(context);
  const { message: cause } = await replica.appendMessage({ role: "user", text: "Shout" });
  const [path, text] = ["a.txt", "😀 one\u2028two\r\n"];
  await replica.createFile({ path, text });
  await replica.subscribe();
  const change = once(replica, "change");
  const splices = [[text.indexOf("one"), 3, "ONE"]];
  await replica.editFile({ path, splices, cause });
  assert.equal((await replica.readFile({ path })).text, text.replace("one", "ONE"));
  assert.deepEqual((await change)[0].files[0].splices, splices);
  assert.deepEqual((await replica.listChanges({ message: cause })).spans, [
    { path, offset: 3, length: 3 },
  ]);
  assert.equal((await replica.statFile({ path, unit: "scalar" })).length, [...text].length);
});

test("invalid calls are refused and change nothing", async (context) => {
  const [replica, path] = [openReplica(context), "a.txt"];
  await replica.createFile({ path, text: "😀" });
  for (const [kind, parameters] of [
    ["out_of_range", { splices: [[1, 0, "x"]] }],
    ["invalid_argument", { splices: [["😀".indexOf("x"), 0, "x"]] }],
    ["invalid_argument", { splices: [[0, 0, "\ud83d"]] }],
    ["invalid_argument", { splices: [[Number.NaN, 0, "x"]] }],
    ["invalid_argument", { splices: [], verison: [] }],
    ["not_found", { splices: [[0, 0, "x"]], cause: "missing" }],
  ]) {
    await assert.rejects(replica.editFile({ path, ...parameters }), { name: "CdgError", kind });
  }
  assert.equal((await replica.readFile({ path })).text, "😀");
});

test("pipelined calls keep their order, also with large texts", async (context) => {
  const replica = openReplica(context);
  const texts = Array.from({ length: 200 }, (_, index) =>
    `é${index}`.repeat(index === 7 ? 3e6 : 9),
  );
  await Promise.all(texts.map((text) => replica.appendMessage({ role: "tool", text })));
  assert.deepEqual(
    (await replica.listMessages()).messages.map(({ text }) => text),
    texts,
  );
});

test("every method of cdg rpc has a function", async (context) => {
  const replica = openReplica(context);
  const error = await replica.callMethod("unknown").catch((error) => error);
  const names = JSON.parse(error.message.match(/\[.*\]/)[0]);
  const functions = names.map((name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase()));
  assert.ok(functions.includes("sync"));
  assert.deepEqual(
    functions.filter((name) => typeof replica[name] !== "function"),
    [],
  );
});

test("a process that is missing, killed or closed fails its calls", async (context) => {
  const missing = openReplica(context, { executable: join(directory, "missing") });
  await assert.rejects(missing.getStatus(), { name: "ProcessExitedError", message: /cannot run/ });
  const killed = openReplica(context);
  process.kill(killed.processId, "SIGSTOP");
  const pending = killed.getStatus();
  process.kill(killed.processId, "SIGKILL");
  await assert.rejects(pending, { name: "ProcessExitedError", message: /SIGKILL/ });
  const closed = openReplica(context);
  await closed.close();
  await assert.rejects(closed.getStatus(), { name: "ProcessExitedError" });
});

test("replicas sync through a cluster, and close reports unacknowledged deltas", async (context) => {
  const dataDirectory = join(directory, "cluster");
  const port = String(20_000 + 10 * (process.pid % 1000));
  const options = ["--nodes=1", "--shards=1", `--base-port=${port}`, `--data-dir=${dataDirectory}`];
  const cluster = spawn("cdg", ["cluster", "up", ...options], { stdio: "ignore" });
  context.after(() => cluster.kill());
  const descriptionPath = join(dataDirectory, "cluster.json");
  while (!existsSync(descriptionPath)) {
    assert.equal(cluster.exitCode, null);
    await setTimeout(20);
  }
  const { token, nodes } = JSON.parse(readFileSync(descriptionPath, "utf8"));
  const [writer, reader] = [0, 1].map(() =>
    openReplica(context, { server: nodes[0].address, token }),
  );
  await writer.connect();
  await writer.createFile({ path: "a.txt", text: "shared" });
  await writer.close();
  await reader.sync();
  assert.deepEqual((await reader.readFiles()).files, { "a.txt": "shared" });
  cluster.kill();
  await once(cluster, "exit");
  await reader.connect();
  await reader.removeFile({ path: "a.txt" });
  await assert.rejects(reader.close(), { kind: "unavailable" });
});
