// Polls the head of a branch, and reports when the page may be behind it.

import { useLayoutEffect, useState } from "preact/hooks";
import type { Status } from "./api";
import { hasErrorKind, runQuery } from "./requests";

const POLL_INTERVAL_MS = 1000;
const SILENCE_TIMEOUT_MS = 3000;

/** `branch` is the previous branch until the first poll of a new one has ended. */
type BranchStatus = { branch?: string; status?: Status; problem?: string };

export function useStatus(thread: string, branch?: string): BranchStatus {
  const [state, setState] = useState<BranchStatus>({});
  useLayoutEffect(() => {
    if (branch === undefined) return;
    let [isStopped, lastState] = [false, ""];
    let status: Status | undefined;
    const reportProblem = (problem?: string) => {
      const newState = JSON.stringify([status, problem]);
      if (!isStopped && newState !== lastState) setState({ branch, status, problem });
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
  return state;
}
