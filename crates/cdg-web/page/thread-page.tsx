// One thread: its files, the open file, the selection's details, the side panels and the timeline.

import { useLayoutEffect, useRef } from "preact/hooks";
import { Comments, Conflicts } from "./annotations";
import type { Scope, Status } from "./api";
import { BranchGraph } from "./branch-graph";
import type { CodeView } from "./code-view";
import { Badge, Link, LoadState, useLimit } from "./components";
import { Conversation } from "./conversation";
import { FileList } from "./file-list";
import { FilePane } from "./file-pane";
import { Holds } from "./holds";
import { useLoader, useQuery } from "./loader";
import { replaceLocation, type ViewLocation } from "./location";
import { MessageDetails } from "./message-details";
import { Origin } from "./origin";
import { runQuery } from "./requests";
import { useSelection } from "./selection";
import { useCheckout, useStatus } from "./status";
import { Timeline } from "./timeline";

const TABS = ["conversation", "comments", "conflicts", "holds", "branches"];
const HOLD_PAGE_SIZE = 10;

/** Edits on disk reach only the working directory's branch, so a live view of another one says so. */
function CheckoutNotice({ thread, location }: { thread: string; location: ViewLocation }) {
  const checkout = useCheckout();
  if (!checkout || location.version) return null;
  if (checkout.unrecorded_head)
    return (
      <p id="checkout" class="note" role="status">
        Git has checked out {checkout.unrecorded_head}. This page shows the files from before that,
        until the first edit or prompt there.
      </p>
    );
  if (checkout.thread === thread && checkout.branch === location.branch) return null;
  return (
    <p id="checkout" class="note" role="status">
      The working directory is on{" "}
      <Link
        class="inline-link"
        to={{ thread: checkout.thread, branch: checkout.branch, path: location.path }}
      >
        branch {checkout.branch} of {checkout.thread}
      </Link>
      .
    </p>
  );
}

export function ThreadPage({ thread, location }: { thread: string; location: ViewLocation }) {
  const { version, message, path } = location;
  // In a link with a path and no branch, the message need not be on the branch that was viewed.
  const link = { version: version?.split(".") ?? [], message: path ? undefined : message };
  const isBranchImplied = location.branch === undefined && Boolean(version || link.message);
  const implied = useQuery("find_branch", isBranchImplied && link, { thread });
  const branch = isBranchImplied ? implied.value : (location.branch ?? "main");
  useLayoutEffect(() => replaceLocation({ branch }), [branch, location.branch]);
  const { branch: polledBranch, status, problem } = useStatus(thread, branch);
  // A location on another branch waits for its head, so that its offset is not resolved at this one.
  const shownLocation = useRef(location);
  if (branch === polledBranch) shownLocation.current = { ...location, branch };
  return (
    <>
      {branch !== undefined && status ? (
        <ThreadView
          thread={thread}
          location={shownLocation.current}
          status={status}
          isCurrent={!problem}
        />
      ) : (
        !problem && <LoadState result={{ error: implied.error }} />
      )}
      {status && <CheckoutNotice thread={thread} location={shownLocation.current} />}
      {problem && (
        <p id="error" class="banner" role="alert">
          {problem}
        </p>
      )}
    </>
  );
}

function ThreadView(props: {
  thread: string;
  location: ViewLocation;
  status: Status;
  isCurrent: boolean;
}) {
  const { thread, location, status } = props;
  const scope: Scope = {
    thread,
    version: location.version?.split(".") ?? status.head,
    redactionCount: status.redaction_count,
    hasTranscripts: status.pending_transcript_bytes === 0,
  };
  const selection = useSelection(scope, location);
  const { message } = selection;
  const codeView = useRef<CodeView>();
  const [holdLimit, raiseHoldLimit] = useLimit(HOLD_PAGE_SIZE);
  const tab = TABS.find((tab) => tab === location.tab) ?? TABS[0];
  const holdQuery = { thread, branch: location.branch, limit: tab === "holds" ? holdLimit : 0 };
  const holds = useLoader(
    holdQuery,
    [status.delta_count, status.redaction_count],
    (signal) => runQuery("list_holds", holdQuery, signal),
    { isBackground: true },
  );
  const holdCount = holds.value?.count;
  return (
    <main id="thread">
      <FileList scope={scope} location={location} />
      <section id="file-pane">
        <FilePane scope={scope} location={location} selection={selection} codeView={codeView} />
        <div id="details">
          {selection.hasCharacter ? (
            <Origin scope={scope} result={selection.trace} />
          ) : message ? (
            <MessageDetails scope={scope} message={message} />
          ) : (
            <p class="placeholder">
              Click a character or a line number to see the message that caused it, or a message to
              see what it changed.
            </p>
          )}
        </div>
      </section>
      <aside id="side-pane">
        <nav id="tabs" aria-label="Panels">
          {TABS.map((name) => (
            <Link key={name} class="tab" to={{ tab: name }} aria-current={name === tab}>
              {name}
              {name === "holds" && Boolean(holdCount) && (
                <Badge kind="conflict">{`${holdCount}`}</Badge>
              )}
            </Link>
          ))}
        </nav>
        <div id="panels">
          <Conversation
            scope={scope}
            location={location}
            selectedMessage={message}
            isVisible={tab === "conversation"}
          />
          {tab === "comments" && <Comments scope={scope} />}
          {tab === "conflicts" && <Conflicts scope={scope} />}
          {tab === "holds" && <Holds result={holds} onMore={raiseHoldLimit} />}
          {tab === "branches" && <BranchGraph thread={thread} deltaCount={status.delta_count} />}
        </div>
        {!scope.hasTranscripts && (
          <p id="transcript-progress" class="muted" role="status">
            Transcripts: {Math.ceil(status.pending_transcript_bytes / 1000).toLocaleString()} kB
            left to download
          </p>
        )}
      </aside>
      <Timeline
        scope={scope}
        location={location}
        status={status}
        isCurrent={props.isCurrent}
        getLine={() => codeView.current?.getCenterLine()}
      />
    </main>
  );
}
