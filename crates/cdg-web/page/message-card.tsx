// One message in the conversation.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Message, Scope } from "./api";
import {
  Badge,
  formatAuthorship,
  formatTime,
  LoadState,
  MessageLink,
  PENDING_TEXT,
} from "./components";
import { useLoader } from "./loader";
import { getMessageGesture, NO_CHARACTER, pushLocation } from "./location";
import { runQuery } from "./requests";

const MAX_INDENT_DEPTH = 6;

/** Appends streamed text to its node, because replacing the node's data would clear selected text. */
function StreamedText({ text }: { text: string }) {
  const element = useRef<HTMLParagraphElement>(null);
  useLayoutEffect(() => {
    const node = (element.current?.firstChild ?? element.current?.appendChild(new Text())) as Text;
    const keptText = node.data.replace(/…$/, "");
    const keptLength = text.startsWith(keptText) ? keptText.length : 0;
    node.replaceData(keptLength, node.length, text.slice(keptLength));
  }, [text]);
  return <p class="text" ref={element} />;
}

export function MessageCard(props: {
  scope: Scope;
  message: Message;
  depth: number;
  isAncestor: boolean;
  /** The parent, if the indentation does not show it. */
  distantParent?: Message;
  isSelected: boolean;
}) {
  const { message, role, authorship, time, text, byte_count, is_truncated } = props.message;
  const [isExpanded, setExpanded] = useState(false);
  const full = useLoader(
    isExpanded && is_truncated,
    [byte_count, props.scope.redactionCount],
    (signal) => runQuery("get_message", { ...props.scope, message }, signal),
  );
  const card = useRef<HTMLElement>(null);
  const toggleText = async () => {
    setExpanded(!isExpanded);
    if (!isExpanded) return;
    // The reader was at the end of the long text, which is now far below the card.
    await new Promise(requestAnimationFrame);
    card.current?.scrollIntoView({ block: "nearest" });
  };
  const selectMessage = () =>
    pushLocation({ ...NO_CHARACTER, message }, getMessageGesture(message));
  const handleClick = ({ target, currentTarget }: MouseEvent) => {
    const selection = getSelection();
    const hasSelectedText =
      selection?.type === "Range" && (currentTarget as Element).contains(selection.anchorNode);
    if (!hasSelectedText && !(target as Element).closest("a, button")) selectMessage();
  };
  return (
    <article
      ref={card}
      class={props.isAncestor ? "card message ancestor" : "card message"}
      style={{ "--depth": Math.min(props.depth, MAX_INDENT_DEPTH) }}
      // biome-ignore lint/a11y/noNoninteractiveTabindex: the text of a button could not be selected.
      tabIndex={0}
      data-message={message}
      aria-current={props.isSelected}
      onClick={handleClick}
      onKeyDown={({ key, target, currentTarget }) =>
        key === "Enter" && target === currentTarget && selectMessage()
      }
    >
      {props.distantParent && <MessageLink message={props.distantParent} />}
      <div class="card-header">
        <Badge kind={role} />
        <strong class="single-line" title={formatAuthorship(authorship)}>
          {formatAuthorship(authorship)}
        </strong>
        <span class="muted">{formatTime(time)}</span>
      </div>
      {text === undefined ? (
        <p class="text muted">{PENDING_TEXT}</p>
      ) : (
        <StreamedText text={full.value?.text ?? text} />
      )}
      {is_truncated && isExpanded && <LoadState result={full} />}
      {is_truncated && (
        <button type="button" onClick={toggleText}>
          {isExpanded ? "Show less" : "Show the full message"}
        </button>
      )}
      {props.isAncestor && <p class="gap muted">The messages around this one are not shown.</p>}
    </article>
  );
}
