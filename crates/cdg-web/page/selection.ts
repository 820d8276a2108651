// The selected character. An offset means something only in one version, so a click, or a link with
// an offset, is converted to the character's ID at once, and only that is kept.

import { useRef, useState } from "preact/hooks";
import type { Scope, TextRange, Trace } from "./api";
import { type Loaded, useLoader } from "./loader";
import {
  getLocation,
  getNavigationCount,
  pushLocation,
  replaceLocation,
  type ViewLocation,
} from "./location";
import { ApiError, runQuery } from "./requests";

/** A range in the text that was displayed. */
type Target = TextRange & { scope: Scope; path?: string; gesture?: string; is_line?: boolean };
type ScopedTrace = Trace & { scope: Scope };

export interface CharacterSelection {
  hasCharacter: boolean;
  trace: Loaded<ScopedTrace>;
  message?: string;
  selectRange: (target: Target) => void;
}

/** Returns the message in the open thread that last changed the selection, or else moved it there. */
function getMessage(trace?: Trace) {
  return (trace?.shortened_by ?? trace?.origin.cause ?? trace?.moved_by)?.chain.messages[0].message;
}

export function useSelection(scope: Scope, location: ViewLocation): CharacterSelection {
  const { path, file, character, offset } = location;
  const is_line = location.unit === "line";
  const [lastTarget, setTarget] = useState<Target & { navigationCount: number }>();
  const target = lastTarget?.navigationCount === getNavigationCount() ? lastTarget : undefined;
  const resolved = useRef<ScopedTrace>();

  const resolveRange = async ({ scope, gesture, ...range }: Target, signal: AbortSignal) => {
    const trace = await runQuery("trace_range", { ...scope, ...range }, signal);
    signal.throwIfAborted();
    resolved.current = { ...trace, scope };
    const identity = {
      file: trace.file,
      character: trace.character,
      offset: undefined,
      unit: trace.shortened_by ? "line" : undefined,
    };
    if (target) pushLocation({ ...identity, message: getMessage(trace), tab: undefined }, gesture);
    else replaceLocation(identity);
    return resolved.current;
  };
  const subject =
    target ??
    (offset === undefined ? character && { file, character, is_line } : { path, offset, is_line });
  const trace = useLoader<ScopedTrace>(
    subject,
    !target && offset === undefined && scope,
    async (signal) => {
      if (target) return resolveRange(target, signal);
      if (offset !== undefined) {
        if (!/^\d{1,9}$/.test(offset))
          throw new ApiError(
            "invalid_argument",
            `the link's offset ${offset} is not a position in a file`,
          );
        return resolveRange({ scope, path, offset: Number(offset), length: 1, is_line }, signal);
      }
      const known = resolved.current;
      if (
        known &&
        JSON.stringify([known.file, known.character, known.scope, Boolean(known.shortened_by)]) ===
          JSON.stringify([file, character, scope, is_line])
      )
        return known;
      const trace = await runQuery(
        "trace_character",
        { ...scope, file, character, is_line },
        signal,
      );
      signal.throwIfAborted();
      const current = getLocation();
      // A visit to an older version keeps the selection, because its text may have several copies.
      if (current.version)
        return { ...trace, scope, state: trace.file === file ? trace.state : "elsewhere" };
      resolved.current = { ...trace, scope };
      // Moved or restored text is another character, possibly in another file.
      if (current.file === file && current.character === character)
        replaceLocation({ file: trace.file, character: trace.character });
      return resolved.current;
    },
  );
  return {
    hasCharacter: Boolean(subject),
    trace,
    message: target || trace.error ? undefined : (location.message ?? getMessage(trace.value)),
    selectRange: (target) => setTarget({ ...target, navigationCount: getNavigationCount() }),
  };
}
