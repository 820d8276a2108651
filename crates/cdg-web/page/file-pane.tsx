// The open file, with marks for the selection, the selected message's text, comments and conflicts.

import { type MutableRef, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Scope } from "./api";
import { CodeView, type Layer, type Mark } from "./code-view";
import { Link, useDebounce } from "./components";
import { type FileContent, useFileContent } from "./file-content";
import { useLoader } from "./loader";
import {
  getMessageClickCount,
  isHistoryTraversal,
  locateFile,
  replaceLocation,
  type ViewLocation,
} from "./location";
import { runQuery } from "./requests";
import type { CharacterSelection } from "./selection";

const TITLE_SUFFIXES = {
  text: "",
  binary: " (binary file)",
  missing: " (absent at this version)",
  removed: " (removed)",
};
/** Longer than the interval at which a held key repeats. */
const KEYBOARD_DELAY_MS = 60;
const KEYBOARD_GESTURE = "arrow keys";

/**
 * Shows the marks of `source` if it has the file and the version of `content`. Until then the
 * previous marks stay, and follow their text.
 */
function useMarks<Source extends { scope: Scope; file?: string }>(
  view: CodeView | undefined,
  content: FileContent | undefined,
  layer: Layer,
  source: Source | undefined,
  listMarks: (source: Source) => Mark[],
  onShown?: (marks: Mark[]) => void,
) {
  useLayoutEffect(() => {
    if (!source || content?.kind !== "text" || source.file !== content.file)
      view?.setMarks(layer, []);
    else if (source.scope.version.join() === content.scope.version.join()) {
      const marks = listMarks(source);
      view?.setMarks(layer, marks);
      onShown?.(marks);
    }
  }, [view, content, source, getMessageClickCount()]);
}

export function FilePane({
  scope,
  location,
  selection,
  codeView,
}: {
  scope: Scope;
  location: ViewLocation;
  selection: CharacterSelection;
  codeView: MutableRef<CodeView | undefined>;
}) {
  const { value: content, error } = useFileContent(scope, location);
  const host = useRef<HTMLDivElement>(null);
  const [view, setView] = useState<CodeView>();
  const debounce = useDebounce(KEYBOARD_DELAY_MS);
  useLayoutEffect(() => {
    const view = new CodeView(host.current as HTMLElement, ({ scope, path }, range, isKeyboard) => {
      const selectRange = (gesture?: string) =>
        selection.selectRange({ ...range, scope, path, gesture });
      debounce(isKeyboard ? () => selectRange(KEYBOARD_GESTURE) : undefined);
      if (!isKeyboard) selectRange();
    });
    codeView.current = view;
    setView(view);
    return () => view.destroyView();
  }, []);
  useLayoutEffect(() => view?.showContent(content), [view, content]);

  const { hasCharacter, message } = selection;
  // Each selection is scrolled to once, so that later edits leave the reader's position alone.
  const selectionKey = [content?.file, location.character, message].join();
  const isRevealed = useRef(false);
  useLayoutEffect(() => {
    isRevealed.current = false;
  }, [selectionKey, getMessageClickCount()]);
  const lastRevealedKeys = useMemo(() => new Map<string | undefined, string>(), []);
  const revealOnce = (marks: Mark[]) => {
    if (isRevealed.current) return;
    isRevealed.current = true;
    // Back to a file with the same selection returns to the position at which the reader left it.
    if (!isHistoryTraversal() || lastRevealedKeys.get(content?.file) !== selectionKey)
      view?.revealMarks(marks);
    if (marks.length > 0) lastRevealedKeys.set(content?.file, selectionKey);
    if (hasCharacter && marks.length > 0 && history.state !== KEYBOARD_GESTURE)
      view?.moveCursor(marks[0]);
  };
  const isCurrent =
    content?.path === location.path && content?.scope.version.join() === scope.version.join();
  useLayoutEffect(() => {
    if (!isCurrent || location.line === undefined) return;
    isRevealed.current = true;
    view?.revealLine(Number.parseInt(location.line, 10));
    replaceLocation({ line: undefined });
  }, [isCurrent, location.line]);

  const source = {
    scope: content?.scope ?? scope,
    file: content?.kind === "text" ? content.file : undefined,
  };
  const parameters = { ...source.scope, path: content?.path };
  const changes = useLoader(
    source.file && message && [source.file, message, hasCharacter],
    parameters,
    async (signal) => ({
      ...source,
      ranges: await runQuery(
        "list_changed_ranges",
        { ...parameters, message, has_descendants: !hasCharacter },
        signal,
      ),
    }),
  );
  const annotations = useLoader(
    source.file,
    parameters,
    async (signal) => ({
      ...source,
      ...(await runQuery("list_annotated_ranges", parameters, signal)),
    }),
    { isBackground: true },
  );
  useMarks(
    view,
    content,
    "selection",
    selection.trace.value,
    ({ offset }) => (offset === null ? [] : [{ offset, length: 1 }]),
    revealOnce,
  );
  useMarks(
    view,
    content,
    "change",
    changes.value,
    ({ ranges }) => ranges,
    hasCharacter ? undefined : revealOnce,
  );
  useMarks(view, content, "comment", annotations.value, ({ comments }) =>
    comments.map((comment) => ({ ...comment, title: `${comment.author}: ${comment.text}` })),
  );
  useMarks(view, content, "conflict", annotations.value, ({ conflicts }) =>
    conflicts.map((conflict) => ({ ...conflict, title: "Concurrent edits conflict here" })),
  );

  return (
    <>
      <h2 id="file-path" class={error && "failure"}>
        {error
          ? `${location.path}: ${error.message}`
          : content
            ? content.path + TITLE_SUFFIXES[content.kind]
            : (location.path ?? "No file")}
        {!error && content?.is_path_reused && (
          <>
            {" "}
            <Link class="inline-link" to={locateFile(content.path)}>
              Open the file that has this path now
            </Link>
          </>
        )}
        {!error && content?.last_version && (
          <>
            {" "}
            <Link class="inline-link" to={{ version: content.last_version.join(".") }}>
              Show its last text
            </Link>
          </>
        )}
      </h2>
      {content?.kind === "text" && (
        <button
          id="find"
          type="button"
          title="Find in this file"
          onClick={() => view?.openSearch()}
        >
          Find
        </button>
      )}
      <div
        id="code"
        ref={host}
        class={error && content?.path !== location.path ? "concealed" : undefined}
      />
    </>
  );
}
