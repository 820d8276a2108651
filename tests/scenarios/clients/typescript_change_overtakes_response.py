"""The TypeScript client delivers a `change` after the responses that `cdg rpc` printed before it.

`read`: a task reads a file, and then follows it by `change`, while another task edits it. With
--control, the other task starts after the read has resolved.
`since`: a task awaits `subscribe` with `since`, and then listens. With --control, it listens first.
Run `npm ci` in clients/typescript first.
"""

# /// cases
# read = { duration_s = 12, needs = ["node"] }
# since = { duration_s = 12, needs = ["node"] }
# ///

import json
import sys
from pathlib import Path

from support.case import CDG, IS_CONTROL, ROOT, run_checked, run_comparison

PACKAGE_DIRECTORY = Path(__file__).resolve().parents[3] / "clients/typescript"
PROGRAM = """
import { Replica } from "./dist/index.js";

const [store, executable, variant, mode] = process.argv.slice(2);
const replica = new Replica({ store, thread: "project/thread", executable });
const { version } = await replica.createFile({ path: "a.txt", text: "hello" });
const editFile = () => replica.editFile({ path: "a.txt", splices: [[5, 0, "!"]] });
let text = "hello";
function applyChange({ files }) {
  for (const [offset, count, inserted] of files.flatMap((file) => file.splices)) {
    text = text.slice(0, offset) + inserted + text.slice(offset + count);
  }
}
if (variant === "read") {
  replica.on("change", applyChange);
  await replica.subscribe();
  const reading = replica.readFile({ path: "a.txt" }).then((result) => (text = result.text));
  if (mode === "control") await reading;
  await Promise.all([reading, editFile()]);
} else {
  await editFile();
  if (mode === "control") replica.on("change", applyChange);
  await replica.subscribe({ since: version });
  if (mode !== "control") replica.on("change", applyChange);
}
await replica.close();
console.log(JSON.stringify(text));
"""
RUN_COUNT = 10


def compute_results(variant):
    compiler = PACKAGE_DIRECTORY / "node_modules/.bin/tsc"
    run_checked(compiler, "--project", PACKAGE_DIRECTORY, "--outDir", ROOT / "dist")
    (ROOT / "package.json").write_text('{"type": "module"}')
    (ROOT / "main.js").write_text(PROGRAM)
    mode = "control" if IS_CONTROL else "trigger"
    outputs = [
        run_checked("node", ROOT / "main.js", ROOT / f"store-{index}", CDG, variant, mode)
        for index in range(RUN_COUNT)
    ]
    return ["hello!"] * RUN_COUNT, list(map(json.loads, outputs))


run_comparison(compute_results, sys.argv[1])
