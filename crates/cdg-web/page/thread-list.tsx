// The threads that the user may read. A cluster also has their titles, and searches their prompts.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { IndexAnswer, List } from "./api";
import {
  formatAuthorship,
  formatTime,
  joinDetails,
  Link,
  PagedList,
  useDebounce,
  useLimit,
} from "./components";
import { useLoader, usePoll } from "./loader";
import { getNavigationCount, replaceLocation } from "./location";
import { postJson } from "./requests";
import { useCheckout } from "./status";

const FILTER_DELAY_MS = 200;
const TITLE_RETRY_DELAY_MS = 2000;
const PROMPT_PAGE_SIZE = 50;
const LATEST_THREAD_COUNT = 5;
const SEARCHED_TITLE_COUNT = 2000;

function Prompts({ words }: { words: string }) {
  const [limit, raiseLimit] = useLimit(PROMPT_PAGE_SIZE);
  const { value, error } = useLoader(words, limit, () =>
    postJson<IndexAnswer | null>("search", { prompts: { words, limit: limit + 1 } }),
  );
  if (value === null) return null;
  const list = value && {
    items: value.prompts.slice(0, limit),
    has_more: value.prompts.length > limit,
  };
  return (
    <nav id="prompts" aria-label="Prompts">
      <h2>Prompts</h2>
      {value?.warning && <p class="note">Warning: {value.warning}</p>}
      <PagedList result={{ value: list, error }} emptyText="No prompts" onMore={raiseLimit}>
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
function LatestThreads({ text }: { text: string }) {
  const limit = text ? SEARCHED_TITLE_COUNT : LATEST_THREAD_COUNT;
  const { value } = useLoader(limit, [], () =>
    postJson<IndexAnswer | null>("search", { latest: { limit } }),
  );
  const checkout = useCheckout();
  const titles =
    value?.titles ??
    (checkout && !text ? [[checkout.thread, "The working directory's thread"]] : []);
  const matches = titles.filter(([, title]) => title.toLowerCase().includes(text.toLowerCase()));
  if (matches.length === 0) return null;
  return (
    <nav id="latest-threads" aria-label="Latest threads">
      <h2>{text ? "Matching titles" : "Latest"}</h2>
      {matches.slice(0, text ? PROMPT_PAGE_SIZE : undefined).map(([thread, title]) => (
        <ThreadCard key={thread} thread={thread} title={title} />
      ))}
    </nav>
  );
}

export function ThreadList({ search = "" }: { search?: string }) {
  const [page, setPage] = useState({ text: "", after: "" });
  const filter = page.text === search ? page : { text: search, after: "" };
  const input = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => {
    if (input.current && input.current.value.trim() !== search) input.current.value = search;
  }, [getNavigationCount()]);
  const debounce = useDebounce(FILTER_DELAY_MS);
  const result = useLoader<List<string>>([filter.text], filter.after, async (_, previous) => {
    const { items, has_more } = await postJson<List<string>>("threads", filter);
    return { items: previous && filter.after ? [...previous.items, ...items] : items, has_more };
  });
  const names = result.value?.items ?? [];
  const indexed = usePoll(
    names,
    async () =>
      names.length > 0 ? postJson<IndexAnswer | null>("search", { titles: names }) : null,
    (answer) => Boolean(answer?.warning),
    TITLE_RETRY_DELAY_MS,
  );
  const warning = indexed.error?.message ?? indexed.value?.warning;
  const titles = new Map(indexed.value?.titles);
  return (
    <section id="thread-list" class="page">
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
      <LatestThreads text={search} />
      <nav id="threads" aria-label="Threads">
        <h2>{search ? "Matching names" : "By name"}</h2>
        <PagedList
          result={result}
          emptyText="No threads"
          onMore={() => setPage({ ...filter, after: result.value?.items.at(-1) ?? "" })}
        >
          {(thread) => <ThreadCard key={thread} thread={thread} title={titles.get(thread)} />}
        </PagedList>
      </nav>
      {filter.text && <Prompts words={filter.text} />}
    </section>
  );
}
