// Splits a text into rows, and converts between string indexes and Unicode scalar offsets.

/** Longer lines continue on further rows, so that a 5 MB line renders as fast as any other. */
const MAX_ROW_LENGTH = 400;

/**
 * Returns the first index below `count` for which `isBefore` is false, or `count`.
 * @param {number} count
 * @param {(index: number) => boolean} isBefore
 */
function findPartitionPoint(count, isBefore) {
  let [low, high] = [0, count];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (isBefore(middle)) low = middle + 1;
    else high = middle;
  }
  return low;
}

export class TextLayout {
  /** @type {number[]} */
  rowStarts = [];
  /** @type {number[]} */
  lineNumbers = [];
  #surrogatePairIndexes;

  /** @param {string} text */
  constructor(text) {
    this.text = text;
    this.#surrogatePairIndexes = Array.from(
      text.matchAll(/[\ud800-\udbff]/g),
      (match) => match.index,
    );
    this.scalarCount = text.length - this.#surrogatePairIndexes.length;
    for (let start = 0, lineNumber = 1; start < text.length; lineNumber++) {
      const lineEnd = text.indexOf("\n", start) + 1 || text.length;
      while (start < lineEnd) {
        this.rowStarts.push(start);
        this.lineNumbers.push(lineNumber);
        start = Math.min(lineEnd, start + MAX_ROW_LENGTH);
        if ((text.codePointAt(start - 1) ?? 0) > 0xffff) start++;
      }
    }
  }

  /** @param {number} offset */
  convertToIndex(offset) {
    const pairs = this.#surrogatePairIndexes;
    return offset + findPartitionPoint(pairs.length, (pair) => pairs[pair] - pair < offset);
  }

  /** @param {number} index */
  convertToOffset(index) {
    const pairs = this.#surrogatePairIndexes;
    return index - findPartitionPoint(pairs.length, (pair) => pairs[pair] < index);
  }

  /** @param {number} index */
  findRow(index) {
    return findPartitionPoint(this.rowStarts.length, (row) => this.rowStarts[row] <= index) - 1;
  }

  /** @param {number} row */
  getRowEnd(row) {
    return this.rowStarts[row + 1] ?? this.text.length;
  }
}
