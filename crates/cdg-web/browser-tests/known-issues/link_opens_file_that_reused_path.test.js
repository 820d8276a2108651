import { CODE } from "../browser.js";
import { expectFailure } from "./support.js";

expectFailure(
  "a prompt does not open an unrelated file that has taken its path",
  { expected: "own file", failure: "unrelated file" },
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "initial\n" });
    await workspace.recordTurn("Write notes", "write notes.md", { "notes.md": "first notes\n" });
    await workspace.recordTurn("Remove them", "rm notes.md", { "notes.md": null });
    await workspace.recordTurn("Start again", "write notes.md", { "notes.md": "unrelated\n" });
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText(CODE, ["initial"]);
    await tab.clickElement(".message", "Write notes");
    await tab.expectText("#file-path", /notes\.md/);
    return (await tab.listTexts(CODE)).includes("unrelated") ? "unrelated file" : "own file";
  },
);
