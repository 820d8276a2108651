// The selected message: its chain up to the prompt, and the diffs of it and of its descendants.

import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { Change, FileEntry, Scope } from "./api";
import { Link, LoadState, MessageChain, PagedList, useLimit } from "./components";
import { useQuery } from "./loader";
import {
  getLocation,
  getMessageClickCount,
  getMessageGesture,
  locateFile,
  replaceLocation,
} from "./location";
import { CertaintyBadge } from "./origin";

const PAGE_SIZE = 20;
const LINE_CLASSES = { " ": "", "+": "inserted", "-": "deleted" };

function describeChange({ old, new: entry }: Change) {
  if (!entry) return "removed";
  const descriptions = [
    !old && "created",
    old && old.path !== entry.path && `renamed from ${old.path}`,
    old && old.mode !== entry.mode && `mode set to ${entry.mode}`,
    entry.blob && entry.blob !== old?.blob && "binary content written",
  ];
  return descriptions.filter(Boolean).join(", ");
}

/** With `isHeld`, only the version of `change` has it, so both links open that version. */
export function FileChange({ change, isHeld }: { change: Change; isHeld?: boolean }) {
  const { path, file } = (change.new ?? change.old) as FileEntry;
  const line = change.lines.find(([sign]) => sign !== " ")?.[1];
  const ownVersion = { ...locateFile(path, file, line), version: change.version.join(".") };
  return (
    <section class="change">
      <p class="summary">
        <Link
          class="file-link"
          to={isHeld ? ownVersion : locateFile(path, file, change.current_line)}
        >
          {path}
        </Link>
        <span>{describeChange(change)}</span>
        {change.certainty && change.certainty !== "exact" && (
          <CertaintyBadge certainty={change.certainty} />
        )}
        <Link class="version-link muted" to={ownVersion}>
          Open this version
        </Link>
      </p>
      <div class="diff">
        {change.lines.map(([sign, number, text]) => (
          <div key={sign + number} class={LINE_CLASSES[sign]} data-label={`${number} ${sign}`}>
            {text}
          </div>
        ))}
      </div>
      {change.is_truncated && (
        <p class="muted">Only the first {change.lines.length.toLocaleString()} lines are shown.</p>
      )}
    </section>
  );
}

function Changes({ scope, message }: { scope: Scope; message: string }) {
  const [limit, raiseLimit] = useLimit(PAGE_SIZE);
  const result = useQuery("list_changes", { message }, { ...scope, limit });
  const initialPath = useMemo(() => getLocation().path, [getMessageClickCount()]);
  // A newly selected message opens a file that it changed, unless the user has chosen a file for it.
  useLayoutEffect(() => {
    const { path, file } = getLocation();
    const entries = result.value?.items.flatMap((change) => change.new ?? change.old ?? []) ?? [];
    const isFileChosen =
      path !== undefined && (history.state !== getMessageGesture(message) || path !== initialPath);
    if (entries.length > 0 && !isFileChosen && !entries.some((entry) => entry.file === file))
      replaceLocation(locateFile(entries[0].path, entries[0].file));
  }, [result.value !== undefined, getMessageClickCount()]);
  return (
    <div id="changes">
      <PagedList
        result={result}
        emptyText="This message changed no file in this version."
        onMore={raiseLimit}
      >
        {(change) => (
          <FileChange
            key={`${change.version} ${(change.new ?? change.old)?.file}`}
            change={change}
          />
        )}
      </PagedList>
    </div>
  );
}

export function MessageDetails({ scope, message }: { scope: Scope; message: string }) {
  const chain = useQuery("get_chain", { message }, scope);
  const element = useRef<HTMLDivElement>(null);
  // A link in this panel disappears when it is followed, and its keyboard focus with it.
  useLayoutEffect(() => {
    if (document.activeElement === document.body) element.current?.focus({ preventScroll: true });
  }, [message]);
  return (
    <div id="message-details" ref={element} tabIndex={-1}>
      {chain.value && <MessageChain chain={chain.value} />}
      <LoadState result={chain} />
      {chain.value && <Changes key={message} scope={scope} message={message} />}
    </div>
  );
}
