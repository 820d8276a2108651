import { expectFailure } from "./support.js";

expectFailure(
  "the root's files are complete above the first directory",
  { expected: ["a.txt", "z.txt"], failure: ["a.txt"] },
  async (workspace, tab) => {
    const paths = [
      "a.txt",
      ...Array.from({ length: 250 }, (_, index) => `large/${index}`),
      "z.txt",
    ];
    await workspace.startThread(Object.fromEntries(paths.map((path) => [path, "text"])));
    await tab.openUrl(await workspace.startViewer());
    await tab.expectText("#files h3", ["large/"]);
    return tab.listTexts("#files a:not(.nested)");
  },
);
