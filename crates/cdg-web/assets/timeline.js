// The history slider. Each step is one run of the branch, and the last step follows the live head.

import { runCachedQuery, runQuery } from "./api.js";
import { formatTime, getElement, getInput } from "./dom.js";
import { pushLocation, replaceLocation, requestRender } from "./location.js";

const slider = getInput("slider");
const liveButton = getElement("live");
/**
 * The step that the user has chosen and the page has not yet opened.
 * @type {number | undefined}
 */
let requestedIndex;

slider.addEventListener("input", () => {
  requestedIndex = slider.valueAsNumber;
  requestRender();
});
liveButton.addEventListener("click", () => pushLocation({ version: undefined, offset: undefined }));

/**
 * Moves the location to the step that the user chose, if there is one.
 * @param {string} thread
 * @param {string[]} head
 */
export async function openRequestedStep(thread, head) {
  const index = requestedIndex;
  if (index === undefined) return;
  requestedIndex = undefined;
  const { origin } = await runQuery("get_history_step", { thread, head, version: head, index });
  const version = index < Number(slider.max) ? origin?.delta : undefined;
  replaceLocation({ version, offset: undefined, message: undefined });
}

/**
 * @param {import("./api.js").Scope} scope
 * @param {string[]} head
 * @param {boolean} isLive
 */
export async function renderTimeline(scope, head, isLive) {
  const { index, step_count, origin } = await runCachedQuery("get_history_step", {
    ...scope,
    head,
  });
  slider.max = String(Math.max(0, step_count - 1));
  if (requestedIndex === undefined) slider.valueAsNumber = index;
  liveButton.textContent = isLive ? "● Live" : "Go to live";
  liveButton.ariaPressed = String(isLive);
  getElement("step").textContent = origin
    ? `Step ${(index + 1).toLocaleString()} of ${step_count.toLocaleString()} · ${origin.author} · ${formatTime(origin.time)}`
    : "No history";
}
