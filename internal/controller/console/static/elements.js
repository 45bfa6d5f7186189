// Builders of DOM elements. Strings become text nodes, so no value from the API is parsed as HTML.

/** @typedef {Node | string} Content */

const SVG_TAGS = new Set(["svg", "line", "circle", "text", "title"]);

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 * @returns {Element}
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * Replaces the children of parent only if they differ, which keeps the focus and the text selection.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, ...children) {
  if (parent.children.length !== children.length) {
    parent.replaceChildren(...children);
    return;
  }
  children.forEach((child, index) => {
    if (!child.isEqualNode(parent.children[index])) {
      parent.children[index].replaceWith(child);
    }
  });
}

/**
 * @param {string} label
 * @param {() => void} onClick
 */
export function createButton(label, onClick) {
  const button = createElement("button", { type: "button" }, label);
  button.addEventListener("click", onClick);
  return button;
}

/** @param {string} text */
export const createEmptyPanel = (text) => createElement("div", { class: "panel" }, createElement("p", { class: "muted" }, text));

/**
 * @template Row
 * @param {Row[] | undefined} rows
 * @param {string} emptyText
 * @param {Record<string, (row: Row) => Content>} columns
 */
export function createTable(rows, emptyText, columns) {
  if (!rows?.length) {
    return createEmptyPanel(emptyText);
  }
  const head = createElement("tr", {}, ...Object.keys(columns).map((title) => createElement("th", {}, title)));
  const body = rows.map((row) => createElement("tr", {}, ...Object.values(columns).map((getCell) => createElement("td", {}, getCell(row)))));
  return createElement("div", { class: "panel" }, createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...body)));
}

/** @param {Record<string, Content>} figures */
export function createFigures(figures) {
  const panels = Object.entries(figures).map(([label, value]) =>
    createElement("div", { class: "panel" }, createElement("span", { class: "muted" }, label), createElement("strong", {}, value)),
  );
  return createElement("div", { class: "figures" }, ...panels);
}

/** @param {string} state */
export const createState = (state) => createElement("span", { class: "state", "data-state": state }, state);

/** @param {string} url */
export const createServiceLink = (url) => createElement("a", { href: url, target: "_blank", rel: "noreferrer" }, url);

/** @param {string} text */
export const createHeading = (text) => createElement("h2", {}, text);

/** @param {number | string | undefined} value */
export const formatNumber = (value) => Number(value ?? 0).toLocaleString("en", { maximumFractionDigits: 1 });

/** @param {string} timestamp */
export const formatTime = (timestamp) => new Date(timestamp).toLocaleString("sv");
