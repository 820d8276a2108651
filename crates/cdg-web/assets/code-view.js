// Renders the visible rows of one text, and maps clicks and arrow keys to characters.

import { createElement, getElement } from "./dom.js";
import { listTokens } from "./highlight.js";
import { TextLayout } from "./text-layout.js";

/**
 * @typedef {{start: number, end: number, className: string, title?: string}} StyledRange In string indexes.
 * @typedef {{offset: number, length: number, title?: string}} Mark In Unicode scalar values.
 */

const ROW_HEIGHT_PX = 20;
/** The number of rows rendered beyond each edge of the viewport. */
const EXTRA_ROW_COUNT = 20;

/**
 * Returns the string index of the character of `row` under the coordinate `x`, else of its last one.
 * @param {HTMLElement} row
 * @param {number} x
 */
function findCharacterIndex(row, x) {
  const range = document.createRange();
  let index = Number(row.dataset.start);
  for (const span of row.children) {
    const node = span.childNodes[0];
    let start = 0;
    for (const character of node.textContent ?? "") {
      range.setStart(node, start);
      range.setEnd(node, start + character.length);
      const { left, right } = range.getBoundingClientRect();
      if (left <= x && x < right) return index + start;
      start += character.length;
    }
    index += start;
  }
  return index - 1;
}

/**
 * Returns those of `ranges` that overlap the string indexes from `start` to `end`.
 * @param {StyledRange[]} ranges
 * @param {number} start
 * @param {number} end
 */
function selectRanges(ranges, start, end) {
  return ranges.filter((range) => range.start < end && range.end > start);
}

export class CodeView {
  #viewport = getElement("code");
  #rows = getElement("code-rows");
  #path = "";
  #layout = new TextLayout("");
  /** @type {Map<string, StyledRange[]>} */
  #marks = new Map();
  /** @type {Map<string, HTMLElement>} The rendered rows, by row number and marks. */
  #elements = new Map();

