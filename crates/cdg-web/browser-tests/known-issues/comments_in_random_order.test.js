import assert from "node:assert/strict";
import { expectFailure } from "./support.js";

expectFailure(
  "comments on one line are in the order of writing",
  { expected: "ordered", failure: "shuffled" },
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "RATE = 7\n" });
    // 12 random IDs are in order once in 479 million runs.
    const texts = [..."ABCDEFGHIJKL"];
    for (const text of texts) await workspace.runCdg("comment", "a.py:1", "-m", text);
    await tab.openUrl(`${await workspace.startViewer()}&tab=comments`);
    await tab.expectText("#comments .text", /A/);
    const shownTexts = await tab.listTexts("#comments .text");
    assert.deepEqual(shownTexts.toSorted(), texts);
    return shownTexts.join() === texts.join() ? "ordered" : "shuffled";
  },
);
