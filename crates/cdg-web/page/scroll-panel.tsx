// A list of cards that keeps the reader's card in place while others are added, changed or removed.

import { Component, type ComponentChildren, type RefObject } from "preact";
import { type Inputs, useLayoutEffect } from "preact/hooks";

interface Props {
  id: string;
  element: RefObject<HTMLDivElement>;
  isVisible: boolean;
  /** Whether a reader who is at the end stays there. */
  canFollow: boolean;
  children: ComponentChildren;
}

type Snapshot = "end" | { card: Element; top: number } | undefined;

/** The height of each panel in the last frame. A banner that shrinks it does not move the reader. */
const frameHeights = new WeakMap<HTMLElement, number>();

/** Returns the card under the pointer, or else the first visible one. */
export function findAnchorCard(panel: HTMLElement) {
  const { top } = panel.getBoundingClientRect();
  const cards = [...panel.querySelectorAll<HTMLElement>(".card:not(.ancestor)")];
  return (
    cards.find((card) => card.matches(":hover")) ??
    cards.find((card) => card.getBoundingClientRect().bottom > top)
  );
}

/** Returns whether the reader is at the end, and is not pointing at a card or selecting text. */
export function isReaderAtEnd(panel: HTMLElement) {
  const selection = getSelection();
  const isInUse =
    panel.querySelector(".card:hover") ||
    (selection?.type === "Range" && panel.contains(selection.anchorNode));
  const height = Math.max(panel.clientHeight, frameHeights.get(panel) ?? 0);
  return !isInUse && panel.scrollTop + height >= panel.scrollHeight - 1;
}

/** As `useLayoutEffect`, but runs after the panel has restored the reader's position, which would undo `scroll`. */
export function useScrollEffect(
  element: RefObject<HTMLElement>,
  scroll: (panel: HTMLElement) => void,
  inputs: Inputs,
) {
  useLayoutEffect(() => queueMicrotask(() => element.current && scroll(element.current)), inputs);
}

export class ScrollPanel extends Component<Props> {
  readonly #observer = new ResizeObserver(([{ target }]) => {
    const panel = target as HTMLElement;
    if (this.props.canFollow && isReaderAtEnd(panel)) panel.scrollTop = panel.scrollHeight;
    frameHeights.set(panel, panel.clientHeight);
  });

  componentDidMount() {
    this.#observer.observe(this.props.element.current as HTMLElement);
  }

  componentWillUnmount() {
    this.#observer.disconnect();
  }

  getSnapshotBeforeUpdate(): Snapshot {
    const panel = this.props.element.current as HTMLElement;
    const card = findAnchorCard(panel);
    if (this.props.canFollow && isReaderAtEnd(panel)) return "end";
    return card && { card, top: card.getBoundingClientRect().top };
  }

  componentDidUpdate(_props: Props, _state: unknown, snapshot: Snapshot) {
    const panel = this.props.element.current as HTMLElement;
    if (snapshot === "end") panel.scrollTop = panel.scrollHeight;
    else if (snapshot?.card.isConnected) {
      const shift = snapshot.card.getBoundingClientRect().top - snapshot.top;
      if (Math.abs(shift) >= 1) panel.scrollTop += shift;
    }
  }

  render({ id, element, isVisible, children }: Props) {
    // A panel that is not displayed would lose its scroll position.
    return (
      <div id={id} ref={element} class={isVisible ? "panel" : "panel concealed"}>
        {children}
      </div>
    );
  }
}
