// The render loop and the toolbar.
//
// The page is a function of the location and the thread's head. One render runs at a time, so a slow
// response never overwrites a newer one. Its steps run in order of urgency, and it restarts when the
// location changes. Queries are cached, so a step whose inputs are unchanged costs nothing.

import { renderComments, renderConflicts } from "./annotations.js";
import { ApiError, runCachedQuery, saveToken } from "./api.js";
import { renderBranchGraph } from "./branch-graph.js";
import { renderChangeLinks, renderConversation } from "./conversation.js";
import { createChangeDetector, getElement, getInput } from "./dom.js";
import { renderFileList } from "./file-list.js";
import { renderAnnotationMarks, renderChangeMarks, renderFile } from "./file-pane.js";
import {
  createLink,
  formatLink,
  getLocation,
  pushLocation,
  replaceLocation,
  requestRender,
} from "./location.js";
import { renderOrigin } from "./origin.js";
import { renderThreadList } from "./thread-list.js";
import { openRequestedStep, renderTimeline } from "./timeline.js";

const POLL_INTERVAL_MS = 1000;
const TABS = ["conversation", "comments", "conflicts", "branches"];

const branchSelect = getInput("branch");
const haveBranchesChanged = createChangeDetector();
const tabLinks = TABS.map((tab) => createLink({ tab }, { class: "tab" }, tab));
let pollCount = 0;
let isRendering = false;
let isRenderPending = false;
/** @type {string[]} */
let displayedVersion = [];

/** @param {"sign-in" | "thread-list" | "thread"} page */
function showPage(page) {
  for (const id of ["sign-in", "thread-list", "thread"]) getElement(id).hidden = id !== page;
  getElement("thread-controls").hidden = page !== "thread";
}

/** @param {unknown} error */
function showError(error) {
  if (error instanceof ApiError && error.kind === "unauthorized") showPage("sign-in");
  getElement("error").textContent = error instanceof Error ? error.message : String(error);
  getElement("error").hidden = false;
}

/**
 * @param {string} thread
 * @param {string} branch
 * @param {import("./api.js").Results["get_status"]} status
 */
function renderToolbar(thread, branch, { branches, delta_count }) {
  document.title = `${thread} · cdg`;
  getElement("thread-name").textContent = thread;
  getElement("delta-count").textContent = `${delta_count.toLocaleString()} deltas`;
  if (haveBranchesChanged(thread, branch, branches.length)) {
    branchSelect.replaceChildren(
      ...branches.map((name) => new Option(name, name, false, name === branch)),
    );
  }
}

/** @param {string} selectedTab */
function renderTabs(selectedTab) {
  for (const [index, tab] of TABS.entries()) {
    tabLinks[index].ariaCurrent = String(tab === selectedTab);
    getElement(tab).hidden = tab !== selectedTab;
  }
}

/**
 * @param {string} thread
 * @param {string} branch
 */
async function renderThread(thread, branch) {
  const status = await runCachedQuery("get_status", { thread, branch, pollCount });
  await openRequestedStep(thread, status.head);
  const location = getLocation();
  if (location.thread !== thread || (location.branch ?? "main") !== branch) return;
  displayedVersion = location.version?.split(".") ?? status.head;
  const scope = { thread, version: displayedVersion, redaction_count: status.redaction_count };
  const tab = TABS.find((tab) => tab === location.tab) ?? TABS[0];
  showPage("thread");
  renderToolbar(thread, branch, status);
  renderTabs(tab);
  const steps = [
    renderFile,
    renderFileList,
    () => renderTimeline(scope, status.head, !location.version),
    renderOrigin,
    tab === "conversation" && renderConversation,
    renderChangeMarks,
    tab === "conversation" && renderChangeLinks,
    tab === "comments" && renderComments,
    tab === "conflicts" && renderConflicts,
    tab === "branches" && (() => renderBranchGraph(thread, status.delta_count)),
    renderAnnotationMarks,
  ];
  for (const step of steps) {
    if (formatLink(getLocation()) !== formatLink(location)) return;
    if (step) await step(scope, location);
  }
}

async function renderPage() {
  const { token, thread, branch = "main" } = getLocation();
  if (token !== undefined) {
    saveToken(token);
    replaceLocation({ token: undefined });
  } else if (thread) {
    await renderThread(thread, branch);
  } else {
    await renderThreadList();
    showPage("thread-list");
  }
}

async function runRenderLoop() {
  isRenderPending = true;
  if (isRendering) return;
  isRendering = true;
  while (isRenderPending) {
    isRenderPending = false;
    await renderPage().then(() => getElement("error").toggleAttribute("hidden", true), showError);
  }
  isRendering = false;
}

getElement("tabs").append(...tabLinks);
branchSelect.addEventListener("change", () =>
  pushLocation({
    branch: branchSelect.value,
    version: undefined,
    offset: undefined,
    message: undefined,
  }),
);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(getInput("token").value.trim());
  requestRender();
});
getElement("copy-link").addEventListener("click", async () => {
  pushLocation({ version: displayedVersion.join(".") || undefined });
  // Browsers offer the clipboard only over HTTPS and on loopback. The address bar has the link too.
  await navigator.clipboard?.writeText(window.location.href);
});
window.addEventListener("hashchange", runRenderLoop);
window.addEventListener("unhandledrejection", (event) => showError(event.reason));
setInterval(() => {
  if (document.hidden || isRendering || !getLocation().thread || !getElement("sign-in").hidden)
    return;
  pollCount++;
  requestRender();
}, POLL_INTERVAL_MS);
requestRender();
