// The origin of the selected character: the message that first wrote it, and then the one that moved it.

import type { Authorship, Cause, Certainty, IndexedCause, Scope, Trace } from "./api";
import {
  Badge,
  formatAuthorship,
  formatTime,
  joinDetails,
  LoadState,
  MessageChain,
  MessageLink,
} from "./components";
import { type Loaded, useQuery } from "./loader";

const CERTAINTY_TITLES = {
  exact: "The writer reported this message as the cause.",
  inferred: "This message is the only candidate, or the best one.",
  unknown: "No message could be chosen as the cause.",
};
const STATE_NOTES = {
  visible: "",
  deleted: "The selected character is deleted at this version.",
  elsewhere: "The selected character is in another file at this version.",
  unwritten: "The selected character has not been written at this version.",
};

export function CertaintyBadge({ certainty }: { certainty: Certainty }) {
  return <Badge kind={certainty} title={CERTAINTY_TITLES[certainty]}>{`${certainty} cause`}</Badge>;
}

export function CauseMessages({ cause, thread }: { cause: Cause | IndexedCause; thread?: string }) {
  return (
    <>
      <MessageChain chain={cause.chain} thread={thread} />
      {cause.candidates.length > 0 && (
        <div class="candidates">
          <p class="muted">Candidates</p>
          {cause.candidates.map((message) => (
            <MessageLink key={message.message} message={message} thread={thread} />
          ))}
        </div>
      )}
    </>
  );
}

function CauseSection(props: {
  id?: string;
  verb: string;
  authorship: Authorship;
  certainty: Certainty;
  cause?: Cause | IndexedCause;
  thread?: string;
}) {
  const { cause, thread } = props;
  return (
    <section id={props.id}>
      <p class="summary">
        <strong>
          {props.verb} by {formatAuthorship(props.authorship)}
        </strong>
        <CertaintyBadge certainty={props.certainty} />
        <span class="muted">
          {joinDetails(
            thread && `in thread ${thread}`,
            cause && "branch" in cause && `on ${cause.branch}`,
            formatTime(cause?.time),
            cause && `delta ${cause.delta}`,
          )}
        </span>
      </p>
      {cause && <CauseMessages cause={cause} thread={thread} />}
    </section>
  );
}

export function Origin({ scope, result }: { scope: Scope; result: Loaded<Trace> }) {
  const {
    moved_by,
    shortened_by,
    state = "visible",
    indexed_causes = [],
    warning,
  } = result.value ?? {};
  const origin = indexed_causes.length === 0 ? result.value?.origin : undefined;
  const isAmbiguous = indexed_causes.length > 1;
  const thread = origin?.cause ? undefined : origin?.thread;
  const foreign = useQuery(
    "get_cause",
    thread !== undefined && { thread, delta: origin?.delta },
    scope,
  );
  const cause = origin?.cause ?? foreign.value;
  return (
    <div id="origin" aria-live="polite">
      {state !== "visible" && <p class="note">{STATE_NOTES[state]}</p>}
      {shortened_by && (
        <CauseSection
          id="deleter"
          verb="Shortened"
          authorship={shortened_by.authorship}
          certainty={shortened_by.certainty}
          cause={shortened_by}
        />
      )}
      {origin && (
        <CauseSection
          id="writer"
          verb="Written"
          authorship={(cause ?? origin).authorship}
          certainty={origin.certainty}
          cause={cause}
          thread={thread}
        />
      )}
      {thread && <LoadState result={foreign} />}
      {indexed_causes.length > 0 && (
        <div id="writer">
          {indexed_causes.map((cause) => (
            <CauseSection
              key={`${cause.thread} ${cause.delta}`}
              verb={isAmbiguous ? "Possibly written" : "Written"}
              authorship={cause.authorship}
              certainty={isAmbiguous ? "unknown" : cause.certainty}
              cause={cause}
              thread={cause.thread}
            />
          ))}
        </div>
      )}
      {warning && <p class="note">Warning: {warning}</p>}
      {moved_by && (
        <CauseSection
          id="mover"
          verb="Moved or restored"
          authorship={moved_by.authorship}
          certainty={moved_by.certainty}
          cause={moved_by}
        />
      )}
      <LoadState result={result} />
    </div>
  );
}
