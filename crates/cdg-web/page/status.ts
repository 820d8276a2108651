// Polls the head of a branch, and reports when the page may be behind it.

import { useLayoutEffect, useState } from "preact/hooks";
import type { Checkout, Status } from "./api";
import { usePoll } from "./loader";
import { hasErrorKind, postJson, runQuery } from "./requests";

const POLL_INTERVAL_MS = 1000;
const SILENCE_TIMEOUT_MS = 3000;

/** `branch` is the previous branch until the first poll of a new one has ended. */
type BranchStatus = { branch?: string; status?: Status; problem?: string };

export function useStatus(thread: string, branch?: string): BranchStatus {
  const [state, setState] = useState<BranchStatus>({});
  useLayoutEffect(() => {
    if (branch === undefined) return;
    const controller = new AbortController();
    const { signal } = controller;
    let lastState = "";
    let status: Status | undefined;
    const reportProblem = (problem?: string) => {
      const newState = JSON.stringify([status, problem]);
      if (!signal.aborted && newState !== lastState) setState({ branch, status, problem });
      lastState = newState;
    };
    const pollStatus = async () => {
      if (signal.aborted) return;
      const timer = setTimeout(
        reportProblem,
        SILENCE_TIMEOUT_MS,
        "The server has not answered yet.",
      );
      try {
        if (!document.hidden || !lastState) {
          status = await runQuery("get_status", { thread, branch }, signal);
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
    return () => controller.abort();
  }, [thread, branch]);
  return state;
}

/** Polls the thread and the branch of the working directory, if the server has one. */
export function useCheckout() {
  return usePoll(
    true,
    [],
    (signal) => postJson<Checkout | null>("checkout", {}, { signal }),
    (checkout) => checkout !== null,
    POLL_INTERVAL_MS,
  ).value;
}
