// The comments and the conflicts of all files.

import { runCachedQuery, runQuery } from "./api.js";
import {
  createBadge,
  createButton,
  createChangeDetector,
  createElement,
  createPlaceholder,
  getElement,
} from "./dom.js";
import { createLink } from "./location.js";
import { createMessageLink } from "./origin.js";

/** @import { Conflict, Scope } from "./api.js" */

const MAX_LISTED_SIDE_COUNT = 10;

/** @type {Record<string, string>} */
const CONFLICT_DESCRIPTIONS = {
  overlap: "Concurrent edits changed the same text.",
  rename: "Concurrent renames chose different paths.",
  path_collision: "Several files, or a file and a directory, have this path.",
  edit_remove: "The file was removed and concurrently changed, so it was kept.",
  binary: "Binary content was written concurrently with other content.",
};

const haveCommentsChanged = createChangeDetector();
const haveConflictsChanged = createChangeDetector();

/**
 * Links to the first character of a range, or to the character before an empty one.
 * @param {{path: string, offset?: number, length?: number}} range
 */
function createRangeLink({ path, offset = 0, length }) {
  const target = length ? offset : offset - 1;
  return createLink(
    { path, offset: target < 0 ? undefined : String(target), message: undefined },
    { class: "single-line file-link" },
    path,
  );
}

/** @param {Scope} scope */
export async function renderComments(scope) {
  const { comments } = await runCachedQuery("list_comments", scope);
  if (!haveCommentsChanged(JSON.stringify(comments))) return;
  const panel = getElement("comments");
  panel.replaceChildren(
    comments.length === 0 ? createPlaceholder("No comments at this version") : "",
  );
  for (const comment of comments) {
    const header = createElement(
      "div",
      { class: "card-header" },
      createElement("strong", {}, comment.author),
      createRangeLink(comment),
    );
    panel.append(
      createElement(
        "article",
        { class: "card" },
        header,
        createElement("p", { class: "text" }, comment.text),
      ),
    );
  }
}

/**
 * @param {Scope} scope
 * @param {Conflict} conflict
 */
function createConflictCard(scope, conflict) {
  const header = createElement(
    "div",
    { class: "card-header" },
    createBadge("conflict", conflict.kind.replace("_", " ")),
    createRangeLink(conflict),
  );
  const sides = conflict.messages.slice(0, MAX_LISTED_SIDE_COUNT);
  const button = createButton(
    `Show messages (${sides.length} of ${conflict.messages.length})`,
    async () => {
      const messages = await Promise.all(
        sides.map((message) => runQuery("get_message", { ...scope, message })),
      );
      button.replaceWith(...messages.map(createMessageLink));
    },
  );
  return createElement(
    "article",
    { class: "card" },
    header,
    createElement("p", {}, CONFLICT_DESCRIPTIONS[conflict.kind]),
    button,
  );
}

/** @param {Scope} scope */
export async function renderConflicts(scope) {
  const { conflicts, is_truncated } = await runCachedQuery("list_conflicts", scope);
  if (!haveConflictsChanged(JSON.stringify(conflicts), scope.redaction_count)) return;
  const cards = conflicts.map((conflict) => createConflictCard(scope, conflict));
  if (is_truncated)
    cards.push(createPlaceholder(`Only the first ${conflicts.length} conflicts are listed`));
  if (conflicts.length === 0) cards.push(createPlaceholder("No conflicts at this version"));
  getElement("conflicts").replaceChildren(...cards);
}
