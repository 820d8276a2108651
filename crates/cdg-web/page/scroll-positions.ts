// Keeps the reader's position in the code when a file changes, closes, or returns to an earlier text.

import type { ChangeSet, StateEffect, Text } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { FileContent } from "./file-content";

type Position = StateEffect<unknown>;

const MAX_SAVED_POSITION_COUNT = 32;

export class ScrollPositions {
  /** The positions at which texts were left, latest first. */
  #saved: { path: string; text: Text; position: Position }[] = [];
  /** The position before a change displaced the reader, until the reader scrolls. */
  #displaced?: { text: Text; position: Position };

  constructor(readonly view: EditorView) {
    for (const type of ["wheel", "pointerdown", "keydown"])
      view.dom.addEventListener(
        type,
        () => {
          this.#displaced = undefined;
        },
        { passive: true },
      );
  }

  savePosition({ path, text }: FileContent) {
    this.#displaced = undefined;
    this.#saved = [{ path, text, position: this.view.scrollSnapshot() }, ...this.#saved];
    this.#saved.length = Math.min(this.#saved.length, MAX_SAVED_POSITION_COUNT);
  }

  /** Returns the position at which `content` was left, or the text from which it derives. */
  findPosition({ path, text, update }: FileContent) {
    const findSaved = (text: Text) =>
      this.#saved.find(
        (saved) => saved.text === text || (saved.path === path && saved.text.eq(text)),
      )?.position;
    return findSaved(text) ?? (update && findSaved(update.base)?.map(update.changes));
  }

  /** Returns the position after `changes`, which the view has not applied yet. */
  followChanges(changes: ChangeSet, { text: oldText }: FileContent, { text }: FileContent) {
    const { view } = this;
    if (this.#displaced?.text.eq(text)) {
      const { position } = this.#displaced;
      this.#displaced = undefined;
      return position;
    }
    const { scrollTop } = view.scrollDOM;
    const [position, block] = [view.scrollSnapshot(), view.lineBlockAtHeight(scrollTop)];
    // A shorter text can end above the position.
    if (text.length < oldText.length) this.#displaced ??= { text: oldText, position };
    let result: Position | undefined = position.map(changes);
    changes.iterChangedRanges((oldFrom, oldTo, from, to) => {
      if (oldFrom >= block.from || oldTo <= block.from) return;
      // The first visible line is replaced, so the line at its index in the replacement takes its role.
      const index = oldText.lineAt(block.from).number - oldText.lineAt(oldFrom).number;
      const line = text.line(Math.min(text.lineAt(from).number + index, text.lineAt(to).number));
      result = EditorView.scrollIntoView(line.from, { y: "start", yMargin: 0 });
      this.#displaced ??= { text: oldText, position };
    });
    return result;
  }
}
