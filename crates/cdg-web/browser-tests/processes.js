// Runs `cdg` in a temporary home directory. `CDG_BINARY` names the program.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  realpathSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const THREAD = "shop/checkout";
const BINARY = process.env.CDG_BINARY ?? "cdg";
const TIMEOUT_MS = Number(process.env.CDG_TEST_TIMEOUT_MS ?? 60_000);
const MAX_CLUSTER_START_COUNT = 5;

/**
 * Repeats `check` until it does not throw, and returns its result.
 * @template Result
 * @param {() => Result | Promise<Result>} check
 */
export async function waitUntil(check) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(25)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

export class Workspace {
  home = realpathSync(mkdtempSync(join(tmpdir(), "cdg-web-")));
  /** The current directory of commands. */
  directory = join(this.home, "shop");
  store = join(this.home, "store");
  /** @type {NodeJS.ProcessEnv} */
  environment = { PATH: process.env.PATH, HOME: this.home, CDG_AUTHOR: "joelle" };
  /** @type {(() => unknown)[]} */
  cleanups = [() => rmSync(this.home, { recursive: true, maxRetries: 10 })];
  #callCount = 0;

  constructor() {
    mkdirSync(this.directory);
  }

  async cleanUp() {
    for (const cleanup of this.cleanups.toReversed()) await cleanup();
  }

  /** @type {(program: string, commandArguments: string[], input?: string) => Promise<string>} */
  async runProgram(program, commandArguments, input) {
    const result = promisify(execFile)(program, commandArguments, {
      cwd: this.directory,
      env: this.environment,
    });
    result.child.stdin?.end(input);
    return (await result).stdout;
  }

  /** @param {string[]} commandArguments */
  async runCdg(...commandArguments) {
    return JSON.parse(await this.runProgram(BINARY, [...commandArguments, "--json"]));
  }

  /** Runs `script`, in which `cdg` is the tested program. @param {string} script */
  runShell(script) {
    return this.runProgram("sh", ["-ec", `cdg() { command "$0" "$@"; }; ${script}`, BINARY]);
  }

