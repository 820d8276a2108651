// The threads that the user may read.

import { useState } from "preact/hooks";
import type { List } from "./api";
import { Link, PagedList, useDebounce } from "./components";
import { useLoader } from "./loader";
import { postJson } from "./requests";

const FILTER_DELAY_MS = 200;

export function ThreadList() {
  const [filter, setFilter] = useState({ text: "", after: "" });
  const debounce = useDebounce(FILTER_DELAY_MS);
  const result = useLoader<List<string>>([filter.text], filter.after, async (_, previous) => {
    const { items, has_more } = await postJson<List<string>>("threads", filter);
    return { items: previous && filter.after ? [...previous.items, ...items] : items, has_more };
  });
  return (
    <section id="thread-list" class="page">
      <h2>Threads</h2>
      <input
        id="thread-filter"
        type="search"
        placeholder="Filter by name"
        aria-label="Filter threads"
        onInput={({ currentTarget: { value } }) =>
          debounce(() => setFilter({ text: value.trim(), after: "" }))
        }
      />
      <nav id="threads" aria-label="Threads">
        <PagedList
          result={result}
          emptyText="No threads"
          onMore={() => setFilter({ ...filter, after: result.value?.items.at(-1) ?? "" })}
        >
          {(thread) => (
            <Link key={thread} class="card single-line" to={{ thread }}>
              {thread}
            </Link>
          )}
        </PagedList>
      </nav>
    </section>
  );
}
