// Reports OpenCode's prompts, tool calls and replies to cdg, which overwrites and removes this file.

import { execFile } from "node:child_process";

const HOOK_COMMAND = "COMMAND";
const TIMEOUT_MS = 30_000;

export const CdgPlugin = async ({ client, directory }) => {
  /** By session ID: its `parent` session, current `model`, last `reply` and open `calls`. */
  const sessions = new Map();
  const getSession = (id) => sessions.get(id) ?? sessions.set(id, { calls: new Set() }).get(id);
  const findRoot = (id) => (getSession(id).parent ? findRoot(getSession(id).parent) : id);

  // OpenCode does not wait for event handlers, so the queue keeps the events in order.
  let queue = Promise.resolve({});
  const sendEvent = (id, event, fields) => {
    const { parent, model } = getSession(id);
    const subagent = parent ? id : undefined;
    const header = { version: 1, agent: "opencode", session: findRoot(id), cwd: directory };
    const input = JSON.stringify({ ...header, event, subagent, model, ...fields });
    const runHook = (resolve) => {
      const options = { cwd: directory, timeout: TIMEOUT_MS };
      const child = execFile("/bin/sh", ["-c", HOOK_COMMAND], options, (_, text) => resolve(text));
      child.stdin.on("error", () => {}).end(input);
    };
    // A failed hook must not stop the agent. `cdg status` reports it.
    queue = queue
      .then(() => new Promise(runHook))
      .then((text) => JSON.parse(text || "{}"))
      .catch(() => ({}));
    return queue;
  };

  const finishTurn = async (id) => {
    const session = getSession(id);
    const text = session.reply;
    session.reply = undefined;
    const { notice } = await sendEvent(id, "turn_end", { text });
    if (notice) await client.tui.showToast({ body: { message: notice, variant: "warning" } });
  };

  const handlePart = (part) => {
    const session = getSession(part.sessionID);
    if (part.type === "text" && part.time?.end && !session.isSummary) session.reply = part.text;
    if (part.type === "tool" && part.state.status === "error" && session.calls.delete(part.callID)) {
      const call = { id: part.callID, tool: part.tool, input: part.state.input };
      sendEvent(part.sessionID, "tool_failure", { call });
    }
  };

  return {
    "chat.message": async ({ sessionID }, { message, parts }) => {
      // A synthetic part can hold the content of an attached file.
      const typed = parts.filter((part) => part.type === "text" && !part.synthetic);
      if (typed.length === 0) return;
      const text = typed.map((part) => part.text).join("\n");
      const { context } = await sendEvent(sessionID, "prompt", { text });
      if (context) message.system = [message.system, context].filter(Boolean).join("\n\n");
    },
    "tool.execute.before": async ({ sessionID, callID, tool }, { args }) => {
      getSession(sessionID).calls.add(callID);
      await sendEvent(sessionID, "tool_start", { call: { id: callID, tool, input: args } });
    },
    "tool.execute.after": async ({ sessionID, callID, tool, args }, result) => {
      getSession(sessionID).calls.delete(callID);
      const call = { id: callID, tool, input: args };
      const { context } = await sendEvent(sessionID, "tool_end", { call });
      if (context && typeof result?.output === "string") result.output += `\n\n${context}`;
    },
    event: async ({ event: { type, properties } }) => {
      const { info, part, sessionID } = properties;
      if (type === "session.created" || type === "session.updated")
        getSession(info.id).parent = info.parentID;
      // The summary of a compaction can quote tool output.
      if (type === "message.updated" && info.role === "assistant")
        Object.assign(getSession(info.sessionID), { model: info.modelID, isSummary: info.summary });
      if (type === "message.part.updated") handlePart(part);
      if (type === "session.idle") await finishTurn(sessionID).catch(() => {});
    },
    dispose: async () => {
      for (const [id, { parent }] of sessions) if (!parent) await sendEvent(id, "session_end");
    },
  };
};
