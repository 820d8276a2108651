// Expected failures. Each file in this directory is named in the README's known issues.

import assert from "node:assert/strict";
import { testViewer } from "../fixture.js";

/** @typedef {import("../processes.js").Workspace} Workspace */
/** @typedef {import("../browser.js").Tab} Tab */

/**
 * Passes only if `observe` returns `failure`, the wrong value that the bug gives for `expected`.
 * @type {(name: string, values: {expected: unknown, failure: unknown}, observe: (workspace: Workspace, tab: Tab) => Promise<unknown>) => void}
 */
export function expectFailure(name, { expected, failure }, observe) {
  testViewer(`expected failure: ${name}`, async (workspace, tab) => {
    const actual = await observe(workspace, tab);
    assert.notDeepEqual(actual, expected, "unexpected pass; is the bug fixed?");
    assert.deepEqual(actual, failure);
  });
}

/**
 * Merges two forks that set the rate. The first also sets the currency, on the next line.
 * @param {Workspace} workspace
 */
export async function createRateConflict(workspace) {
  await workspace.startThread({ "a.py": 'RATE = 7\nCURRENCY = "EUR"\n' });
  const root = workspace.directory;
  for (const fork of ["first", "second"]) await workspace.runCdg("fork", `../${fork}`);
  workspace.directory = `${workspace.home}/first`;
  await workspace.recordTurn("Set rate 8", "sed a.py", { "a.py": 'RATE = 8\nCURRENCY = "EUR"\n' });
  await workspace.recordTurn("Use dollars", "sed a.py", { "a.py": 'RATE = 8\nCURRENCY = "USD"\n' });
  workspace.directory = `${workspace.home}/second`;
  await workspace.recordTurn("Set rate 9", "sed a.py", { "a.py": 'RATE = 9\nCURRENCY = "EUR"\n' });
  workspace.directory = root;
  await workspace.runCdg("merge", "first");
  await assert.rejects(workspace.runCdg("merge", "second"), { code: 1, stdout: /conflict/ });
}