  /** @param {(offset: number) => void} selectCharacter */
  constructor(selectCharacter) {
    this.#rows.style.setProperty("--row-height", `${ROW_HEIGHT_PX}px`);
    this.#viewport.addEventListener("scroll", () => this.#renderRows());
    new ResizeObserver(() => this.#renderRows()).observe(this.#viewport);
    this.#viewport.addEventListener("click", (event) => {
      // The rows may have been replaced between the press and the release.
      const row = document.elementFromPoint(event.clientX, event.clientY)?.closest(".row");
      if (row instanceof HTMLElement && !getSelection()?.toString()) {
        selectCharacter(this.#layout.convertToOffset(findCharacterIndex(row, event.clientX)));
      }
    });
    this.#viewport.addEventListener("keydown", (event) => {
      const offset = this.#findAdjacentOffset(event.key);
      if (offset === undefined || event.altKey || event.metaKey) return;
      event.preventDefault();
      if (offset >= 0 && offset < this.#layout.scalarCount) selectCharacter(offset);
    });
  }

  /**
   * Shows `text` without marks. Returns whether it replaced a different text of the same file.
   * @param {string} path
   * @param {string} text
   */
  setText(path, text) {
    const isSameFile = path === this.#path;
    if (isSameFile && text === this.#layout.text) return false;
    if (!isSameFile) this.#viewport.scrollTo(0, 0);
    this.#path = path;
    this.#layout = new TextLayout(text);
    this.#marks.clear();
    this.#elements.clear();
    this.#rows.replaceChildren();
    this.#rows.style.paddingTop = "0";
    this.#rows.style.height = `${this.#layout.rowStarts.length * ROW_HEIGHT_PX}px`;
    this.#renderRows();
    return isSameFile;
  }

  /**
   * Replaces the marks of one kind. An empty mark covers the character after it.
   * @param {"selection" | "change" | "comment" | "conflict"} kind
   * @param {Mark[]} marks
   */
  setMarks(kind, marks) {
    const ranges = marks.map(({ offset, length, title }) => ({
      start: this.#layout.convertToIndex(offset),
      end: this.#layout.convertToIndex(offset + Math.max(length, 1)),
      className: `mark-${kind}`,
      title,
    }));
    this.#marks.set(kind, ranges);
    this.#renderRows();
  }

  /** @param {number} offset */
  scrollToOffset(offset) {
    const top = this.#layout.findRow(this.#layout.convertToIndex(offset)) * ROW_HEIGHT_PX;
    const { scrollTop, clientHeight } = this.#viewport;
    if (top < scrollTop || top + ROW_HEIGHT_PX > scrollTop + clientHeight) {
      this.#viewport.scrollTop = top - clientHeight / 3;
      this.#renderRows();
    }
    this.#rows
      .querySelector(".mark-selection")
      ?.scrollIntoView({ block: "nearest", inline: "nearest" });
  }

  /** @param {string} key */
  #findAdjacentOffset(key) {
    const layout = this.#layout;
    const index = this.#marks.get("selection")?.[0]?.start;
    if (!key.startsWith("Arrow") || layout.scalarCount === 0) return undefined;
    if (index === undefined)
      return layout.convertToOffset(
        layout.rowStarts[Math.floor(this.#viewport.scrollTop / ROW_HEIGHT_PX)],
      );
    if (key === "ArrowLeft") return layout.convertToOffset(index) - 1;
    if (key === "ArrowRight") return layout.convertToOffset(index) + 1;
    const row = layout.findRow(index);
    const nextRow = row + (key === "ArrowUp" ? -1 : 1);
    if (nextRow < 0 || nextRow >= layout.rowStarts.length) return undefined;
    const nextIndex = layout.rowStarts[nextRow] + index - layout.rowStarts[row];
    return layout.convertToOffset(Math.min(nextIndex, layout.getRowEnd(nextRow) - 1));
  }

  #renderRows() {
    const { scrollTop, clientHeight } = this.#viewport;
    const { rowStarts } = this.#layout;
    const firstRow = Math.max(0, Math.floor(scrollTop / ROW_HEIGHT_PX) - EXTRA_ROW_COUNT);
    const endRow = Math.min(
      rowStarts.length,
      Math.ceil((scrollTop + clientHeight) / ROW_HEIGHT_PX) + EXTRA_ROW_COUNT,
    );
    const [start, end] = [rowStarts[firstRow], this.#layout.getRowEnd(endRow - 1)];
    const marks = [...this.#marks.values()].flatMap((marks) => selectRanges(marks, start, end));
    // Unchanged rows stay in place, which saves their layout and keeps the user's text selection.
    const elements = new Map();
    for (let row = firstRow; row < endRow; row++) {
      const rowMarks = selectRanges(marks, rowStarts[row], this.#layout.getRowEnd(row));
      const key = JSON.stringify([row, rowMarks]);
      elements.set(key, this.#elements.get(key) ?? this.#createRow(row, rowMarks));
    }
    for (const [key, element] of this.#elements) if (!elements.has(key)) element.remove();
    let next = this.#rows.firstChild;
    for (const element of elements.values()) {
      if (element === next) next = element.nextSibling;
      else this.#rows.insertBefore(element, next);
    }
    this.#elements = elements;
    this.#rows.style.paddingTop = `${firstRow * ROW_HEIGHT_PX}px`;
  }

  /**
   * @param {number} row
   * @param {StyledRange[]} marks
   */
  #createRow(row, marks) {
    const { text, rowStarts, lineNumbers } = this.#layout;
    const [start, end] = [rowStarts[row], this.#layout.getRowEnd(row)];
    const ranges = listTokens(this.#path, text.slice(start, end), start).concat(marks);
    const clippedBounds = ranges.flatMap((range) => [
      Math.max(range.start, start),
      Math.min(range.end, end),
    ]);
    const bounds = [...new Set([start, end, ...clippedBounds])].sort(
      (first, second) => first - second,
    );
    const spans = bounds.slice(1).map((spanEnd, index) => {
      const covering = ranges.filter((range) => range.start < spanEnd && range.end >= spanEnd);
      const attributes = {
        class: covering.map((range) => range.className).join(" "),
        title: covering.flatMap((range) => range.title ?? []).join("\n"),
      };
      // A line break is shown as a space, so that it can be selected like any other character.
      return createElement(
        "span",
        attributes,
        text.slice(bounds[index], spanEnd).replace(/[\r\n]/g, " "),
      );
    });
    const line = lineNumbers[row] === lineNumbers[row - 1] ? "" : lineNumbers[row];
    return createElement("div", { class: "row", "data-start": start, "data-line": line }, ...spans);
  }
}
