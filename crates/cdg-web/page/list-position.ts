// Keeps the position in the list of threads in its entry of the browser's history, for Back.

import type { RefObject } from "preact";
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { getNavigationCount } from "./location";

type PageCounts = Record<"names" | "titles" | "prompts", number>;
type ListPosition = { search: string; pageCounts: PageCounts; scrollTop: number };

const FIRST_PAGES: PageCounts = { names: 1, titles: 1, prompts: 1 };

/** Scrolls `panel` to `scrollTop` whenever its content changes, until the user acts. */
function restoreScrollPosition(panel: HTMLElement, scrollTop: number) {
  const [observer, controller] = [
    new MutationObserver(() => panel.scrollTo({ top: scrollTop })),
    new AbortController(),
  ];
  const stopRestoring = () => {
    observer.disconnect();
    controller.abort();
  };
  observer.observe(panel, { childList: true, subtree: true, characterData: true });
  for (const type of ["wheel", "pointerdown", "keydown"])
    addEventListener(type, stopRestoring, { passive: true, signal: controller.signal });
  panel.scrollTo({ top: scrollTop });
  return stopRestoring;
}

export function useListPosition(element: RefObject<HTMLElement>, search: string) {
  const initial = useMemo<ListPosition>(
    () =>
      history.state?.search === search
        ? history.state
        : { search, pageCounts: FIRST_PAGES, scrollTop: 0 },
    [search, getNavigationCount()],
  );
  const [added, setAdded] = useState<{ initial: ListPosition; pageCounts: PageCounts }>();
  const { pageCounts } = added?.initial === initial ? added : initial;
  useLayoutEffect(() => {
    if (element.current && initial.scrollTop > 0)
      return restoreScrollPosition(element.current, initial.scrollTop);
  }, [initial]);
  return {
    pageCounts,
    addPage: (list: keyof PageCounts) =>
      setAdded({ initial, pageCounts: { ...pageCounts, [list]: pageCounts[list] + 1 } }),
    savePosition: () =>
      history.replaceState({ search, pageCounts, scrollTop: element.current?.scrollTop }, ""),
  };
}
