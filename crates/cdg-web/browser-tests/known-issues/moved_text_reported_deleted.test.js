import { expectFailure } from "./support.js";

const FUNCTION = "def compute_shipping_cost(weight_in_grams):\n    return weight_in_grams * 3\n";

expectFailure(
  "the selection follows moved text",
  { expected: "followed", failure: "deleted" },
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "# a\n", "b.py": "# b\n" });
    await workspace.recordTurn("Add shipping", "write a.py", { "a.py": `# a\n${FUNCTION}` });
    await tab.openUrl(await workspace.startViewer());
    await tab.clickText("3");
    await tab.expectText("#origin", /Add shipping/);
    await workspace.recordTurn("Move shipping", "move a.py b.py", {
      "a.py": "# a\n",
      "b.py": `# b\n${FUNCTION}`,
    });
    await tab.expectText("#origin", /is deleted|Moved or restored/);
    return (await tab.listTexts("#origin"))[0].includes("is deleted") ? "deleted" : "followed";
  },
);
