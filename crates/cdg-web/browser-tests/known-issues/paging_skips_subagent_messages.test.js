import assert from "node:assert/strict";
import { SELECTED_MESSAGE } from "../browser.js";
import { openStore } from "../fixture.js";
import { waitUntil } from "../processes.js";
import { expectFailure } from "./support.js";

expectFailure(
  "later messages appear below those that were shown",
  { expected: "below", failure: "above" },
  async (workspace, tab) => {
    const call = workspace.startReplica();
    const prompt = await call.appendMessage("user", "prompt");
    const subagents = [];
    for (const name of "ABC") subagents.push(await call.appendMessage("tool", name, prompt));
    for (let step = 0; step < 31; step++)
      for (const [index, parent] of subagents.entries())
        await call.appendMessage("assistant", `subagent ${index}, step ${step}`, parent);
    await openStore(workspace, tab, `&message=${prompt}`);
    await tab.expectText(SELECTED_MESSAGE, ["prompt"]);
    const shownTexts = await tab.listTexts(".message .text");
    await tab.clickElement("#conversation button", "later");
    const texts = await waitUntil(async () => {
      const texts = await tab.listTexts(".message .text");
      assert.notDeepEqual(texts, shownTexts);
      return texts;
    });
    const firstNewIndex = texts.findIndex((text) => !shownTexts.includes(text));
    return firstNewIndex < texts.findLastIndex((text) => shownTexts.includes(text))
      ? "above"
      : "below";
  },
);
