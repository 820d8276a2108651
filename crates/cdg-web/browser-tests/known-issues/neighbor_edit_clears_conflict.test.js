import { CODE } from "../browser.js";
import { createRateConflict, expectFailure } from "./support.js";

expectFailure(
  "a conflict stays after an edit of the next line",
  { expected: 1, failure: 0 },
  async (workspace, tab) => {
    await createRateConflict(workspace);
    const url = `${await workspace.startViewer()}&tab=conflicts`;
    await tab.openUrl(url);
    await tab.expectText("#conflicts .file-link", ["a.py:1"]);
    await workspace.runProgram("sed", ["-i", "s/USD/GBP/", "a.py"]);
    await workspace.runCdg("status");
    await tab.openUrl(url);
    await tab.expectText(CODE, /RATE = (89|98).*GBP/);
    await tab.expectText("#conflicts", /No conflicts|a\.py/);
    return (await tab.listTexts("#conflicts .card")).length;
  },
);
