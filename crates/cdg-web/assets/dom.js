// DOM construction. Strings always become text nodes or attribute values, never markup.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`element #${id} is missing`);
  return element;
}

/** @param {string} id The ID of an input or select element. */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tag
 * @param {Record<string, string | number | boolean>} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  setAttributes(element, attributes);
  element.append(...children);
  return element;
}

/**
 * @param {Element} element
 * @param {Record<string, string | number | boolean>} attributes
 */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
}

/**
 * @param {string} label
 * @param {() => unknown} handleClick
 */
export function createButton(label, handleClick) {
  const button = createElement("button", { type: "button" }, label);
  button.addEventListener("click", handleClick);
  return button;
}

/** @param {string} text */
export function createPlaceholder(text) {
  return createElement("p", { class: "placeholder" }, text);
}

/**
 * @param {string} kind
 * @param {string} label
 */
export function createBadge(kind, label = kind) {
  return createElement("span", { class: `badge badge-${kind}` }, label);
}

const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {number} timeMs The author's clock, which can hold any value. */
export function formatTime(timeMs) {
  return Number.isNaN(new Date(timeMs).getTime()) ? "invalid time" : timeFormat.format(timeMs);
}

/** Returns a function that reports whether its arguments differ from those of its last call. */
export function createChangeDetector() {
  /** @type {unknown[] | undefined} */
  let previous;
  return (/** @type {unknown[]} */ ...values) => {
    const hasChanged = values.some((value, index) => !previous || value !== previous[index]);
    previous = values;
    return hasChanged;
  };
}
