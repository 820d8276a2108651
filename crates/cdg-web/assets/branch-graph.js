// The forks and merges of the thread, newest first, with one lane for each branch.

import { runCachedQuery } from "./api.js";
import {
  createButton,
  createChangeDetector,
  createElement,
  createPlaceholder,
  formatTime,
  getElement,
  setAttributes,
} from "./dom.js";
import { createLink, requestRender } from "./location.js";

/** @import { Marker } from "./api.js" */

/**
 * The lanes of one marker, and the lanes that continue to the rows above and below it.
 * @typedef {{lane: number, sourceLane: ?number, above: number[], below: number[]}} GraphRow
 */

const ROW_HEIGHT_PX = 44;
const MAX_LANE_WIDTH_PX = 18;
const MAX_GRAPH_WIDTH_PX = 180;
const LANE_COLOR_COUNT = 5;

const hasChanged = createChangeDetector();
const hasThreadChanged = createChangeDetector();
let pageStart = 0;

/**
 * Gives each branch a lane from its newest marker down to its fork.
 * @param {Marker[]} markers
 * @returns {{rows: GraphRow[], laneCount: number}}
 */
function assignLanes(markers) {
  /** @type {(string | null)[]} */
  const branches = ["main"];
  const listUsedLanes = () => branches.flatMap((branch, lane) => (branch === null ? [] : lane));
  const allocateLane = (/** @type {string} */ branch) => {
    const lane =
      [branches.indexOf(branch), branches.indexOf(null)].find((lane) => lane >= 0) ??
      branches.length;
    branches[lane] = branch;
    return lane;
  };
  const rows = markers.map((marker) => {
    const above = listUsedLanes();
    const lane = allocateLane(marker.branch);
    const sourceLane = marker.source_branch === null ? null : allocateLane(marker.source_branch);
    if (marker.kind === "fork") branches[lane] = null;
    return { lane, sourceLane, above, below: listUsedLanes() };
  });
  return { rows, laneCount: branches.length };
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  setAttributes(element, attributes);
  return element;
}

/**
 * @param {GraphRow} row
 * @param {Marker["kind"]} kind
 * @param {number} laneCount
 */
function drawRow({ lane, sourceLane, above, below }, kind, laneCount) {
  const laneWidth = Math.min(MAX_LANE_WIDTH_PX, MAX_GRAPH_WIDTH_PX / laneCount);
  const getX = (/** @type {number} */ lane) => MAX_LANE_WIDTH_PX / 2 + lane * laneWidth;
  const getClass = (/** @type {number} */ lane) => `lane-${lane % LANE_COLOR_COUNT}`;
  const [middle, bottom] = [ROW_HEIGHT_PX / 2, ROW_HEIGHT_PX];
  const svg = createSvgElement("svg", { width: getX(laneCount), height: bottom });
  const addPath = (/** @type {number} */ lane, /** @type {string} */ d) =>
    svg.append(createSvgElement("path", { class: getClass(lane), d }));
  for (const other of above)
    addPath(other, `M${getX(other)} 0V${below.includes(other) ? bottom : middle}`);
  if (below.includes(lane)) addPath(lane, `M${getX(lane)} ${middle}V${bottom}`);
  if (sourceLane !== null) {
    addPath(
      kind === "fork" ? lane : sourceLane,
      `M${getX(lane)} ${middle}Q${getX(sourceLane)} ${middle} ${getX(sourceLane)} ${bottom}`,
    );
  }
  svg.append(
    createSvgElement("circle", { class: getClass(lane), cx: getX(lane), cy: middle, r: 4 }),
  );
  return svg;
}

/** @param {Marker} marker */
function createLabel({ kind, branch, source_branch, author, time }) {
  const title = kind === "merge" ? `Merge ${source_branch} into ${branch}` : `Fork ${branch}`;
  const details = createElement(
    "div",
    { class: "muted single-line" },
    `${author} · ${formatTime(time)}`,
  );
  return createElement("div", { class: "single-line", title }, title, details);
}

/**
 * @param {string} label
 * @param {number} start
 */
function createPageButton(label, start) {
  return createButton(label, () => {
    pageStart = start;
    getElement("branches").scrollTop = 0;
    requestRender();
  });
}

/**
 * @param {string} thread
 * @param {number} deltaCount Changes whenever the markers may have changed.
 */
export async function renderBranchGraph(thread, deltaCount) {
  if (hasThreadChanged(thread)) pageStart = 0;
  const { markers, page_size, total_count } = await runCachedQuery("list_markers", {
    thread,
    deltaCount,
    start: pageStart,
  });
  if (!hasChanged(JSON.stringify(markers))) return;
  const { rows, laneCount } = assignLanes(markers);
  const items = markers.map((marker, index) => {
    const target = {
      branch: marker.branch,
      version: marker.delta,
      offset: undefined,
      message: undefined,
    };
    return createLink(
      target,
      { class: "marker" },
      drawRow(rows[index], marker.kind, laneCount),
      createLabel(marker),
    );
  });
  if (total_count === 0) items.push(createPlaceholder("No forks or merges"));
  if (pageStart > 0) items.unshift(createPageButton("Newer", pageStart - page_size));
  if (pageStart + page_size < total_count)
    items.push(createPageButton("Older", pageStart + page_size));
  getElement("branches").replaceChildren(...items);
}
