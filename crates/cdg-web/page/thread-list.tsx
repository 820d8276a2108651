// The threads that the user may read. A cluster also has their titles, and searches their prompts.

import { useLayoutEffect, useRef } from "preact/hooks";
import type { IndexAnswer, List } from "./api";
import {
  formatAuthorship,
  formatTime,
  joinDetails,
  Link,
  PagedList,
  useDebounce,
} from "./components";
import { useListPosition } from "./list-position";
import { useLoader, usePoll } from "./loader";
import { getNavigationCount, replaceLocation } from "./location";
import { postJson } from "./requests";
import { useCheckout } from "./status";

const FILTER_DELAY_MS = 200;
const INDEX_POLL_INTERVAL_MS = 2000;
const PAGE_SIZE = 50;
const LATEST_THREAD_COUNT = 5;
const SEARCHED_TITLE_COUNT = 2000;

/**
 * Polls the project index, so that a redacted or deleted text leaves the page. For the same reason,
 * a failure discards the previous answer.
 */
function useIndexAnswer(subject: unknown, query: object | false) {
  const { value, error } = usePoll(
    subject,
    query,
    async (signal) => (query ? postJson<IndexAnswer | null>("search", query, { signal }) : null),
    (answer) => answer !== null,
    INDEX_POLL_INTERVAL_MS,
  );
  return { value: error ? undefined : value, error };
}

type PageProps = { text: string; limit: number; onMore: () => void };

function Prompts({ text: words, limit, onMore }: PageProps) {
  const { value, error } = useIndexAnswer(words, { prompts: { words, limit: limit + 1 } });
  if (value === null) return null;
  const list = value && {
    items: value.prompts.slice(0, limit),
    has_more: value.prompts.length > limit,
  };
  return (
    <nav id="prompts" aria-label="Prompts">
      <h2>Prompts</h2>
      {value?.warning && <p class="note">Warning: {value.warning}</p>}
      <PagedList result={{ value: list, error }} emptyText="No prompts" onMore={onMore}>
        {({ thread, message, text, time, ...authorship }) => (
          <Link key={`${thread} ${message}`} class="card" to={{ thread, message }}>
            <p class="muted single-line">
              {joinDetails(thread, formatAuthorship(authorship), formatTime(time))}
            </p>
            <p class="text">{text}</p>
          </Link>
        )}
      </PagedList>
    </nav>
  );
}

function ThreadCard({ thread, title }: { thread: string; title?: string }) {
  return (
    <Link class="card" to={{ thread }}>
      <p class="single-line">{thread}</p>
      <p class="muted single-line">{title}</p>
    </Link>
  );
}

/** The threads that changed last. With `text`, those of them whose titles contain it. */
function LatestThreads({ text, limit, onMore }: PageProps) {
  const { value, error } = useIndexAnswer([text], {
    latest: { limit: text ? SEARCHED_TITLE_COUNT : LATEST_THREAD_COUNT },
  });
  const checkout = useCheckout();
  const titles =
    value?.titles ??
    (checkout && !text ? [[checkout.thread, "The working directory's thread"]] : []);
  const matches = titles.filter(([, title]) => title.toLowerCase().includes(text.toLowerCase()));
  const isIncomplete = titles.length >= SEARCHED_TITLE_COUNT;
  if (matches.length === 0 && !isIncomplete && !(text && error)) return null;
  const list = { items: matches.slice(0, limit), has_more: matches.length > limit };
  return (
    <nav id="latest-threads" aria-label="Latest threads">
      <h2>{text ? "Matching titles" : "Latest"}</h2>
      {isIncomplete && (
        <p class="note">
          Only the latest {SEARCHED_TITLE_COUNT.toLocaleString()} titles are searched.
        </p>
      )}
      <PagedList result={error ? { error } : { value: list }} emptyText="No titles" onMore={onMore}>
        {([thread, title]) => <ThreadCard key={thread} thread={thread} title={title} />}
      </PagedList>
    </nav>
  );
}

type NamePages = List<string> & { pageCount: number };

/** Appends pages of the names that contain `text` to `previous`, until it has `pageCount`. */
async function loadNames(text: string, pageCount: number, previous?: NamePages) {
  let list = previous ?? { items: [], has_more: true, pageCount: 0 };
  while (list.has_more && list.pageCount < pageCount) {
    const page = await postJson<List<string>>("threads", { text, after: list.items.at(-1) ?? "" });
    list = { ...page, items: [...list.items, ...page.items], pageCount: list.pageCount + 1 };
  }
  return list;
}

export function ThreadList({ search = "" }: { search?: string }) {
  const element = useRef<HTMLElement>(null);
  const { pageCounts, addPage, savePosition } = useListPosition(element, search);
  const input = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => {
    if (input.current && input.current.value.trim() !== search) input.current.value = search;
  }, [getNavigationCount()]);
  const debounce = useDebounce(FILTER_DELAY_MS);
  const result = useLoader<NamePages>([search], pageCounts.names, (_, previous) =>
    loadNames(search, pageCounts.names, previous),
  );
  const names = result.value?.items ?? [];
  const indexed = useIndexAnswer([search], names.length > 0 && { titles: names });
  const warning = indexed.error?.message ?? indexed.value?.warning;
  const titles = new Map(indexed.value?.titles);
  return (
    <section id="thread-list" class="page" ref={element} onClickCapture={savePosition}>
      <h2>Threads</h2>
      <input
        id="thread-filter"
        ref={input}
        type="search"
        placeholder="Search"
        aria-label="Filter threads"
        onInput={({ currentTarget: { value } }) =>
          debounce(() => replaceLocation({ search: value.trim() || undefined }))
        }
      />
      {warning && (
        <p id="title-warning" class="note">
          Titles may be missing: {warning}
        </p>
      )}
      <LatestThreads
        text={search}
        limit={pageCounts.titles * PAGE_SIZE}
        onMore={() => addPage("titles")}
      />
      <nav id="threads" aria-label="Threads">
        <h2>{search ? "Matching names" : "By name"}</h2>
        <PagedList
          result={result}
          emptyText={search ? "No matching names" : "No threads"}
          onMore={() => addPage("names")}
        >
          {(thread) => <ThreadCard key={thread} thread={thread} title={titles.get(thread)} />}
        </PagedList>
      </nav>
      {search && (
        <Prompts
          text={search}
          limit={pageCounts.prompts * PAGE_SIZE}
          onMore={() => addPage("prompts")}
        />
      )}
    </section>
  );
}
