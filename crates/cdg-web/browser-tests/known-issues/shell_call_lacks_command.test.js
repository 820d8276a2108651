import assert from "node:assert/strict";
import { SELECTED_MESSAGE } from "../browser.js";
import { expectFailure } from "./support.js";

expectFailure(
  "a shell call shows its command at the version of its edit",
  { expected: "./generate", failure: "Bash" },
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "RATE = 7\n" });
    const call = { tool_name: "Bash", tool_input: { command: "./generate" }, tool_use_id: "call" };
    await workspace.sendHook({ hook_event_name: "UserPromptSubmit", prompt: "Raise the rate" });
    await workspace.sendHook({ hook_event_name: "PreToolUse", ...call });
    workspace.writeFiles({ "a.py": "RATE = 9\n" });
    // This records the edit while the call runs, as a watcher does.
    const { version } = await workspace.runCdg("blame", "a.py:1:8");
    await workspace.sendHook({ hook_event_name: "PostToolUse", ...call });
    const blame = await workspace.runCdg("blame", "-r", String(version), "a.py:1:8");
    assert.match(blame.messages[0].text, /generate/);
    await tab.openUrl(`${await workspace.startViewer()}&version=${version}`);
    await tab.clickText("9");
    await tab.expectText(SELECTED_MESSAGE, /Bash/);
    const [text] = await tab.listTexts(SELECTED_MESSAGE);
    return text.match(/\.\/generate/)?.[0] ?? text.trim();
  },
);
