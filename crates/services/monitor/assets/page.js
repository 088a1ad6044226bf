// @ts-check
// Builds and updates the page. A string only ever becomes a text node or an attribute, never markup.

/** @typedef {Node | string | null | undefined | false} Child */
/** @typedef {Record<string, string | number>} Attributes */

const DRAWN = ["svg", "line", "polyline", "polygon", "text"];

/** @param {string} id @returns {HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * The attribute `share`, from 0 to 1, becomes the style's variable of that name.
 * @param {string} tag @param {Attributes} attributes @param {Child[]} children @returns {Element}
 */
export function element(tag, attributes, ...children) {
  const made = DRAWN.includes(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "share") made.style.setProperty("--share", String(value));
    else made.setAttribute(name, String(value));
  }
  made.append(...present(children));
  return made;
}

/** @param {Child[]} children @returns {Node[]} */
const present = (children) => children.flatMap((it) => (it ? [typeof it === "string" ? new Text(it) : it] : []));

/** @param {string} id @param {Child[]} children @returns {void} */
export const show = (id, ...children) => patch(byId(id), present(children));

/**
 * Changes only what differs, so that a refresh disturbs no click, selection or tooltip.
 * @param {Node} parent @param {Node[]} wanted @returns {void}
 */
function patch(parent, wanted) {
  wanted.forEach((next, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.appendChild(next);
    else if (old.cloneNode().isEqualNode(next.cloneNode())) patch(old, [...next.childNodes]);
    else old.replaceWith(next);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
}

/** @param {string} text @returns {Element} */
export const empty = (text) => element("p", { class: "empty" }, text);

/** @param {Child[]} children @returns {Element} */
export const small = (...children) => element("small", {}, ...children);

/**
 * @template Row
 * @param {Row[]} rows
 * @param {[heading: string, style: string, cell: (row: Row) => Child[]][]} columns
 * @returns {Element}
 */
export function table(rows, columns) {
  const headings = columns.map(([heading, style]) => element("th", { class: style }, heading));
  const lines = rows.map((row) => element("tr", {}, ...columns.map(([, style, cell]) => element("td", { class: style }, ...cell(row)))));
  return element("table", {}, element("thead", {}, element("tr", {}, ...headings)), element("tbody", {}, ...lines));
}

/** @param {number} value @returns {string} */
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** @param {number} count @param {string} noun @returns {string} */
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} part @param {number} whole @returns {string} */
export const percent = (part, whole = 1) => `${Math.round(whole && (100 * part) / whole)}%`;

/** @param {number} seconds @returns {string} */
export function span(seconds) {
  if (seconds < 1) return `${number(seconds * 1000)} ms`;
  if (seconds < 120) return `${number(seconds)} s`;
  return seconds < 7200 ? `${number(seconds / 60)} min` : `${number(seconds / 3600)} h`;
}

/** @param {number} bytes @returns {string} */
export function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${number(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}
