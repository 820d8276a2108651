// The server's queries, as defined in src/query.rs. Offsets count Unicode scalar values.

/**
 * @typedef {{message: string, role: string, text: string, author: string, time: number, is_truncated?: boolean}} Message
 * @typedef {{delta: string, author: string, relayed_by: ?string, time: number, branch: string, is_cause_inferred: boolean}} Origin
 * @typedef {{path: string, offset: number, length: number}} Span
 * @typedef {Span & {text: string, author: string}} FileComment
 * @typedef {{kind: string, path: string, messages: string[], offset?: number, length?: number}} Conflict
 * @typedef {{kind: "fork" | "merge", delta: string, branch: string, source_branch: ?string, author: string, time: number}} Marker
 */

/**
 * @typedef {object} Results
 * @property {{head: string[], branches: string[], delta_count: number, redaction_count: number}} get_status
 * @property {{paths: string[]}} list_files
 * @property {{kind: "text" | "binary" | "missing", text: string}} read_file
 * @property {{origin: Origin, messages: Message[]}} blame_character
 * @property {{start: number, total_count: number, messages: Message[]}} list_messages
 * @property {Message} get_message
 * @property {{spans: Span[]}} list_changes
 * @property {{comments: FileComment[]}} list_comments
 * @property {{conflicts: Conflict[], is_truncated: boolean}} list_conflicts
 * @property {{index: number, step_count: number, origin: ?Origin}} get_history_step
 * @property {{page_size: number, total_count: number, markers: Marker[]}} list_markers
 */

/**
 * The inputs that fix every result: a version's content changes only through a redaction.
 * @typedef {{thread: string, version: string[], redaction_count: number}} Scope
 */

const TOKEN_KEY = "cdg-token";

export class ApiError extends Error {
  /**
   * @param {string} kind
   * @param {string} message
   */
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
}

/** @param {string} token */
export function saveToken(token) {
  localStorage.setItem(TOKEN_KEY, token);
}

/**
 * @param {string} url
 * @param {object} body
 */
async function postJson(url, body) {
  const response = await fetch(url, {
    method: "POST",
    headers: {
      "Content-Type": "application/json",
      Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY) ?? ""}`,
    },
    body: JSON.stringify(body),
  }).catch(() => {
    throw new ApiError("unavailable", "cannot reach the server");
  });
  if (response.headers.get("Content-Type") !== "application/json") {
    throw new ApiError(
      "invalid_argument",
      (await response.text()) || `HTTP status ${response.status}`,
    );
  }
  const result = await response.json();
  if (!response.ok) throw new ApiError(result.kind, result.message);
  return result;
}

/**
 * @param {string} prefix
 * @returns {Promise<{threads: string[], is_truncated: boolean}>}
 */
export function listThreads(prefix) {
  return postJson("api/threads", { prefix });
}

/**
 * @template {keyof Results} Method
 * @param {Method} method
 * @param {object} parameters
 * @returns {Promise<Results[Method]>}
 */
export function runQuery(method, parameters) {
  return postJson("api/query", { ...parameters, method });
}

/** @type {Map<string, {key: string, result: unknown}>} */
const lastResults = new Map();

/**
 * Runs a query unless the last one in `slot` had equal parameters. An unchanged result is the same
 * object, so that callers can skip rendering it.
 * @template {keyof Results} Method
 * @param {Method} method
 * @param {object} parameters
 * @param {string} slot
 */
export async function runCachedQuery(method, parameters, slot = method) {
  const key = JSON.stringify(parameters);
  let entry = lastResults.get(slot);
  if (entry?.key !== key) {
    entry = { key, result: await runQuery(method, parameters) };
    lastResults.set(slot, entry);
  }
  return /** @type {Results[Method]} */ (entry.result);
}
