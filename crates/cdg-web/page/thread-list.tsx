// The threads that the user may read. A cluster also has their titles, and searches their prompts.

import { useState } from "preact/hooks";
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
import { postJson } from "./requests";

const FILTER_DELAY_MS = 200;
const TITLE_RETRY_DELAY_MS = 2000;
const PROMPT_PAGE_SIZE = 50;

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

export function ThreadList() {
  const [filter, setFilter] = useState({ text: "", after: "" });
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
        type="search"
        placeholder="Search"
        aria-label="Filter threads"
        onInput={({ currentTarget: { value } }) =>
          debounce(() => setFilter({ text: value.trim(), after: "" }))
        }
      />
      {warning && (
        <p id="title-warning" class="note">
          Titles may be missing: {warning}
        </p>
      )}
      <nav id="threads" aria-label="Threads">
        <PagedList
          result={result}
          emptyText="No threads"
          onMore={() => setFilter({ ...filter, after: result.value?.items.at(-1) ?? "" })}
        >
          {(thread) => (
            <Link key={thread} class="card" to={{ thread }}>
              <p class="single-line">{thread}</p>
              <p class="muted single-line">{titles.get(thread)}</p>
            </Link>
          )}
        </PagedList>
      </nav>
      {filter.text && <Prompts words={filter.text} />}
    </section>
  );
}
