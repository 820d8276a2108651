// The origin of the selected character: its delta, then its message and that message's parents.

import { runCachedQuery } from "./api.js";
import {
  createBadge,
  createChangeDetector,
  createElement,
  createPlaceholder,
  formatTime,
  getElement,
} from "./dom.js";
import { createLink, formatLink, getLocation, replaceLocation } from "./location.js";

/** @import { Message, Origin, Scope } from "./api.js" */

const hasChanged = createChangeDetector();

/**
 * Creates a one-line link that shows `message` in the conversation.
 * @param {Message} message
 */
export function createMessageLink({ message, role, text }) {
  const summary = createElement("span", { class: "single-line" }, text.slice(0, 300));
  return createLink({ message, tab: undefined }, { class: "cause" }, createBadge(role), summary);
}

/** @param {Origin} origin */
function createSummary(origin) {
  const details = [
    origin.relayed_by && `relayed by ${origin.relayed_by}`,
    `on ${origin.branch}`,
    formatTime(origin.time),
    `delta ${origin.delta}`,
    origin.is_cause_inferred && "cause inferred from timing",
  ];
  const author = createElement("strong", {}, `Written by ${origin.author}`);
  return createElement(
    "p",
    { class: "summary" },
    author,
    createElement("span", { class: "muted" }, ` ${details.filter(Boolean).join(" · ")}`),
  );
}

/**
 * Shows the origin, and selects its message unless one is selected.
 * @param {Scope} scope
 * @param {import("./location.js").ViewLocation} location
 */
export async function renderOrigin(scope, location) {
  const { path, offset } = location;
  const blame =
    path && offset
      ? await runCachedQuery("blame_character", { ...scope, path, offset: Number(offset) })
      : undefined;
  if (hasChanged(blame)) {
    const children = blame
      ? [createSummary(blame.origin), ...blame.messages.map(createMessageLink)]
      : [createPlaceholder("Click any character to see the message that caused it.")];
    getElement("origin").replaceChildren(...children);
  }
  if (blame && !location.message && formatLink(location) === formatLink(getLocation())) {
    replaceLocation({ message: blame.messages[0].message });
  }
}
