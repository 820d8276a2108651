import { CODE } from "../browser.js";
import { openStore } from "../fixture.js";
import { expectFailure } from "./support.js";

expectFailure(
  "each line of a CRLF file has one row",
  { expected: [1, 1, 1], failure: [1, 0, 1] },
  async (workspace, tab) => {
    await workspace.startReplica()("create_file", { path: "a.txt", text: "first\r\n\r\nthird" });
    await openStore(workspace, tab);
    await tab.expectText(CODE, /third/);
    return tab.page.$$eval("#code >>> .cm-line", (lines) =>
      lines.map((line) => Math.round(line.clientHeight / lines[0].clientHeight)),
    );
  },
);
