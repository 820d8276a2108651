import { EventEmitter } from "node:events";
import { resolve } from "node:path";

import { Connection } from "./connection.js";
import { CdgError } from "./errors.js";
import type { Arguments, Methods, Result } from "./methods.js";
import type { Unit, VersionChange } from "./results.js";

export interface ReplicaOptions {
  /** The directory of the local store, which other replicas may share. */
  store: string;
  /** `PROJECT/NAME`. */
  thread: string;
  /** Defaults to `CDG_AUTHOR`. */
  author?: string;
  /** Defaults to `CDG_SERVER`. */
  server?: string;
  /** Defaults to `CDG_TOKEN`. */
  token?: string;
  /** Defaults to `cdg`, on `PATH`. */
  executable?: string;
  /** The unit of offsets and lengths in calls that name none. Defaults to `utf16`. */
  unit?: Unit;
}

/**
 * A `cdg rpc` process, which starts on branch `main`. A write resolves after its fsync. After
 * `subscribe`, each change of the head emits `change`.
 */
export class Replica extends EventEmitter<{ change: [VersionChange] }> {
  readonly #connection: Connection;
  readonly #unit: Unit;
  #isLive = false;

  constructor({ store, thread, author, server, token, executable, unit }: ReplicaOptions) {
    super();
    const settings = Object.entries({ CDG_AUTHOR: author, CDG_SERVER: server, CDG_TOKEN: token });
    this.#unit = unit ?? "utf16";
    this.#connection = new Connection(
      executable ?? "cdg",
      ["rpc", `--store=${resolve(store)}`, `--thread=${thread}`],
      {
        ...process.env,
        ...Object.fromEntries(settings.filter(([, value]) => value !== undefined)),
      },
      (change) => this.emit("change", change as VersionChange),
    );
  }

  get processId(): number | undefined {
    return this.#connection.processId;
  }

  /** Calls a method by its name in `cdg rpc`. Requests run in the order of the calls. */
  async callMethod<Name extends keyof Methods>(
    method: Name,
    ...[parameters]: Arguments<Name>
  ): Promise<Result<Name>> {
    const unit = (parameters as { unit?: Unit } | undefined)?.unit ?? this.#unit;
    const result = await this.#connection.callMethod(method, { ...parameters, unit });
    if (method === "connect" || method === "disconnect") {
      this.#isLive = method === "connect";
    }
    return result as Result<Name>;
  }

  readonly appendMessage = this.#bindMethod("append_message");
  readonly extendMessage = this.#bindMethod("extend_message");
  readonly getMessage = this.#bindMethod("get_message");
  readonly listMessages = this.#bindMethod("list_messages");
  readonly createFile = this.#bindMethod("create_file");
  readonly renameFile = this.#bindMethod("rename_file");
  readonly removeFile = this.#bindMethod("remove_file");
  readonly editFile = this.#bindMethod("edit_file");
  readonly statFile = this.#bindMethod("stat_file");
  readonly readFile = this.#bindMethod("read_file");
  readonly readFiles = this.#bindMethod("read_files");
  readonly listFiles = this.#bindMethod("list_files");
  readonly blameFile = this.#bindMethod("blame_file");
  readonly listChanges = this.#bindMethod("list_changes");
  readonly addComment = this.#bindMethod("add_comment");
  readonly listComments = this.#bindMethod("list_comments");
  readonly getStateHash = this.#bindMethod("get_state_hash");
  readonly createBranch = this.#bindMethod("create_branch");
  readonly switchBranch = this.#bindMethod("switch_branch");
  readonly mergeBranch = this.#bindMethod("merge_branch");
  readonly listBranches = this.#bindMethod("list_branches");
  readonly listConflicts = this.#bindMethod("list_conflicts");
  readonly resolveConflicts = this.#bindMethod("resolve_conflicts");
  readonly rotateActor = this.#bindMethod("rotate_actor");
  readonly sync = this.#bindMethod("sync");
  readonly connect = this.#bindMethod("connect");
  readonly disconnect = this.#bindMethod("disconnect");
  readonly subscribe = this.#bindMethod("subscribe");
  readonly unsubscribe = this.#bindMethod("unsubscribe");
  readonly getStatus = this.#bindMethod("get_status");

  /**
   * Ends the process after its pending requests. After `connect`, it waits for the upload, and rejects
   * as `unavailable` if deltas may be unacknowledged.
   */
  async close(): Promise<void> {
    this.#connection.endInput();
    const status = await this.#connection.exitStatus;
    if (status !== 0 && this.#isLive) {
      throw new CdgError(
        "unavailable",
        `cdg rpc exited with status ${status}, so deltas may be unacknowledged`,
      );
    }
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #bindMethod<Name extends keyof Methods>(method: Name) {
    return (...parameters: Arguments<Name>): Promise<Result<Name>> =>
      this.callMethod(method, ...parameters);
  }
}
