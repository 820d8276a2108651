import { setTimeout as sleep } from "node:timers/promises";
import { CODE } from "../browser.js";
import { THREAD } from "../processes.js";
import { expectFailure } from "./support.js";

expectFailure(
  "a thread loads while a query of another has no response",
  { expected: "loaded", failure: "blocked" },
  async (workspace, tab) => {
    await workspace.startThread({ "a.py": "first\n" });
    await workspace.startThread({ "a.py": "second\n" }, "shop/next");
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText(CODE, ["second"]);
    // The page gets no response, as if the thread's viewer process were paused.
    const isBlocked = (/** @type {import("puppeteer-core").HTTPRequest} */ request) =>
      Boolean(request.postData()?.includes("list_comments"));
    await tab.page.setRequestInterception(true);
    tab.page.on("request", (request) => isBlocked(request) || request.continue());
    await Promise.all([tab.page.waitForRequest(isBlocked), tab.clickElement(".tab", "comments")]);
    await tab.clickElement("#home");
    await tab.clickElement("#threads a", THREAD);
    await tab.expectText("#live", ["● Live"]);
    await sleep(5000);
    return (await tab.listTexts(CODE)).includes("first") ? "loaded" : "blocked";
  },
);
