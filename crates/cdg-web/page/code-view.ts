// A read-only CodeMirror view. Its interface counts Unicode scalar values.

import { standardKeymap } from "@codemirror/commands";
import { openSearchPanel, search, searchKeymap } from "@codemirror/search";
import { Compartment, EditorState, StateEffect, StateField, type Text } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, keymap, lineNumbers } from "@codemirror/view";
import type { TextRange } from "./api";
import type { FileContent } from "./file-content";
import { findLanguage } from "./languages";
import { ScrollPositions } from "./scroll-positions";

/** Earlier layers are nested inside later ones. */
const LAYERS = ["selection", "comment", "conflict", "change"] as const;
export type Layer = (typeof LAYERS)[number];
export type Mark = TextRange & { title?: string };
type IndexRange = { from: number; to: number };
type SelectionListener = (content: FileContent, range: TextRange, isKeyboard: boolean) => void;

/** How far the search for the boundaries of a grapheme cluster looks, in UTF-16 code units. */
const CLUSTER_CONTEXT_LENGTH = 256;
/** How far from the nearest boundary a click is searched in a line that is not ASCII, in UTF-16 code units. */
const MAX_CLICK_DISTANCE = 1000;
/** How far the pointer may move during a click, in CSS pixels. */
const MAX_CLICK_MOVEMENT = 2;
const segmenter = new Intl.Segmenter();
const language = new Compartment();
const marksEffect = StateEffect.define<{ layer: Layer; marks: DecorationSet }>();
const markFields = LAYERS.map((layer) =>
  StateField.define<DecorationSet>({
    create: () => Decoration.none,
    update: (marks, { effects, changes }) =>
      effects.find((effect) => effect.is(marksEffect) && effect.value.layer === layer)?.value
        .marks ?? marks.map(changes),
    provide: (field) => EditorView.decorations.from(field),
  }),
);
const theme = EditorView.theme({
  "&": { height: "100%" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": {
    fontFamily: "var(--monospace)",
    fontVariantLigatures: "none",
    lineHeight: "20px",
  },
  ".cm-content": { cursor: "pointer", caretColor: "var(--accent) !important" },
  // A line with only a carriage return has no height of its own.
  ".cm-line": { minHeight: "20px" },
  ".cm-gutters": {
    border: "none",
    background: "var(--background)",
    color: "var(--muted)",
    cursor: "pointer",
  },
  ".cm-lineNumbers .cm-gutterElement": { minWidth: "5ch", paddingRight: "1ch" },
  ".cm-panels": { background: "var(--background)", color: "inherit" },
  ".cm-textfield, .cm-button": { background: "none", fontSize: "inherit" },
  ".cm-gutterElement:hover": { color: "var(--accent)" },
  ".mark-change": { paddingBlock: "2px", background: "var(--change)" },
  ".mark-comment": { borderBottom: "2px solid var(--amber)" },
  ".mark-conflict": { textDecoration: "underline wavy var(--red)", textUnderlineOffset: "3px" },
  ".mark-selection, .mark-selection *": {
    borderRadius: "2px",
    background: "var(--accent)",
    color: "var(--background)",
  },
});

/** Returns the grapheme cluster that holds the code unit at `index`. */
function findCluster(text: Text, index: number): IndexRange {
  const start = Math.max(0, index - CLUSTER_CONTEXT_LENGTH);
  const cluster = segmenter
    .segment(text.sliceString(start, index + CLUSTER_CONTEXT_LENGTH))
    .containing(index - start);
  const from = cluster ? start + cluster.index : index;
  return { from, to: from + (cluster?.segment.length ?? 0) };
}

/** Widens a range, because a mark that ends inside a grapheme cluster would split its glyph. */
function widenToClusters(text: Text, { from, to }: IndexRange): IndexRange {
  const isAscii = (index: number) =>
    /^\p{ASCII}*$/u.test(text.sliceString(Math.max(0, index - 1), index + 1));
  return {
    from: isAscii(from) ? from : findCluster(text, from).from,
    to: isAscii(to) ? to : findCluster(text, to - 1).to,
  };
}

export class CodeView {
  readonly #view: EditorView;
  readonly #positions: ScrollPositions;
  #content?: FileContent;
  #lastPress?: MouseEvent;

