// The text of the open file. A file that was read before is updated by splices, which the server
// derives from character identities, so every position in it can follow its character.

import { ChangeSet, Text } from "@codemirror/state";
import { useMemo } from "preact/hooks";
import type { FileResult, Scope } from "./api";
import { useLoader } from "./loader";
import { getLocation, replaceLocation, type ViewLocation } from "./location";
import { runQuery } from "./requests";

const MAX_CACHED_FILE_COUNT = 16;

/** Converts between the server's Unicode scalar values and the browser's UTF-16 code units. */
class OffsetMap {
  /** The UTF-16 index of each surrogate pair. */
  readonly #pairs: number[];

  constructor(text: string) {
    this.#pairs = Array.from(text.matchAll(/[\ud800-\udbff]/g), (match) => match.index);
  }

  #countPairs(isBefore: (index: number, number: number) => boolean) {
    let [low, high] = [0, this.#pairs.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (isBefore(this.#pairs[middle], middle)) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  convertToIndex(offset: number) {
    return offset + this.#countPairs((index, number) => index - number < offset);
  }

  convertToOffset(index: number) {
    return index - this.#countPairs((pairIndex) => pairIndex < index);
  }
}

export interface FileContent
  extends Pick<
    FileResult,
    "kind" | "path" | "file" | "is_path_reused" | "is_continuation" | "last_version"
  > {
  scope: Scope;
  text: Text;
  offsets: OffsetMap;
  /** How `text` derives from the text that was read before it. */
  update?: { base: Text; changes: ChangeSet };
}

function applySplices(
  { text: base, offsets }: FileContent,
  splices: NonNullable<FileResult["splices"]>,
) {
  let shift = 0;
  const replacements = splices.map(([offset, deleteCount, insert]) => {
    const start = offset - shift;
    shift += new OffsetMap(insert).convertToOffset(insert.length) - deleteCount;
    return {
      from: offsets.convertToIndex(start),
      to: offsets.convertToIndex(start + deleteCount),
      insert,
    };
  });
  const changes = ChangeSet.of(replacements, base.length, "\n");
  const text = changes.apply(base);
  return { text, offsets: new OffsetMap(text.toString()), update: { base, changes } };
}

async function readContent(
  scope: Scope,
  target: ViewLocation,
  signal: AbortSignal,
  cached?: FileContent,
): Promise<FileContent> {
  const base = cached?.scope.redactionCount === scope.redactionCount ? cached : undefined;
  const isTarget = base?.file === target.file || base?.path === target.path;
  if (base && isTarget && JSON.stringify(base.scope) === JSON.stringify(scope)) return base;
  const {
    text = "",
    splices,
    ...entry
  } = await runQuery(
    "read_file",
    { ...scope, ...target, base: base && [base.file, base.scope.version] },
    signal,
  );
  if (base && splices)
    return { ...base, ...entry, scope, ...(splices.length > 0 && applySplices(base, splices)) };
  return { ...entry, scope, text: Text.of(text.split("\n")), offsets: new OffsetMap(text) };
}

/** Reads the file of `location`, and keeps the location's `path` and `file` up to date. */
export function useFileContent(scope: Scope, { path, file }: ViewLocation) {
  const cache = useMemo(() => new Map<string | undefined, FileContent>(), []);
  return useLoader(Boolean(path || file), [scope, path, file], async (signal) => {
    const content = await readContent(scope, { path: path ?? "", file }, signal, cache.get(file));
    if (content.kind === "text") {
      cache.delete(file ?? content.file);
      cache.set(file ?? content.file, content);
      if (cache.size > MAX_CACHED_FILE_COUNT) cache.delete(cache.keys().next().value);
    }
    const current = getLocation();
    if (!signal.aborted && current.path === path && current.file === file) {
      // The location keeps its file while an older version shows another one at that path.
      // A selected character stays in its file until the selection follows it.
      const isReplaced = !file || (content.is_continuation && !current.character);
      replaceLocation({ path: content.path || undefined, file: isReplaced ? content.file : file });
    }
    return content;
  });
}
