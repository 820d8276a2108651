import { CODE } from "../browser.js";
import { openStore } from "../fixture.js";
import { expectFailure } from "./support.js";

expectFailure(
  "the open file is the same after a visit to an older version",
  { expected: ["new file"], failure: ["renamed file"] },
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_file", { path: "a.txt", text: "old file" });
    const cause = await call.appendMessage("user", "Replace the file");
    await call("rename_file", { path: "a.txt", to: "b.txt", cause });
    await call("edit_file", { path: "b.txt", splices: [[0, 3, "renamed"]], cause });
    await call("create_file", { path: "a.txt", text: "new file", cause });
    await openStore(workspace, tab, "&path=a.txt");
    await tab.expectText(CODE, ["new file"]);
    await tab.expectText("#step", /Step [2-9]/);
    await tab.page.focus("#slider");
    await tab.page.keyboard.press("Home");
    await tab.expectText("#file-path", /absent/);
    await tab.page.keyboard.press("ArrowRight");
    await tab.expectText("#file-path", ["a.txt"]);
    await tab.page.keyboard.press("ArrowRight");
    await tab.expectText(CODE, ["old file"]);
    await tab.clickElement("#live");
    await tab.expectText(CODE, /new|renamed/);
    return tab.listTexts(CODE);
  },
);