  constructor(
    host: HTMLElement,
    readonly onSelect: SelectionListener,
  ) {
    // In a shadow root, CodeMirror uses a constructed style sheet, which the content security policy allows.
    const root = host.attachShadow({ mode: "open" });
    this.#view = new EditorView({ root, parent: root, state: this.#createState() });
    this.#positions = new ScrollPositions(this.#view);
  }

  destroyView() {
    this.#view.destroy();
  }

  openSearch() {
    openSearchPanel(this.#view);
  }

  #createState(content?: FileContent) {
    return EditorState.create({
      doc: content?.text,
      extensions: [
        EditorState.readOnly.of(true),
        EditorState.lineSeparator.of("\n"),
        EditorView.contentAttributes.of({ "aria-label": "Code", inputmode: "none" }),
        EditorView.lineWrapping,
        EditorView.domEventHandlers({
          mousedown: (event) => {
            this.#lastPress = event;
          },
          // No `click` event follows if the press redraws the text under the pointer, as a match of Find.
          mouseup: (event) => this.#handleClick(event),
        }),
        EditorView.updateListener.of(({ transactions, state }) => {
          const isKeyboard = transactions.some(
            (transaction) =>
              transaction.isUserEvent("select") &&
              transaction.scrollIntoView &&
              !transaction.isUserEvent("select.pointer"),
          );
          const { empty, head } = state.selection.main;
          if (isKeyboard && empty) this.#selectRange(findCluster(state.doc, head), true);
        }),
        lineNumbers({
          domEventHandlers: {
            click: (_, line) => {
              this.#selectLine(line.from);
              return true;
            },
          },
        }),
        search({ top: true, literal: true }),
        keymap.of([...searchKeymap, ...standardKeymap]),
        language.of(findLanguage(content?.path ?? "")),
        markFields,
        theme,
      ],
    });
  }

  #handleClick({ clientX: x, clientY: y, detail, shiftKey }: MouseEvent) {
    const [view, press] = [this.#view, this.#lastPress];
    this.#lastPress = undefined;
    if (press?.button !== 0) return;
    const isDrag = Math.hypot(press.clientX - x, press.clientY - y) > MAX_CLICK_MOVEMENT;
    // A plain click on selected text clears that selection only later.
    if (!view.state.selection.main.empty && (isDrag || detail > 1 || shiftKey)) return;
    // The nearest boundary is before or after the character under the pointer.
    const boundary = view.posAtCoords({ x, y }, false);
    const line = view.state.doc.lineAt(boundary);
    const indexes = [boundary, boundary - 1];
    // CodeMirror and the browser may order right-to-left text differently, as after a directional override or
    // before a carriage return. The boundary can then be anywhere in the line.
    if (/\P{ASCII}/u.test(line.text)) {
      const start = Math.max(line.from, boundary - MAX_CLICK_DISTANCE);
      for (let index = start; index < Math.min(line.to, boundary + MAX_CLICK_DISTANCE); index++)
        indexes.push(index);
    }
    const cluster = indexes
      .filter((index) => index >= line.from && index < line.to)
      .map((index) => findCluster(view.state.doc, index))
      .find(({ from, to }) => {
        const [range, start, end] = [
          new Range(),
          view.domAtPos(from),
          view.domAtPos(Math.min(to, line.to)),
        ];
        range.setStart(start.node, start.offset);
        range.setEnd(end.node, end.offset);
        return [...range.getClientRects()].some(
          ({ left, right, top, bottom }) =>
            left <= x &&
            x < right &&
            Math.abs(y - (top + bottom) / 2) <= view.defaultLineHeight / 2 + 1,
        );
      });
    if (cluster) this.#selectRange(cluster, false);
    else this.#selectLine(boundary);
  }

