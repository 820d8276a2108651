import assert from "node:assert/strict";
import { CODE } from "../browser.js";
import { waitUntil } from "../processes.js";
import { expectFailure } from "./support.js";

expectFailure(
  "the page shows an edit on a new git branch, or a notice",
  { expected: "noticed", failure: "outdated and live" },
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "RATE = 7\n" });
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText(CODE, ["RATE = 7"]);
    await workspace.runProgram("git", ["checkout", "-b", "topic"]);
    await workspace.recordTurn("Raise the rate", "sed a.py", { "a.py": "RATE = 9\n" });
    await tab.expectText("#branch", /topic/);
    // A slow response gives a temporary notice of its own.
    const notices = await waitUntil(async () => {
      const text = (await tab.listTexts("#live, [role=alert], [role=status]")).join();
      assert.doesNotMatch(text, /has not answered/);
      return text;
    });
    const isOutdated = (await tab.listTexts(CODE)).includes("RATE = 7");
    return isOutdated && notices === "● Live" ? "outdated and live" : "noticed";
  },
);
