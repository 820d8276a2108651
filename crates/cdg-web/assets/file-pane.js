// The open file, with marks for the selection, the selected message's text, comments and conflicts.

import { runCachedQuery } from "./api.js";
import { CodeView } from "./code-view.js";
import { createChangeDetector, getElement } from "./dom.js";
import { pushLocation, replaceLocation } from "./location.js";

/** @import { Scope } from "./api.js" */
/** @import { ViewLocation } from "./location.js" */

const TITLE_SUFFIXES = { text: "", binary: " (binary file)", missing: " (absent at this version)" };

const codeView = new CodeView((offset) =>
  pushLocation({ offset: String(offset), message: undefined, tab: undefined }),
);
const hasSelectionChanged = createChangeDetector();
const hasMessageChanged = createChangeDetector();

/**
 * @param {Scope} scope
 * @param {ViewLocation} location
 */
export async function renderFile(scope, { path, offset, version }) {
  const file = path ? await runCachedQuery("read_file", { ...scope, path }) : undefined;
  getElement("file-path").textContent = file ? path + TITLE_SUFFIXES[file.kind] : "No file";
  const isEdited = codeView.setText(path ?? "", file?.text ?? "");
  const isNewSelection = hasSelectionChanged(scope.thread, version, path, offset);
  if (isEdited && offset && !isNewSelection) {
    // After a live edit, the offset may denote another character.
    replaceLocation({ offset: undefined });
    return;
  }
  codeView.setMarks("selection", offset ? [{ offset: Number(offset), length: 1 }] : []);
  if (offset && isNewSelection) codeView.scrollToOffset(Number(offset));
}

/**
 * @param {Scope} scope
 * @param {ViewLocation} location
 */
export async function renderChangeMarks(scope, { path, offset, message }) {
  const changes = message ? await runCachedQuery("list_changes", { ...scope, message }) : undefined;
  const spans = changes?.spans.filter((span) => span.path === path) ?? [];
  codeView.setMarks("change", spans);
  if (hasMessageChanged(message, path) && !offset && spans.length > 0)
    codeView.scrollToOffset(spans[0].offset);
}

/**
 * @param {Scope} scope
 * @param {ViewLocation} location
 */
export async function renderAnnotationMarks(scope, { path }) {
  if (!path || (await runCachedQuery("read_file", { ...scope, path })).kind !== "text") return;
  const { comments } = await runCachedQuery("list_comments", { ...scope, path }, "file comments");
  codeView.setMarks(
    "comment",
    comments.map((comment) => ({ ...comment, title: `${comment.author}: ${comment.text}` })),
  );
  const { conflicts } = await runCachedQuery(
    "list_conflicts",
    { ...scope, path },
    "file conflicts",
  );
  const overlaps = conflicts.filter((conflict) => conflict.kind === "overlap");
  codeView.setMarks(
    "conflict",
    overlaps.map(({ offset = 0, length = 0 }) => ({
      offset,
      length,
      title: "Concurrent edits overlap here",
    })),
  );
}
