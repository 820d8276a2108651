// The files of the version.

import { runCachedQuery } from "./api.js";
import {
  createChangeDetector,
  createElement,
  createPlaceholder,
  getElement,
  getInput,
} from "./dom.js";
import { createLink, getLocation, replaceLocation, requestRender } from "./location.js";

const MAX_LISTED_FILE_COUNT = 500;

const filter = getInput("file-filter");
const hasChanged = createChangeDetector();
filter.addEventListener("input", requestRender);

/**
 * @param {import("./api.js").Scope} scope
 * @param {import("./location.js").ViewLocation} location
 */
export async function renderFileList(scope, location) {
  const { paths } = await runCachedQuery("list_files", scope);
  if (getLocation().thread === scope.thread && !getLocation().path && paths.length > 0)
    replaceLocation({ path: paths[0] });
  const pattern = filter.value.toLowerCase();
  const matches = paths.filter((path) => path.toLowerCase().includes(pattern));
  const listed = matches.slice(0, MAX_LISTED_FILE_COUNT);
  if (!hasChanged(listed.join("\0"), matches.length, location.path)) return;
  const items = listed.map((path) => {
    const nameStart = path.lastIndexOf("/") + 1;
    const attributes = {
      class: "single-line",
      title: path,
      "aria-current": path === location.path,
    };
    const directory = createElement("span", { class: "muted" }, path.slice(0, nameStart));
    return createLink(
      { path, offset: undefined },
      attributes,
      `${path.slice(nameStart)} `,
      directory,
    );
  });
  if (matches.length === 0) items.push(createPlaceholder("No files"));
  if (matches.length > listed.length)
    items.push(
      createPlaceholder(
        `${(matches.length - listed.length).toLocaleString()} more: use the filter`,
      ),
    );
  getElement("files").replaceChildren(...items);
}
