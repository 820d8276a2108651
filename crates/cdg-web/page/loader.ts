// Connects components to asynchronous results.

import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Results } from "./api";
import { hasErrorKind, runQuery } from "./requests";

const RETRY_DELAY_MS = 1000;
const BACKGROUND_BACKOFF_FACTOR = 10;
const MAX_BACKGROUND_DELAY_MS = 5000;

export type Loaded<Value> = { value?: Value; error?: Error };
type Load<Value> = (signal: AbortSignal, previous?: Value) => Promise<Value>;

/** Runs one load at a time, so that an old result never replaces a newer one. */
class Loader<Value> {
  readonly controller = new AbortController();
  result: Loaded<Value> = {};
  #nextLoad?: Load<Value>;
  #isRunning = false;

  constructor(
    readonly onChange: (result: Loaded<Value>) => void,
    readonly isBackground: boolean,
  ) {}

  async requestLoad(load: Load<Value>) {
    this.#nextLoad = load;
    if (this.#isRunning) return;
    this.#isRunning = true;
    const { signal } = this.controller;
    while (this.#nextLoad && !signal.aborted) {
      const currentLoad: Load<Value> = this.#nextLoad;
      this.#nextLoad = undefined;
      const [previous, startTime] = [this.result.value, performance.now()];
      this.result = await currentLoad(signal, previous).then(
        (value) => ({ value }),
        (error) => ({ error, value: hasErrorKind(error, "unavailable") ? previous : undefined }),
      );
      if (!signal.aborted) this.onChange(this.result);
      if (hasErrorKind(this.result.error, "unavailable")) {
        this.#nextLoad ??= currentLoad;
        await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      } else if (this.isBackground) {
        const delayMs = (performance.now() - startTime) * BACKGROUND_BACKOFF_FACTOR;
        await new Promise((resolve) =>
          setTimeout(resolve, Math.min(delayMs, MAX_BACKGROUND_DELAY_MS)),
        );
      }
    }
    this.#isRunning = false;
  }
}

/**
 * Calls `load` when the JSON form of `subject` or `revision` changes, unless `subject` is falsy.
 * A result is never returned for another subject. It stays while a new revision loads.
 * With `isBackground`, a slow load delays the next revision, so that clicks seldom wait behind one.
 */
export function useLoader<Value>(
  subject: unknown,
  revision: unknown,
  load: Load<Value>,
  { isBackground = false } = {},
): Loaded<Value> {
  const [, setResult] = useState<Loaded<Value>>();
  const loader = useMemo(
    () => new Loader<Value>(setResult, isBackground),
    [JSON.stringify(subject)],
  );
  useLayoutEffect(() => () => loader.controller.abort(), [loader]);
  useLayoutEffect(() => {
    if (subject) loader.requestLoad(load);
  }, [loader, JSON.stringify(revision)]);
  return loader.result;
}

/** As `useLoader`, for a query whose parameters are the fields of `subject` and `revision`. */
export function useQuery<Method extends keyof Results>(
  method: Method,
  subject: object | false | undefined,
  revision: { thread: string; [name: string]: unknown },
) {
  return useLoader(subject, revision, (signal) =>
    runQuery(method, { ...revision, ...subject }, signal),
  );
}

/** As `useLoader`, but loads again after `intervalMs` while the last value `shouldRepeat`. A hidden tab waits. */
export function usePoll<Value>(
  subject: unknown,
  revision: unknown,
  load: Load<Value>,
  shouldRepeat: (value?: Value) => boolean,
  intervalMs: number,
) {
  const [pollCount, setPollCount] = useState(0);
  const result = useLoader(subject, [revision, pollCount], load);
  useLayoutEffect(() => {
    if (!shouldRepeat(result.value)) return;
    const timer = setInterval(() => {
      if (document.hidden) return;
      clearInterval(timer);
      setPollCount(pollCount + 1);
    }, intervalMs);
    return () => clearInterval(timer);
  }, [result]);
  return result;
}
