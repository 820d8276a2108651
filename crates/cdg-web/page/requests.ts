// Sends requests. A server runs one query of a thread at a time, so they wait here instead, where
// a click can overtake the others and an obsolete query can be dropped.

import type { Results } from "./api";

export const TOKEN_KEY = "cdg-token";
/** Longer than a node's timeout for one query. */
const REQUEST_TIMEOUT_MS = 150_000;
/** The most urgent come last, and unlisted methods are the least urgent. */
const URGENT_METHODS: (keyof Results)[] = [
  "list_files",
  "get_message",
  "list_messages",
  "get_chain",
  "get_cause",
  "trace_character",
  "read_file",
  "trace_range",
];

/** The waiting queries of each thread that has a running or scheduled one. */
const queues = new Map<string, { priority: number; run: () => Promise<void> }[]>();

export class ApiError extends Error {
  constructor(
    readonly kind: string,
    message: string,
  ) {
    super(message);
  }
}

export function hasErrorKind(error: unknown, kind: string): error is ApiError {
  return error instanceof ApiError && error.kind === kind;
}

type RequestOptions = { token?: string; signal?: AbortSignal };

export async function postJson<Result>(
  endpoint: "user" | "sign-on" | "threads" | "search" | "checkout" | "query",
  body: object,
  { token = localStorage.getItem(TOKEN_KEY) ?? "", signal }: RequestOptions = {},
): Promise<Result> {
  if (/[^ -~]/.test(token)) throw new ApiError("unauthorized", "the token is not printable ASCII");
  const throwUnreachable = () => {
    throw new ApiError("unavailable", "cannot reach the server");
  };
  const response = await fetch(`api/${endpoint}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
    signal: AbortSignal.any([AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...(signal ? [signal] : [])]),
  }).catch(throwUnreachable);
  if (response.headers.get("Content-Type") !== "application/json") {
    const kind = response.status >= 500 ? "unavailable" : "invalid_argument";
    throw new ApiError(kind, `the server answered with HTTP status ${response.status}`);
  }
  const result = await response.json().catch(throwUnreachable);
  if (response.ok) return result;
  if (result.kind === "unauthorized" && endpoint !== "user")
    dispatchEvent(new Event("unauthorized"));
  throw new ApiError(result.kind, result.message);
}

function runNextQuery(thread: string) {
  const next = queues.get(thread)?.shift();
  // The timeout lets the queries that follow from this result join the queue first.
  if (next) next.run().finally(() => setTimeout(runNextQuery, 0, thread));
  else queues.delete(thread);
}

export function runQuery<Method extends keyof Results>(
  method: Method,
  parameters: { thread: string; [name: string]: unknown },
  signal?: AbortSignal,
): Promise<Results[Method]> {
  const send = async (options?: RequestOptions) => {
    signal?.throwIfAborted();
    return postJson<Results[Method]>("query", { ...parameters, method }, options);
  };
  // These are not queued, so aborting them is what limits a thread's share of the connections.
  if (method === "get_status" || method === "find_branch") return send({ signal });
  const { thread } = parameters;
  if (!queues.has(thread)) queueMicrotask(() => runNextQuery(thread));
  const queue = queues.get(thread) ?? [];
  queues.set(thread, queue);
  return new Promise((resolve, reject) => {
    queue.push({
      priority: URGENT_METHODS.indexOf(method),
      run: () => send().then(resolve, reject),
    });
    queue.sort((first, second) => second.priority - first.priority);
  });
}
