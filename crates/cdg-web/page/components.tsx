// Small components that several panels use.

import type { ComponentChildren, JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Authorship, Chain, List, Message } from "./api";
import type { Loaded } from "./loader";
import {
  formatLink,
  getMessageGesture,
  NO_CHARACTER,
  pushLocation,
  type ViewLocation,
} from "./location";

export const PENDING_TEXT = "The text of this message has not been downloaded yet.";
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export function formatTime(time?: number | null) {
  const date = new Date(time ?? Number.NaN);
  return Number.isNaN(date.getTime()) ? "" : TIME_FORMAT.format(date);
}

export function formatAuthorship({ author, relayed_by, restored_by }: Authorship) {
  return (
    author +
    (relayed_by ? ` (relayed by ${relayed_by})` : "") +
    (restored_by ? ` (restored by ${restored_by})` : "")
  );
}

export function joinDetails(...details: (string | false | null | undefined)[]) {
  return details.filter(Boolean).join(" · ");
}

/** Returns a function that runs its argument after `delayMs`, unless it is called again before. */
export function useDebounce(delayMs: number) {
  const timer = useRef<number>();
  useLayoutEffect(() => () => clearTimeout(timer.current), []);
  return (callback?: () => void) => {
    clearTimeout(timer.current);
    if (callback) timer.current = window.setTimeout(callback, delayMs);
  };
}

/** Returns the `limit` for a list, and a function that raises it by `pageSize`. */
export function useLimit(pageSize: number) {
  const [limit, setLimit] = useState(pageSize);
  return [limit, () => setLimit(limit + pageSize)] as const;
}

export function Link({
  to,
  gesture,
  ...attributes
}: { to: ViewLocation; gesture?: string } & JSX.HTMLAttributes<HTMLAnchorElement>) {
  const followLink = (event: MouseEvent) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    pushLocation(to, gesture);
  };
  return <a {...attributes} href={formatLink(to)} onClick={followLink} />;
}

export function Badge({
  kind,
  title,
  children,
}: {
  kind: string;
  title?: string;
  children?: string;
}) {
  return (
    <span class={`badge badge-${kind}`} title={title}>
      {children ?? kind}
    </span>
  );
}

/** Shows the error of a result, or that it is loading. */
export function LoadState({ result: { value, error } }: { result: Loaded<unknown> }) {
  if (error)
    return (
      <p class="placeholder failure" role="alert">
        {error.message}
      </p>
    );
  return value === undefined ? <p class="placeholder loading">Loading…</p> : null;
}

export function PagedList<Item>(props: {
  result: Loaded<List<Item>>;
  emptyText: string;
  onMore: () => void;
  children: (item: Item, index: number, items: Item[]) => ComponentChildren;
}) {
  const list = props.result.value;
  return (
    <>
      {list?.items.map(props.children)}
      {list?.items.length === 0 && <p class="placeholder">{props.emptyText}</p>}
      {list?.has_more && (
        <button type="button" class="more" onClick={props.onMore}>
          Show more
        </button>
      )}
      <LoadState result={props.result} />
    </>
  );
}

/** A one-line link to a message. `thread` is set if that is not the open thread. */
export function MessageLink({
  message: { message, role, text },
  thread,
}: {
  message: Message;
  thread?: string;
}) {
  return (
    <Link
      class="cause"
      to={thread ? { thread, message } : { ...NO_CHARACTER, message }}
      gesture={getMessageGesture(message)}
      title={text}
    >
      <Badge kind={role} />
      <span class="single-line">{text ?? PENDING_TEXT}</span>
    </Link>
  );
}

export function MessageChain({
  chain: { messages, omitted_count },
  thread,
}: {
  chain: Chain;
  thread?: string;
}) {
  const links = messages.map((message) => (
    <MessageLink key={message.message} message={message} thread={thread} />
  ));
  if (omitted_count > 0)
    links.splice(
      -1,
      0,
      <p key="omitted" class="muted">
        {omitted_count.toLocaleString()} more messages
      </p>,
    );
  return <div class="chain">{links}</div>;
}
