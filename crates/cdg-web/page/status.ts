// Polls the head of a branch, and reports when the page may be behind it.

import { useLayoutEffect, useState } from "preact/hooks";
import type { Status } from "./api";
import { hasErrorKind, runQuery } from "./requests";

const POLL_INTERVAL_MS = 1000;
const SILENCE_TIMEOUT_MS = 3000;

export function useStatus(thread: string, branch?: string): { status?: Status; problem?: string } {
  const [state, setState] = useState<{ status?: Status; problem?: string }>();
  useLayoutEffect(() => {
    if (branch === undefined) return;
    let [isStopped, lastState] = [false, ""];
    let status: Status | undefined;
    const reportProblem = (problem?: string) => {
      const newState = JSON.stringify([status, problem]);
      if (!isStopped && newState !== lastState) setState({ status, problem });
      lastState = newState;
    };
    const pollStatus = async () => {
      if (isStopped) return;
      const timer = setTimeout(
        reportProblem,
        SILENCE_TIMEOUT_MS,
        "The server has not answered yet.",
      );
      try {
        if (!document.hidden || !lastState) {
          status = await runQuery("get_status", { thread, branch });
          reportProblem(
            status.sync_error
              ? `The thread cannot be synced, so this view may be outdated: ${status.sync_error}`
              : undefined,
          );
        }
      } catch (error) {
        if (!hasErrorKind(error, "unavailable")) status = undefined;
        reportProblem((error as Error).message);
      }
      clearTimeout(timer);
      setTimeout(pollStatus, POLL_INTERVAL_MS);
    };
    pollStatus();
    return () => {
      isStopped = true;
    };
  }, [thread, branch]);
  // The previous branch stays on the page until the status of the new one arrives.
  return state ?? {};
}
