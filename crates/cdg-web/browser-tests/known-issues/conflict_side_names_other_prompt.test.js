import { createRateConflict, expectFailure } from "./support.js";

expectFailure(
  "a conflict's sides name the prompts whose edits overlap",
  { expected: ["Set rate 8", "Set rate 9"], failure: ["Set rate 9"] },
  async (workspace, tab) => {
    await createRateConflict(workspace);
    await tab.openUrl(`${await workspace.startViewer()}&tab=conflicts`);
    await tab.expectText(".side", /Set rate 9/);
    return (await tab.listTexts(".side"))
      .join()
      .match(/Set rate \d/g)
      ?.sort();
  },
);
