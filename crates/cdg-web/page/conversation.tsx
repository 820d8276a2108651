// A window of the transcript, with each message indented below its parent. The window is anchored to
// the message that the reader is at.

import { useMemo, useRef, useState } from "preact/hooks";
import type { Message, MessagePage, Scope } from "./api";
import { LoadState } from "./components";
import { useLoader } from "./loader";
import { getMessageClickCount, type ViewLocation } from "./location";
import { MessageCard } from "./message-card";
import { runQuery } from "./requests";
import { findAnchorCard, isReaderAtEnd, ScrollPanel, useScrollEffect } from "./scroll-panel";

const PAGE_SIZE = 24;
/** The most messages on each side of the anchor. */
const MAX_SIDE_COUNT = 150;

type ActionKind = "first" | "earlier" | "later" | "latest";

/** What a page was loaded for. `action` is the last button that the user pressed. */
interface PageRequest {
  scope: Scope;
  pin: string;
  canFollow: boolean;
  selectedMessage?: string;
  action?: { kind: ActionKind; time: number };
}
type LoadedPage = MessagePage & { request: PageRequest };

/**
 * Lists the rows in the order of the transcript, which is also the order of the pages and of arrival.
 * Only a parent moves, to precede its first child.
 */
function arrangeRows({ messages, ancestors }: MessagePage) {
  const byId = new Map([...ancestors, ...messages].map((message) => [message.message, message]));
  const rows: { message: Message; depth: number; isAncestor: boolean; distantParent?: Message }[] =
    [];
  const depths = new Map<Message, number>();
  /** The rows that the indentation shows as the parents of the next one. */
  const openRows: Message[] = [];
  const insertMessage = (message: Message) => {
    if (depths.has(message)) return;
    depths.set(message, 0);
    const parent = byId.get(message.parent ?? "");
    if (parent) insertMessage(parent);
    const depth = parent ? (depths.get(parent) ?? 0) + 1 : 0;
    const distantParent = openRows[depth - 1] === parent ? undefined : parent;
    depths.set(message, depth);
    openRows.length = distantParent ? 0 : depth;
    openRows[depth] = message;
    rows.push({ message, depth, isAncestor: ancestors.includes(message), distantParent });
  };
  // An ancestor without a child is a selected message that the version lacks.
  const parentIds = new Set([...byId.values()].map(({ parent }) => parent));
  const childlessAncestors = ancestors.filter(({ message }) => !parentIds.has(message));
  [...childlessAncestors, ...messages].forEach(insertMessage);
  return rows;
}

/** Returns the parameters of the window to load, or nothing if `previous` is still right. */
function chooseWindow(request: PageRequest, panel: HTMLElement, previous?: LoadedPage) {
  const { selectedMessage } = request;
  const action = request.action === previous?.request.action ? undefined : request.action?.kind;
  if (action === "first") return { before_count: 0, after_count: PAGE_SIZE };
  const isListed = previous?.messages.some(({ message }) => message === selectedMessage);
  const isSelectionElsewhere =
    selectedMessage && selectedMessage !== previous?.request.selectedMessage && !isListed;
  if (
    !previous?.messages.length ||
    previous.request.pin !== request.pin ||
    isSelectionElsewhere ||
    action === "latest"
  ) {
    const anchor = action === "latest" ? undefined : selectedMessage;
    return { anchor, before_count: anchor ? PAGE_SIZE / 2 : PAGE_SIZE, after_count: PAGE_SIZE / 2 };
  }
  if (!action && JSON.stringify(previous.request.scope) === JSON.stringify(request.scope))
    return undefined;
  if (!action && request.canFollow && !previous.has_later && isReaderAtEnd(panel))
    return { before_count: 2 * PAGE_SIZE, after_count: 0 };
  const ids = previous.messages.map(({ message }) => message);
  const index = Math.max(0, ids.indexOf(findAnchorCard(panel)?.dataset.message ?? ""));
  // A side that has reached its end leaves room for new messages.
  const getCount = (count: number, isRequested: boolean, hasMore: boolean) =>
    isRequested ? count + PAGE_SIZE : hasMore ? Math.min(count, MAX_SIDE_COUNT) : MAX_SIDE_COUNT;
  return {
    anchor: ids[index],
    before_count: getCount(index, action === "earlier", previous.has_earlier),
    after_count: getCount(ids.length - 1 - index, action === "later", previous.has_later),
  };
}

export function Conversation(props: {
  scope: Scope;
  location: ViewLocation;
  selectedMessage?: string;
  isVisible: boolean;
}) {
  const { scope, location, selectedMessage } = props;
  const element = useRef<HTMLDivElement>(null);
  const [action, setAction] = useState<PageRequest["action"]>();
  const canFollow =
    !selectedMessage && !location.message && action?.kind !== "later" && action?.kind !== "first";
  const request = {
    scope,
    canFollow,
    pin: `${location.version} ${location.branch}`,
    selectedMessage,
    action,
  };
  const result = useLoader<LoadedPage>(true, request, async (signal, previous) => {
    const parameters = chooseWindow(request, element.current as HTMLElement, previous);
    const page =
      previous && !parameters
        ? previous
        : await runQuery(
            "list_messages",
            { ...scope, ...parameters, selected: selectedMessage },
            signal,
          );
    return { ...page, request };
  });
  const page = result.value;
  const rows = useMemo(() => (page ? arrangeRows(page) : []), [page?.messages]);

  const selectedRow = rows.find((row) => row.message.message === selectedMessage);
  useScrollEffect(
    element,
    (panel) => {
      const card = panel.querySelector('[aria-current="true"]')?.getBoundingClientRect();
      if (!card) return;
      const { top, bottom, height } = panel.getBoundingClientRect();
      // A card that the user clicked stays under the pointer.
      const isVisible = location.character
        ? card.top >= top && card.bottom <= bottom
        : card.bottom > top && card.top < bottom;
      if (!isVisible) panel.scrollTop += card.top - top - Math.max(8, (height - card.height) / 2);
    },
    [selectedMessage, location.character, selectedRow?.isAncestor, getMessageClickCount()],
  );
  useScrollEffect(
    element,
    (panel) => {
      const kind = page?.request.action?.kind;
      if (kind === "first" || kind === "latest")
        panel.scrollTop = kind === "first" ? 0 : panel.scrollHeight;
    },
    [page?.request.action],
  );

  const renderButton = (kind: ActionKind) => (
    <button type="button" class="more" onClick={() => setAction({ kind, time: Date.now() })}>
      Show {kind} messages
    </button>
  );
  // Each update of the panel measures its layout, so updates without a change are skipped.
  return useMemo(
    () => (
      <ScrollPanel
        id="conversation"
        element={element}
        isVisible={props.isVisible}
        canFollow={canFollow}
      >
        {page?.has_earlier && (
          <div class="buttons">
            {renderButton("earlier")}
            {renderButton("first")}
          </div>
        )}
        {page &&
          rows.map((row) => (
            <MessageCard
              key={row.message.message}
              {...row}
              scope={page.request.scope}
              isSelected={row.message.message === selectedMessage}
            />
          ))}
        {page?.has_later && (
          <div class="buttons">
            {renderButton("later")}
            {renderButton("latest")}
          </div>
        )}
        {page && rows.length === 0 && <p class="placeholder">No messages at this version</p>}
        <LoadState result={result} />
      </ScrollPanel>
    ),
    [result, selectedMessage, props.isVisible],
  );
}
