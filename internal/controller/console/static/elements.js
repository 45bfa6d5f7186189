// Templates that several views share. lit-html inserts every value as text, never as HTML.

import { html, nothing, repeat } from "./libraries.js";
import { setParameters } from "./route.js";

/**
 * @template Row
 * @typedef {object} Table
 * @property {string} label
 * @property {Row[] | undefined} rows
 * @property {(row: Row) => string} getKey keeps a row's elements, and so the focus, when other rows come or go
 * @property {string} emptyText
 * @property {Record<string, (row: Row) => unknown>} columns
 */

/** @param {string} text */
export const renderEmptyPanel = (text) => html`<div class="panel"><p class="muted">${text}</p></div>`;

/**
 * @template Row
 * @param {Table<Row>} table
 */
export function renderTable({ label, rows, getKey, emptyText, columns }) {
  if (!rows?.length) {
    return renderEmptyPanel(emptyText);
  }
  /** @param {Row} row */
  const renderRow = (row) => html`<tr>${Object.values(columns).map((getCell) => html`<td>${getCell(row)}</td>`)}</tr>`;
  // The tabindex lets the arrow keys scroll a wide table.
  return html`<div class="panel" role="region" aria-label=${label} tabindex="0">
    <table>
      <thead><tr>${Object.keys(columns).map((title) => html`<th scope="col">${title}</th>`)}</tr></thead>
      <tbody>${repeat(rows, getKey, renderRow)}</tbody>
    </table>
  </div>`;
}

/** @param {Record<string, unknown>} figures */
export const renderFigures = (figures) =>
  html`<div class="figures">
    ${Object.entries(figures).map(([label, value]) => html`<div class="panel"><span class="muted">${label}</span><strong>${value}</strong></div>`)}
  </div>`;

/** @param {string} state */
export const renderState = (state) => html`<span class="state" data-state=${state}>${state}</span>`;

/** @param {string} url */
export const renderServiceLink = (url) => html`<a href=${url} target="_blank" rel="noreferrer">${url}</a>`;

/**
 * @param {string[] | undefined} hosts
 * @param {string} cause
 */
export const renderIncompleteWarning = (hosts, cause = "did not answer") =>
  hosts?.length ? html`<p class="warning">Incomplete, because these hosts ${cause}: ${hosts.join(", ")}</p>` : nothing;

/**
 * Links to the pages of one level.
 * @param {{title: string, href: string, isCurrent: boolean}[]} links
 */
export const renderLinks = (links) =>
  links.map(({ title, href, isCurrent }) => html`<a href=${href} aria-current=${isCurrent ? "page" : nothing}>${title}</a>`);

/** @param {Event} event */
const getValue = (event) => /** @type {HTMLInputElement} */ (event.target).value;

/**
 * Renders an input for the URL parameter q, which also resets resetParameters.
 * @param {string} label
 * @param {URLSearchParams} parameters
 * @param {Record<string, string>} resetParameters
 */
export function renderSearch(label, parameters, resetParameters = {}) {
  /** @param {Event} event */
  const updateQuery = (event) => setParameters({ q: getValue(event), ...resetParameters });
  return html`<input type="search" placeholder=${label} aria-label=${label} .value=${parameters.get("q") ?? ""} @input=${updateQuery} />`;
}

/**
 * Renders a menu for one URL parameter. A value from the URL that options lacks gets an entry too.
 * @param {string} label
 * @param {string} name
 * @param {URLSearchParams} parameters
 * @param {[value: string, title: string][]} options the first is the default, and has the value ""
 */
export function renderSelect(label, name, parameters, options) {
  const selected = parameters.get(name) ?? "";
  const entries = options.some(([value]) => value === selected) ? options : [...options, [selected, selected]];
  /** @param {Event} event */
  const updateParameter = (event) => setParameters({ [name]: getValue(event) });
  return html`<select name=${name} aria-label=${label} @change=${updateParameter}>
    ${repeat(entries, ([value]) => value, ([value, title]) => html`<option value=${value} .selected=${value === selected}>${title}</option>`)}
  </select>`;
}

/**
 * Unlike a disabled button, one with aria-disabled keeps the focus.
 * @param {string} label
 * @param {boolean} isEnabled
 * @param {() => void} onClick
 */
export const renderButton = (label, isEnabled, onClick) =>
  html`<button type="button" aria-disabled=${!isEnabled} @click=${() => isEnabled && onClick()}>${label}</button>`;

/**
 * @param {URLSearchParams} parameters
 * @param {import("./api.js").Revision[]} revisions
 */
export const renderRevisionSelect = (parameters, revisions = []) =>
  renderSelect("Revision", "revision", parameters, [
    ["", "All revisions"],
    ...revisions.map(({ revision }) => /** @type {[string, string]} */ ([revision, revision])),
  ]);