  /** As in `cdg blame`, a line includes its line break, and excludes a byte-order mark. */
  #selectLine(index: number) {
    const text = this.#view.state.doc;
    const { from, to } = text.lineAt(index);
    this.#view.focus();
    this.#selectRange(
      {
        from: from || Number(text.sliceString(0, 1) === "\ufeff"),
        to: Math.min(to + 1, text.length),
      },
      false,
    );
  }

  #selectRange({ from, to }: IndexRange, isKeyboard: boolean) {
    if (!this.#content || from >= to) return;
    const offset = this.#content.offsets.convertToOffset(from);
    this.onSelect(
      this.#content,
      { offset, length: this.#content.offsets.convertToOffset(to) - offset },
      isKeyboard,
    );
  }

  showContent(content?: FileContent) {
    const [view, previous, update] = [this.#view, this.#content, content?.update];
    this.#content = content;
    if (!content?.file || content.file !== previous?.file) {
      if (previous) this.#positions.savePosition(previous);
      view.setState(this.#createState(content));
      const position = content && this.#positions.findPosition(content);
      view.dispatch({ effects: position ?? EditorView.scrollIntoView(0) });
      return;
    }
    if (content.path !== previous.path)
      view.dispatch({ effects: language.reconfigure(findLanguage(content.path)) });
    if (content.text === previous.text) return;
    // Without splices, as after a redaction or for a binary file, the whole text is replaced.
    const changes = view.state.changes(
      update?.base === previous.text
        ? update.changes
        : content.text.eq(previous.text)
          ? []
          : { from: 0, to: previous.text.length, insert: content.text },
    );
    if (changes.empty) return;
    // CodeMirror's own scroll anchor is lost if marks are set before the next frame.
    const position = this.#positions.followChanges(changes, previous, content);
    view.dispatch({ changes });
    // In the transaction of the changes, the position would be clipped to the previous text.
    view.dispatch({ effects: position });
  }

  #convertMarks(marks: Mark[]) {
    if (!this.#content) return [];
    const { text, offsets } = this.#content;
    return marks
      .filter(({ length }) => length > 0)
      .map(({ offset, length, title }) => ({
        title,
        ...widenToClusters(text, {
          from: offsets.convertToIndex(offset),
          to: offsets.convertToIndex(offset + length),
        }),
      }));
  }

  setMarks(layer: Layer, marks: Mark[]) {
    if (marks.length === 0 && this.#view.state.field(markFields[LAYERS.indexOf(layer)]).size === 0)
      return;
    const decorations = this.#convertMarks(marks).map(({ from, to, title }) =>
      Decoration.mark({ class: `mark-${layer}`, attributes: title ? { title } : undefined }).range(
        from,
        to,
      ),
    );
    this.#view.dispatch({
      effects: marksEffect.of({ layer, marks: Decoration.set(decorations, true) }),
    });
  }

  /** Puts the cursor, from which the arrow keys continue, before `mark`. It keeps selected text. */
  moveCursor(mark: Mark) {
    if (this.#view.state.selection.main.empty)
      this.#view.dispatch({ selection: { anchor: this.#convertMarks([mark])[0].from } });
  }

  /** Scrolls to the first of `marks`, unless one of them is visible. An empty mark is a position. */
  revealMarks(marks: Mark[]) {
    const view = this.#view;
    const ranges = this.#convertMarks(marks.map((mark) => ({ ...mark, length: mark.length || 1 })));
    const { top, bottom } = view.scrollDOM.getBoundingClientRect();
    const isVisible = ({ from, to }: IndexRange) => {
      if (to <= view.viewport.from || from > view.viewport.to) return false;
      const [start, end] = [Math.max(from, view.viewport.from), Math.min(to, view.viewport.to)].map(
        (index) => view.coordsAtPos(index),
      );
      return start && end && start.top < bottom && end.bottom > top;
    };
    if (ranges.length > 0 && !ranges.some(isVisible)) this.#scrollToIndex(ranges[0].from);
  }

  /** Returns the line that `revealLine` needs to restore the scroll position, unless that is the top. */
  getCenterLine() {
    const { scrollTop, clientHeight } = this.#view.scrollDOM;
    const { from } = this.#view.lineBlockAtHeight(scrollTop + clientHeight / 2);
    return scrollTop > 0 ? this.#view.state.doc.lineAt(from).number : undefined;
  }

  revealLine(number: number) {
    const text = this.#view.state.doc;
    if (number >= 1) this.#scrollToIndex(text.line(Math.min(number, text.lines)).from);
  }

  #scrollToIndex(index: number) {
    this.#view.dispatch({ effects: EditorView.scrollIntoView(index, { y: "center" }) });
  }
}
