// The choice of branch and version. Each step of the slider is one run, and the last follows the head.

import { useMemo, useRef, useState } from "preact/hooks";
import type { Scope, Status } from "./api";
import { Badge, formatAuthorship, formatTime, joinDetails } from "./components";
import { useLoader, useQuery } from "./loader";
import { formatLink, getNavigationCount, pushLocation, type ViewLocation } from "./location";
import { runQuery } from "./requests";

/** Browsers limit the rate of changes to their history. */
const STEP_INTERVAL_MS = 100;

export function Timeline(props: {
  scope: Scope;
  location: ViewLocation;
  status: Status;
  isCurrent: boolean;
  getLine: () => number | undefined;
}) {
  const {
    scope,
    location,
    status: { head, branches },
    isCurrent,
  } = props;
  const { value: position, error } = useQuery("get_history_step", {}, { ...scope, head });
  const lastIndex = Math.max(0, (position?.step_count ?? 0) - 1);
  const gesture = useRef("slider");
  const startGesture = () => {
    gesture.current = `slider ${Date.now()}`;
  };

  // The slider stays where the user put it until another navigation, or until it reaches the end.
  const [request, setRequest] = useState<{ index: number; time: number }>();
  const requestNavigationCount = useRef(-1);
  useLoader(true, request, async (signal) => {
    if (!request || requestNavigationCount.current !== getNavigationCount()) return;
    const { step } = await runQuery(
      "get_history_step",
      { ...scope, head, index: request.index },
      signal,
    );
    if (requestNavigationCount.current !== getNavigationCount()) return;
    const version = request.index < lastIndex ? step?.delta : undefined;
    pushLocation({ version, offset: undefined }, gesture.current);
    requestNavigationCount.current = getNavigationCount();
    if (!version) setRequest((latest) => (latest === request ? undefined : latest));
    await new Promise((resolve) => setTimeout(resolve, STEP_INTERVAL_MS));
  });
  const requestStep = (index: number) => {
    requestNavigationCount.current = getNavigationCount();
    setRequest({ index, time: Date.now() });
  };
  const requestedIndex =
    requestNavigationCount.current === getNavigationCount() ? request?.index : undefined;

  const [copiedLink, setCopiedLink] = useState<string>();
  const copyLink = async () => {
    pushLocation({ version: scope.version.join(".") || undefined });
    const { href } = window.location;
    const line = location.character ? undefined : props.getLine()?.toString();
    const link = new URL(formatLink({ line }), href).href;
    // Browsers offer the clipboard only over HTTPS and on loopback. The address bar has the link too.
    await navigator.clipboard?.writeText(link).then(
      () => setCopiedLink(href),
      () => setCopiedLink(undefined),
    );
  };
  const options = useMemo(
    () =>
      branches.map((name) => (
        <option key={name} value={name}>
          {name}
        </option>
      )),
    [branches.length],
  );
  const [state, label] = location.version
    ? ["pinned", "Go to live"]
    : isCurrent
      ? ["live", "● Live"]
      : ["stale", "Not live"];
  return (
    <footer id="timeline">
      <select
        id="branch"
        aria-label="Branch"
        value={location.branch}
        onChange={({ currentTarget }) =>
          pushLocation({ branch: currentTarget.value, version: undefined, offset: undefined })
        }
      >
        {options}
      </select>
      <button
        id="live"
        type="button"
        class={state}
        onClick={() => pushLocation({ version: undefined, offset: undefined })}
      >
        {label}
      </button>
      <input
        id="slider"
        type="range"
        aria-label="History"
        min={0}
        max={lastIndex}
        value={requestedIndex ?? position?.index ?? 0}
        onFocus={startGesture}
        onPointerDown={startGesture}
        onInput={({ currentTarget }) => requestStep(currentTarget.valueAsNumber)}
      />
      {position?.is_held && (
        <Badge
          kind="conflict"
          title={`This version has a change that is held from ${location.branch}.`}
        >
          with a held change
        </Badge>
      )}
      <span id="step" class="muted single-line">
        {error?.message ??
          (position?.step &&
            joinDetails(
              `Step ${(position.index + 1).toLocaleString()} of ${position.step_count.toLocaleString()}`,
              formatAuthorship(position.step.authorship),
              formatTime(position.step.time),
            ))}
      </span>
      <button id="copy-link" type="button" onClick={copyLink}>
        {copiedLink === window.location.href ? "Link copied" : "Copy permanent link"}
      </button>
    </footer>
  );
}
