// The comments and the conflicts of all files.

import type { Conflict, Scope } from "./api";
import { Badge, formatAuthorship, joinDetails, Link, PagedList, useLimit } from "./components";
import { useQuery } from "./loader";
import { locateFile } from "./location";
import { CauseMessages, CertaintyBadge } from "./origin";

const COMMENT_PAGE_SIZE = 100;
const CONFLICT_PAGE_SIZE = 10;

function LineLink({ path, file, line }: { path: string; file?: string; line: number | null }) {
  return (
    <Link class="file-link" to={{ ...locateFile(path, file, line), message: undefined }}>
      {line ? `${path}:${line}` : path}
    </Link>
  );
}

function Quote({ text }: { text: string }) {
  return text ? <pre class="quote">{text}</pre> : <p class="quote muted">No text</p>;
}

export function Comments({ scope }: { scope: Scope }) {
  const [limit, raiseLimit] = useLimit(COMMENT_PAGE_SIZE);
  const result = useQuery("list_comments", {}, { ...scope, limit });
  return (
    <div id="comments" class="panel">
      <PagedList result={result} emptyText="No comments at this version" onMore={raiseLimit}>
        {({ comment, file, path, line, text, authorship, quote, is_deleted }) => (
          <article key={comment} class="card">
            <p class="summary">
              <strong>{formatAuthorship(authorship)}</strong>
              <LineLink path={path} file={file ?? undefined} line={line} />
              {is_deleted && (
                <Badge kind="conflict">{line ? "text deleted" : "file removed or binary"}</Badge>
              )}
            </p>
            {quote && <Quote text={quote} />}
            <p class="text">{text}</p>
          </article>
        )}
      </PagedList>
    </div>
  );
}

function ConflictCard({
  conflict: { kind, path, line, base, merged, sides },
}: {
  conflict: Conflict;
}) {
  return (
    <article class="card">
      <p class="summary">
        <Badge kind="conflict">{kind.replace("_", " ")}</Badge>
        <LineLink path={path} line={line} />
      </p>
      {base !== null && (
        <section class="base">
          <strong>Base</strong>
          <Quote text={base} />
        </section>
      )}
      {sides.map(({ cause, action, line, text }) => (
        <section key={cause.delta} class="side">
          <p class="summary">
            <strong>{formatAuthorship(cause.authorship)}</strong>
            <span class="muted">
              {joinDetails(`on ${cause.branch}`, line !== null && `line ${line}`)}
            </span>
            {cause.certainty !== "exact" && <CertaintyBadge certainty={cause.certainty} />}
          </p>
          {text === null ? <p>{action}</p> : <Quote text={text} />}
          <CauseMessages cause={cause} />
        </section>
      ))}
      {merged !== null && (
        <section class="merged">
          <strong>Merged</strong>
          <Quote text={merged} />
        </section>
      )}
    </article>
  );
}

export function Conflicts({ scope }: { scope: Scope }) {
  const [limit, raiseLimit] = useLimit(CONFLICT_PAGE_SIZE);
  const result = useQuery("list_conflicts", {}, { ...scope, limit });
  const keyCounts = new Map<string, number>();
  // A line number is no key, because edits change it. Two deltas can conflict in several regions.
  const createKey = ({ kind, path, sides }: Conflict) => {
    const key = [kind, path, ...sides.map((side) => side.cause.delta)].join();
    keyCounts.set(key, (keyCounts.get(key) ?? 0) + 1);
    return `${key} ${keyCounts.get(key)}`;
  };
  return (
    <div id="conflicts" class="panel">
      <PagedList result={result} emptyText="No conflicts at this version" onMore={raiseLimit}>
        {(conflict) => <ConflictCard key={createKey(conflict)} conflict={conflict} />}
      </PagedList>
    </div>
  );
}
