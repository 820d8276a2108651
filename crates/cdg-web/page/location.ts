// What the page shows. It is kept in the URL fragment, so every view has a link.

import { useLayoutEffect, useState } from "preact/hooks";

/** docs/guides/viewer.md defines the fields. */
type Field =
  | "thread"
  | "branch"
  | "version"
  | "path"
  | "file"
  | "character"
  | "offset"
  | "unit"
  | "line"
  | "message"
  | "tab"
  | "search"
  | "token";
export type ViewLocation = Partial<Record<Field, string>>;

export const NO_CHARACTER: ViewLocation = {
  character: undefined,
  offset: undefined,
  unit: undefined,
};

const MESSAGE_GESTURE_PREFIX = "message ";

let navigationCount = 0;
let messageClickCount = 0;
let isTraversal = false;
addEventListener("popstate", ({ isTrusted }) => {
  navigationCount++;
  isTraversal = isTrusted;
});

/** Returns a number that changes at each click on a message, also on the selected one. */
export function getMessageClickCount() {
  return messageClickCount;
}

/** Returns whether the last navigation was the browser's, such as Back, and not the page's. */
export function isHistoryTraversal() {
  return isTraversal;
}

/** Returns a number that changes when the user navigates, but not when the page corrects the URL. */
export function getNavigationCount() {
  return navigationCount;
}

export function getLocation(): ViewLocation {
  return Object.fromEntries(new URLSearchParams(window.location.hash.slice(1)));
}

/** Returns the link to the current location with `changes`. No field carries over to another thread. */
export function formatLink(changes: ViewLocation) {
  const fields = Object.entries({ ...("thread" in changes ? {} : getLocation()), ...changes });
  return `#${new URLSearchParams(fields.filter(([, value]) => value !== undefined))}`;
}

/** Adds an entry to the browser's history. Consecutive changes with one `gesture` share an entry. */
export function pushLocation(changes: ViewLocation, gesture?: string) {
  const link = formatLink(changes);
  const isMessageClick = gesture?.startsWith(MESSAGE_GESTURE_PREFIX);
  if (isMessageClick) messageClickCount++;
  if (link === window.location.hash || (gesture && history.state === gesture))
    history.replaceState(isMessageClick ? gesture : history.state, "", link);
  else history.pushState(gesture, "", link);
  dispatchEvent(new Event("popstate"));
}

/** Corrects the current entry of the browser's history. */
export function replaceLocation(changes: ViewLocation) {
  if (formatLink(changes) === formatLink({})) return;
  history.replaceState(history.state, "", formatLink(changes));
  dispatchEvent(new Event("hashchange"));
}

export function useLocation() {
  const [, setEvent] = useState<Event>();
  useLayoutEffect(() => {
    const controller = new AbortController();
    for (const type of ["hashchange", "popstate"])
      addEventListener(type, setEvent, { signal: controller.signal });
    return () => controller.abort();
  }, []);
  return getLocation();
}

/** Returns the changes that open a file. */
export function locateFile(path: string, file?: string, line?: number | null): ViewLocation {
  return { ...NO_CHARACTER, path, file, line: line?.toString() };
}

/** Returns the gesture of a history entry that selects `message`, and leaves the file to the page. */
export function getMessageGesture(message: string) {
  return MESSAGE_GESTURE_PREFIX + message;
}
