// Links to a version with a held change, and the card of a hold.

import assert from "node:assert/strict";
import { CODE, CODE_SCROLLER, parseLink, SELECTED_CHARACTER } from "./browser.js";
import { expectVisible, testViewer } from "./fixture.js";

const PATH = "my notes.txt";
const LONG_TEXT = Array.from({ length: 300 }, (_, index) => `line ${index};\n`).join("");

/**
 * Makes a hold that removes a merged line from the end of PATH. Returns the viewer's URL.
 * @param {import("./processes.js").Workspace} workspace
 */
async function createHold(workspace) {
  await workspace.startThread({ [PATH]: LONG_TEXT });
  await workspace.runCdg("fork", "../helper");
  workspace.writeFiles({ [`../helper/${PATH}`]: `${LONG_TEXT}the helper's line\n` });
  await workspace.runCdg("merge", "helper");
  workspace.writeFiles({ [PATH]: LONG_TEXT });
  return workspace.startViewer();
}

testViewer("a link of blame beside a hold leads to the live branch", async (workspace, tab) => {
  const url = await createHold(workspace);
  const { link } = await workspace.runCdg("blame", `${PATH}:1:1`);
  await tab.openUrl(`${url}&${new URL(link).hash.slice(1)}`);
  await tab.expectText(SELECTED_CHARACTER, ["l"]);
  await tab.clickElement("#live", "Go to live");
  await tab.expectText(".tab .badge", ["1"]);
  assert.equal(parseLink(await tab.getUrl()).branch, "main");
  await workspace.recordTurn("Add a title", "edit", { [PATH]: `Title\n${LONG_TEXT}` });
  await tab.expectText(CODE, /^Title/);
});

testViewer(
  "the card of a hold opens its change, and has a command that ends it",
  async (workspace, tab) => {
    await tab.openUrl(`${await createHold(workspace)}&tab=holds`);
    await tab.expectText("#holds .text", /^This change /);
    await tab.clickElement("#holds .file-link");
    await expectVisible(tab, CODE_SCROLLER, "line 299;", CODE);
    await tab.expectText("#timeline .badge", ["with a held change"]);
    const [command] = await tab.listTexts("#holds code");
    await workspace.runShell(command);
    await tab.expectText("#holds", ["No held changes"]);
    await tab.expectText("#timeline .badge", []);
  },
);
