import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { CODE, CODE_SCROLLER, SELECTED_CHARACTER } from "../browser.js";
import { waitUntil } from "../processes.js";
import { expectFailure } from "./support.js";

expectFailure(
  "selected text stays in position when lines are inserted above it",
  { expected: "unmoved", failure: "shifted" },
  async (workspace, tab) => {
    let text = Array.from({ length: 1000 }, (_, index) => `value_${index + 1} = compute()\n`).join(
      "",
    );
    await workspace.startThread({ "a.py": text });
    await tab.openUrl(`${await workspace.startViewer()}&path=a.py`);
    await tab.expectText(CODE, /value_1 /);
    const height = await tab.page.$eval(CODE_SCROLLER, (element) => element.scrollHeight);
    await tab.scrollElement(CODE_SCROLLER, height * 0.455);
    await tab.clickText("value_465");
    await tab.expectText(SELECTED_CHARACTER, /./);
    const { y } = await tab.locateText(CODE, "value_465");
    for (const lineCount of [1, 12, 40, 200]) {
      const shownTexts = await tab.listTexts(CODE_SCROLLER);
      text = `# ${lineCount} new lines\n`.repeat(lineCount) + text;
      workspace.writeFiles({ "a.py": text });
      await workspace.runCdg("status");
      await waitUntil(async () =>
        assert.notDeepEqual(await tab.listTexts(CODE_SCROLLER), shownTexts),
      );
      await sleep(2000);
      if (!(await tab.listTexts(CODE))[0].includes("value_465")) return "shifted";
      if (Math.abs((await tab.locateText(CODE, "value_465")).y - y) > 1) return "shifted";
    }
    return "unmoved";
  },
);
