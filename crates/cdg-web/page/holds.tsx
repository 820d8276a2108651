// The changes that a directory has on its disk, but that are held from the branch.

import type { Results } from "./api";
import { Badge, PagedList } from "./components";
import type { Loaded } from "./loader";
import { FileChange } from "./message-details";

export function Holds({
  result,
  onMore,
}: {
  result: Loaded<Results["list_holds"]>;
  onMore: () => void;
}) {
  return (
    <div id="holds" class="panel">
      <PagedList result={result} emptyText="No held changes" onMore={onMore}>
        {({ id, author, paths, reason, command, changes }) => (
          <article key={id} class="card">
            <p class="summary">
              <Badge kind="conflict">held</Badge>
              <strong>{author}</strong>
              <span>{paths.join(", ")}</span>
            </p>
            {reason && <p class="text">{reason}</p>}
            {changes.map((change) => (
              <FileChange key={(change.new ?? change.old)?.file} change={change} isHeld />
            ))}
            <p class="muted">
              In the root of any checkout, <code>{command}</code> accepts it. Add{" "}
              <code>--source HEAD</code> to drop it.
            </p>
          </article>
        )}
      </PagedList>
    </div>
  );
}
