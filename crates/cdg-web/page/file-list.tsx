// The files of the displayed version, under the full paths of their directories.

import { Fragment } from "preact";
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { FileEntry, Scope } from "./api";
import { Link, PagedList, useLimit } from "./components";
import { useQuery } from "./loader";
import { locateFile, replaceLocation, type ViewLocation } from "./location";

const PAGE_SIZE = 200;

function addDirectory(entry: FileEntry) {
  return { ...entry, directory: entry.path.slice(0, entry.path.lastIndexOf("/") + 1) };
}

export function FileList({ scope, location }: { scope: Scope; location: ViewLocation }) {
  const [filter, setFilter] = useState("");
  const [limit, raiseLimit] = useLimit(PAGE_SIZE);
  const { value, error } = useQuery("list_files", {}, { ...scope, filter, limit });
  const defaultEntry =
    location.path || location.file || location.message ? undefined : value?.items[0];
  useLayoutEffect(() => {
    if (defaultEntry) replaceLocation(locateFile(defaultEntry.path, defaultEntry.file));
  }, [defaultEntry]);
  // The message of a selected character does not carry over to another file.
  const message = location.character ? undefined : location.message;
  const links = useMemo(
    () => (
      <PagedList
        result={{ error, value: value && { ...value, items: value.items.map(addDirectory) } }}
        emptyText="No files"
        onMore={raiseLimit}
      >
        {({ file, path, directory }, index, entries) => (
          <Fragment key={file}>
            {directory && directory !== entries[index - 1]?.directory && (
              <h3>{directory.split(/(?<=\/)/).flatMap((name) => [name, <wbr />])}</h3>
            )}
            <Link
              to={{ ...locateFile(path, file), message }}
              class={directory && "nested"}
              title={path}
              aria-current={path === location.path}
            >
              {path.slice(directory.length)}
            </Link>
          </Fragment>
        )}
      </PagedList>
    ),
    [value, error, message, location.path, location.branch, location.version, location.tab],
  );
  return (
    <aside id="file-list">
      <input
        id="file-filter"
        type="search"
        placeholder="Filter files"
        aria-label="Filter files"
        onInput={(event) => setFilter(event.currentTarget.value)}
      />
      <nav id="files" aria-label="Files">
        {links}
        {value?.removed.map(({ file, path, last_version }) => (
          <Link
            key={file}
            class="removed"
            title={path}
            to={{ ...locateFile(path, file), version: last_version.join(".") }}
          >
            {path} (removed)
          </Link>
        ))}
      </nav>
    </aside>
  );
}
