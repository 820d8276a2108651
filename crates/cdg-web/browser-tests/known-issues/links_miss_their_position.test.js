import { setTimeout as sleep } from "node:timers/promises";
import { CODE } from "../browser.js";
import { openStore } from "../fixture.js";
import { expectFailure } from "./support.js";

expectFailure(
  "each file link of a prompt opens its own change",
  { expected: "second change", failure: "first change" },
  async (workspace, tab) => {
    const call = workspace.startReplica();
    await call("create_file", { path: "a.txt", text: "line\n".repeat(2000) });
    const prompt = await call.appendMessage("user", "prompt");
    for (const splice of [
      [500, 4, "first change"],
      [9008, 4, "second change"],
    ]) {
      const cause = await call.appendMessage("tool", "edit", prompt);
      await call("edit_file", { path: "a.txt", splices: [splice], cause });
    }
    await openStore(workspace, tab, `&message=${prompt}`);
    await tab.expectText(".diff .inserted", ["first change", "second change"]);
    await tab.expectText(CODE, /first change/);
    await tab.clickElement(".change:nth-of-type(2) .file-link");
    await sleep(3000);
    return (await tab.listTexts(CODE))[0].match(/(first|second) change/)?.[0];
  },
);
