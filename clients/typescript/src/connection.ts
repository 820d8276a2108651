import { type ChildProcessByStdio, spawn } from "node:child_process";
import type { Readable, Writable } from "node:stream";

import { CdgError, type ErrorKind, ProcessExitedError } from "./errors.js";

const LINE_FEED = 10;

interface Response {
  id?: number;
  params?: unknown;
  result?: unknown;
  error?: { message: string; data: { kind: ErrorKind } };
}

interface PendingRequest {
  resolve(result: unknown): void;
  reject(error: Error): void;
}

/** JSON-RPC 2.0 over the standard streams of a child process. */
export class Connection {
  /** The exit status, or `null` if the process did not start or was killed. */
  readonly exitStatus: Promise<number | null>;
  readonly #process: ChildProcessByStdio<Writable, Readable, null>;
  readonly #pending = new Map<number, PendingRequest>();
  #partialLine: Buffer[] = [];
  /** The messages that wait behind a notification, in the order of the output. */
  readonly #messages: Response[] = [];
  #hasRecentResponse = false;
  #isPaused = false;
  /** Set while the end of the process waits behind `#messages`. */
  #finishExit: (() => void) | undefined;
  #nextId = 0;
  #closeReason: string | undefined;

  constructor(
    executable: string,
    processArguments: string[],
    environment: NodeJS.ProcessEnv,
    private readonly notify: (parameters: unknown) => void,
  ) {
    // In its own session, the process outlives a Ctrl-C, and ends with its input.
    this.#process = spawn(executable, processArguments, {
      detached: true,
      env: environment,
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.#process.on("error", (error) => {
      this.#closeReason = `cannot run ${executable}: ${error.message}`;
    });
    // After a broken pipe, the end of the process fails the pending requests.
    this.#process.stdin.on("error", () => {});
    this.#process.stdout.on("data", (chunk: Buffer) => this.#readChunk(chunk));
    this.exitStatus = new Promise((resolve) => {
      this.#process.on("close", (status, signal) => {
        this.#closeReason ??= `cdg rpc exited with ${signal ?? `status ${status}`}`;
        this.#finishExit = () => {
          for (const request of this.#pending.values()) {
            request.reject(new ProcessExitedError(`no response: ${this.#closeReason}`));
          }
          this.#pending.clear();
          resolve(status);
        };
        this.#dispatchMessages();
      });
    });
  }

  get processId(): number | undefined {
    return this.#process.pid;
  }

  callMethod(method: string, parameters: object): Promise<unknown> {
    return new Promise((resolve, reject) => {
      if (this.#closeReason !== undefined || this.#process.stdin.writableEnded) {
        throw new ProcessExitedError(
          `cannot call ${method}: ${this.#closeReason ?? "the replica is closed"}`,
        );
      }
      const id = this.#nextId++;
      const line = JSON.stringify(
        { jsonrpc: "2.0", id, method, params: parameters },
        rejectNonFinite,
      );
      this.#pending.set(id, { resolve, reject });
      this.#process.stdin.write(`${line}\n`);
    });
  }

  endInput(): void {
    this.#process.stdin.end();
  }

  #readChunk(chunk: Buffer): void {
    let start = 0;
    for (let end = chunk.indexOf(LINE_FEED); end >= 0; end = chunk.indexOf(LINE_FEED, start)) {
      const line = Buffer.concat([...this.#partialLine, chunk.subarray(start, end)]);
      this.#partialLine = [];
      start = end + 1;
      this.#messages.push(JSON.parse(line.toString()));
    }
    this.#partialLine.push(chunk.subarray(start));
    this.#dispatchMessages();
  }

  /** A notification waits until the code that awaits the earlier responses has run. */
  #dispatchMessages(): void {
    if (this.#isPaused) {
      return;
    }
    for (const [index, message] of this.#messages.entries()) {
      if (message.id === undefined && this.#hasRecentResponse) {
        this.#messages.splice(0, index);
        this.#isPaused = true;
        setImmediate(() => {
          this.#isPaused = false;
          this.#hasRecentResponse = false;
          this.#dispatchMessages();
        });
        return;
      }
      this.#hasRecentResponse ||= message.id !== undefined;
      this.#dispatchResponse(message);
    }
    this.#messages.length = 0;
    this.#finishExit?.();
  }

  #dispatchResponse({ id, params, result, error }: Response): void {
    if (id === undefined) {
      // An exception of the listener must not drop the rest of the chunk.
      queueMicrotask(() => this.notify(params));
      return;
    }
    const request = this.#pending.get(id);
    this.#pending.delete(id);
    if (error) {
      request?.reject(new CdgError(error.data.kind, error.message));
    } else {
      request?.resolve(result);
    }
  }
}

/** JSON would turn `NaN` into `null`, which counts as an absent parameter. */
function rejectNonFinite(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new CdgError("invalid_argument", `parameter \`${name}\` is ${value}`);
  }
  return value;
}
