// The threads that the token may read.

import { listThreads } from "./api.js";
import {
  createChangeDetector,
  createElement,
  createPlaceholder,
  getElement,
  getInput,
} from "./dom.js";
import { formatLink, requestRender } from "./location.js";

const prefix = getInput("thread-prefix");
const hasChanged = createChangeDetector();
prefix.addEventListener("input", requestRender);

export async function renderThreadList() {
  const { threads, is_truncated } = await listThreads(prefix.value);
  if (!hasChanged(JSON.stringify(threads))) return;
  const items = threads.map((thread) =>
    createElement("a", { class: "card", href: formatLink({ thread }) }, thread),
  );
  if (is_truncated) items.push(createPlaceholder("More threads exist: type the start of a name"));
  if (threads.length === 0) items.push(createPlaceholder("No threads"));
  getElement("threads").replaceChildren(...items);
}