  /** @param {string[]} commandArguments */
  #startProcess(...commandArguments) {
    const child = spawn(BINARY, commandArguments, { cwd: this.directory, env: this.environment });
    const exit = once(child, "exit");
    const lines = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
    let errorOutput = "";
    child.stderr.on("data", (data) => {
      errorOutput += data;
    });
    const stopProcess = async (/** @type {NodeJS.Signals} */ signal = "SIGTERM") => {
      child.kill(signal);
      child.stdin.end();
      await exit;
    };
    const readLine = async () => {
      const line = await lines.next();
      if (line.done) throw new Error(`cdg ${commandArguments[0]} exited: ${errorOutput}`);
      return line.value;
    };
    this.cleanups.push(stopProcess);
    return { child, readLine, stopProcess };
  }

  /**
   * Starts `cdg login --oidc` for a user with another home directory and no program that opens a browser.
   * @param {string[]} options
   */
  async startLogin(...options) {
    const env = { HOME: mkdtempSync(join(this.home, "user-")), PATH: this.directory };
    const server = `--server=${this.environment.CDG_SERVER}`;
    const result = promisify(execFile)(BINARY, ["login", "--oidc", server, ...options], { env });
    this.cleanups.push(() => result.child.kill());
    result.catch(() => {});
    let output = "";
    result.child.stderr?.on("data", (data) => {
      output += data;
    });
    const url = await waitUntil(() => output.match(/(http\S+)\n/)?.[1] ?? assert.fail(output));
    const runCdg = async (/** @type {string[]} */ ...commandArguments) => {
      await result;
      return (await promisify(execFile)(BINARY, commandArguments, { env })).stdout;
    };
    return { url, input: result.child.stdin, runCdg };
  }

  /** Starts `cdg rpc`, and returns a function that calls its methods. */
  startReplica({ author = "joelle", thread = THREAD, store = this.store } = {}) {
    const { child, readLine, stopProcess } = this.#startProcess(
      "rpc",
      `--store=${store}`,
      `--thread=${thread}`,
      `--author=${author}`,
    );
    const callMethod = async (/** @type {string} */ method, params = {}) => {
      child.stdin.write(`${JSON.stringify({ jsonrpc: "2.0", id: 1, method, params })}\n`);
      const { result, error } = JSON.parse(await readLine());
      if (error) throw new Error(`${method} failed: ${error.message}`);
      return result;
    };
    /** @type {(role: string, text: string, parent?: string) => Promise<string>} */
    const appendMessage = async (role, text, parent) =>
      (await callMethod("append_message", { role, text, parent })).message;
    return Object.assign(callMethod, { appendMessage, stopProcess });
  }

  /**
   * Starts `cdg web`, and returns its URL.
   * @param {string[]} options
   */
  startViewer(...options) {
    return this.#startProcess("web", "--port=0", ...options).readLine();
  }

  /**
   * Starts a cluster on loopback, and makes later commands use it.
   * @param {number} nodeCount
   * @returns {Promise<{token: string, nodes: {address: string, http_address: string, pid: number}[]}>}
   */
  async startCluster(nodeCount) {
    // Another process may have one of the ports.
    for (let attempt = 0; attempt < MAX_CLUSTER_START_COUNT; attempt++) {
      const path = join(this.home, `cluster-${attempt}`, "cluster.json");
      const port = 10_000 + Math.floor(Math.random() * 9_000);
      const { child } = this.#startProcess(
        "cluster",
        "up",
        `--nodes=${nodeCount}`,
        `--data-dir=${dirname(path)}`,
        `--base-port=${port}`,
      );
      await waitUntil(() => child.exitCode ?? readFileSync(path));
      if (!existsSync(path)) continue;
      const cluster = JSON.parse(readFileSync(path, "utf8"));
      Object.assign(this.environment, {
        CDG_SERVER: cluster.nodes[0].address,
        CDG_TOKEN: cluster.token,
      });
      return cluster;
    }
    throw new Error(`the cluster failed to start ${MAX_CLUSTER_START_COUNT} times`);
  }

  /** @param {Record<string, string | Buffer | null>} files `null` removes a file. */
  writeFiles(files) {
    for (const [name, content] of Object.entries(files)) {
      const path = resolve(this.directory, name);
      mkdirSync(dirname(path), { recursive: true });
      if (content === null) rmSync(path);
      else writeFileSync(path, content);
    }
  }

  /** @param {Record<string, string>} files They are committed, and the thread starts from that commit. */
  async startThread(files, thread = THREAD) {
    this.writeFiles(files);
    const identity = "-c user.name=Joelle -c user.email=joelle@example.com";
    await this.runProgram("sh", [
      "-c",
      `git init -q && git add -A && git ${identity} commit -qm start`,
    ]);
    await this.runCdg("init", "--thread", thread);
  }

  /** @param {object} payload */
  sendHook(payload) {
    return this.runProgram(
      BINARY,
      ["hook", "claude"],
      JSON.stringify({ session_id: this.directory, cwd: this.directory, ...payload }),
    );
  }

  /**
   * Records a turn of an agent, with one shell call that writes `files`.
   * @type {(prompt: string, command: string, files: Parameters<Workspace["writeFiles"]>[0]) => Promise<void>}
   */
  async recordTurn(prompt, command, files) {
    const prompt_id = `turn-${this.#callCount++}`;
    const call = {
      prompt_id,
      tool_name: "Bash",
      tool_input: { command },
      tool_use_id: `call-${prompt_id}`,
    };
    await this.sendHook({ hook_event_name: "UserPromptSubmit", prompt, prompt_id });
    await this.sendHook({ hook_event_name: "PreToolUse", ...call });
    this.writeFiles(files);
    await this.sendHook({ hook_event_name: "PostToolUse", ...call });
    await this.sendHook({ hook_event_name: "Stop", prompt_id });
    await this.runCdg("status");
  }
}
