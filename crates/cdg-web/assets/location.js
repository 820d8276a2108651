// What the page shows. It is kept in the URL fragment, so every view has a link.

import { createElement } from "./dom.js";

/**
 * An absent `version` is the live head of `branch`. The tips of a version are separated by dots.
 * @typedef {"thread" | "branch" | "version" | "path" | "offset" | "message" | "tab" | "token"} Field
 * @typedef {Partial<Record<Field, string>>} ViewLocation
 */

/** @returns {ViewLocation} */
export function getLocation() {
  return Object.fromEntries(new URLSearchParams(window.location.hash.slice(1)));
}

/** @param {ViewLocation} location */
export function formatLink(location) {
  const fields = Object.entries(location).filter(([, value]) => value !== undefined);
  return `#${new URLSearchParams(fields)}`;
}

/**
 * Changes some fields, as a new entry in the browser's history.
 * @param {ViewLocation} changes
 */
export function pushLocation(changes) {
  history.pushState(null, "", formatLink({ ...getLocation(), ...changes }));
  requestRender();
}

/**
 * Changes some fields of the current entry in the browser's history.
 * @param {ViewLocation} changes
 */
export function replaceLocation(changes) {
  history.replaceState(null, "", formatLink({ ...getLocation(), ...changes }));
  requestRender();
}

export function requestRender() {
  window.dispatchEvent(new Event("hashchange"));
}

/**
 * Creates a link that applies `changes` to the location that is current when it is followed.
 * @param {ViewLocation} changes
 * @param {Record<string, string | boolean>} attributes
 * @param {(Node | string)[]} children
 */
export function createLink(changes, attributes, ...children) {
  const link = createElement("a", attributes, ...children);
  const updateTarget = () =>
    link.setAttribute("href", formatLink({ ...getLocation(), ...changes }));
  for (const type of ["pointerdown", "click"]) link.addEventListener(type, updateTarget);
  updateTarget();
  return link;
}
