// One page of the transcript. The selected message lists the text that it caused.

import { runCachedQuery, runQuery } from "./api.js";
import {
  createBadge,
  createButton,
  createChangeDetector,
  createElement,
  createPlaceholder,
  formatTime,
  getElement,
} from "./dom.js";
import { createLink, getLocation, pushLocation, requestRender } from "./location.js";

/** @import { Message, Results, Scope, Span } from "./api.js" */

const MAX_LISTED_FILE_COUNT = 20;

const panel = getElement("conversation");
const hasSelectionChanged = createChangeDetector();
const hasContentChanged = createChangeDetector();
/** The IDs of the messages that are shown in full. */
const expandedMessages = new Set();
/**
 * The index of the first message, if the user has paged away from the selection.
 * @type {number | undefined}
 */
let requestedStart;

/**
 * Selects `message`, and opens a file that it changed.
 * @param {Scope} scope
 * @param {string} message
 */
async function selectMessage(scope, message) {
  const { spans } = await runCachedQuery("list_changes", { ...scope, message });
  const { path } = getLocation();
  const span = spans.find((span) => span.path === path) ?? spans[0];
  pushLocation({ message, path: span?.path ?? path, offset: undefined });
}

/** @param {Span[]} spans */
function createChangeLinks(spans) {
  const lengths = new Map();
  for (const { path, length } of spans) lengths.set(path, (lengths.get(path) ?? 0) + length);
  const links = [...lengths]
    .slice(0, MAX_LISTED_FILE_COUNT)
    .map(([path, length]) =>
      createLink(
        { path, offset: undefined },
        { class: "change", title: "Characters that are visible at this version" },
        `${path} +${length.toLocaleString()}`,
      ),
    );
  const omittedCount = lengths.size - links.length;
  return omittedCount > 0 ? [...links, `and ${omittedCount.toLocaleString()} more files`] : links;
}

/**
 * @param {Scope} scope
 * @param {Message} message
 */
function createMessageCard(scope, { message, role, text, author, time, is_truncated }) {
  const header = createElement(
    "div",
    { class: "card-header" },
    createBadge(role),
    createElement("strong", { class: "single-line" }, author),
    createElement("span", { class: "muted" }, formatTime(time)),
  );
  const body = createElement("p", { class: "text" }, text);
  const card = createElement(
    "article",
    { class: "card message", tabindex: 0, "data-message": message },
    header,
    body,
  );
  card.addEventListener("click", ({ target }) => {
    const isControl = target instanceof Element && target.closest("a, button");
    if (!isControl && !getSelection()?.toString()) selectMessage(scope, message);
  });
  card.addEventListener(
    "keydown",
    ({ key, target }) => key === "Enter" && target === card && selectMessage(scope, message),
  );
  const expandText = async () => {
    expandedMessages.add(message);
    body.textContent = (await runQuery("get_message", { ...scope, message })).text;
  };
  if (is_truncated && expandedMessages.has(message)) expandText();
  else if (is_truncated) body.append("… ", createButton("Show the full message", expandText));
  return card;
}

/** @param {Results["list_messages"]} page */
function addPageButtons({ start, total_count, messages }) {
  const createPageButton = (/** @type {string} */ label, /** @type {number} */ nextStart) =>
    createButton(label, () => {
      requestedStart = Math.max(0, nextStart);
      panel.scrollTop = nextStart < start ? panel.scrollHeight : 0;
      requestRender();
    });
  const laterCount = total_count - start - messages.length;
  if (start > 0)
    panel.prepend(createPageButton(`${start.toLocaleString()} earlier`, start - messages.length));
  if (laterCount > 0)
    panel.append(createPageButton(`${laterCount.toLocaleString()} later`, start + messages.length));
  if (total_count === 0) panel.append(createPlaceholder("No messages at this version"));
}

/**
 * @param {Scope} scope
 * @param {import("./location.js").ViewLocation} location
 */
export async function renderConversation(scope, { message, offset }) {
  const isNewSelection = hasSelectionChanged(scope.thread, message, offset);
  if (isNewSelection) requestedStart = undefined;
  const page = await runCachedQuery("list_messages", {
    ...scope,
    start: requestedStart,
    around: message,
  });
  if (hasContentChanged(page)) {
    const isAtEnd = panel.scrollTop + panel.clientHeight >= panel.scrollHeight - 1;
    const cards = page.messages.map((message) => createMessageCard(scope, message));
    const selectedCard = cards.find((card) => card.dataset.message === message);
    selectedCard?.setAttribute("aria-current", "true");

    panel.replaceChildren(...cards);
    addPageButtons(page);
    if (isAtEnd && !selectedCard) panel.scrollTop = panel.scrollHeight;
  }
  if (isNewSelection)
    panel.querySelector("[aria-current]")?.scrollIntoView({ block: offset ? "center" : "nearest" });
}

/**
 * Lists the selected message's files. That can merge files, so the message is shown before it.
 * @param {Scope} scope
 * @param {import("./location.js").ViewLocation} location
 */
export async function renderChangeLinks(scope, { message }) {
  const card = panel.querySelector("[aria-current]:not(:has(.change))");
  if (!card) return;
  const { spans } = await runCachedQuery("list_changes", { ...scope, message });
  card.append(...createChangeLinks(spans));
}
