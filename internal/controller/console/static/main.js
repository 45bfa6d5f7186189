// Sign-in, navigation and the refresh loop. Each change of the state renders the whole page, and
// lit-html touches only the nodes that differ, which keeps the focus, the scroll position and typed text.

import { callAPI, getToken, hasCode, setToken, sleepFor } from "./api.js";
import { renderLinks } from "./elements.js";
import { formatTime } from "./format.js";
import { html, keyed, nothing, render } from "./libraries.js";
import { formatRoute, readRoute } from "./route.js";
import { createEventsView } from "./views/events.js";
import { createNodesView } from "./views/nodes.js";
import { createServiceView } from "./views/service.js";
import { createServicesView } from "./views/services.js";
import { createUsageView } from "./views/usage.js";

/**
 * @typedef {object} Context
 * @property {URLSearchParams} parameters
 * @property {boolean} isLoading the data is that of earlier parameters
 * @property {boolean} isStale
 * @property {boolean} canChange the token allows changes, and none is running
 * @property {(progress: string, change: () => Promise<string>) => Promise<void>} runChange change returns its result as text
 */

/**
 * A view lasts until the path changes.
 * @template Data
 * @typedef {object} View
 * @property {string} title
 * @property {(parameters: URLSearchParams) => Promise<Data>} load
 * @property {(data: Data | undefined, context: Context) => unknown} [renderControls] also shown before the data and after an error
 * @property {(data: Data, context: Context) => unknown} renderContent
 */

const REFRESH_INTERVAL_MILLIS = 1000;
/** Exceeds the interval plus the time for which the API waits for a silent host. */
const STALE_AGE_MILLIS = 6000;

/**
 * @typedef {object} Page
 * @property {string} key the path
 * @property {View<any>} [view] set once the identity is known
 * @property {{data: unknown, time: number, query: string}} [result]
 * @property {string} [error] of the last load
 * @property {{text: string, isError?: boolean}} [notice] of the last change
 */

/** @type {Page} */
let page = { key: "" };
/** @type {import("./api.js").Identity | undefined} */
let identity;
let isChanging = false;
/** Counts refresh loops. One that is not the latest discards its result and ends. */
let generation = 0;

/**
 * @param {string[]} path
 * @param {boolean} isAdmin
 * @returns {View<any>}
 */
function createView([section, project, service, tab], isAdmin) {
  switch (section) {
    case "nodes":
      return createNodesView();
    case "events":
      return createEventsView();
    case "usage":
      return createUsageView(isAdmin);
    default:
      return service ? createServiceView(project, service, tab) : createServicesView(isAdmin);
  }
}

/** @param {string} token "" signs out */
function switchToken(token) {
  setToken(token);
  [identity, page] = [undefined, { key: page.key }];
  followRoute();
}

/** @param {unknown} error */
function recordError(error) {
  if (hasCode(error, "unauthenticated")) {
    switchToken("");
  } else if (!hasCode(error, "unavailable")) {
    page.result = undefined; // The answer is definite, such as that the service is deleted.
  }
  page.error = /** @type {Error} */ (error).message;
}

/** Shows the page of the URL, and refreshes it until the next call. */
async function followRoute() {
  const [ownGeneration, { path, parameters }] = [++generation, readRoute()];
  if (page.key !== path.join("/")) {
    page = { key: path.join("/") };
  }
  while (ownGeneration === generation && getToken()) {
    try {
      const caller = identity ?? (await callAPI("CirrusService/GetIdentity"));
      if (ownGeneration !== generation) {
        return;
      }
      identity = caller;
      page.view ??= createView(path, identity.scope === "admin");
      renderPage();
      const data = await page.view.load(parameters);
      if (ownGeneration === generation) {
        [page.result, page.error] = [{ data, time: Date.now(), query: String(parameters) }, undefined];
      }
    } catch (error) {
      if (ownGeneration === generation) {
        recordError(error);
      }
    }
    renderPage();
    if (parameters.has("paused") && !page.error) {
      return;
    }
    await sleepFor(REFRESH_INTERVAL_MILLIS);
    await new Promise(requestAnimationFrame); // Animation frames stop in a hidden tab, and so does the polling.
  }
  renderPage();
}

/** @type {Context["runChange"]} */
async function runChange(progress, change) {
  const changedPage = page;
  [isChanging, changedPage.notice] = [true, { text: progress }];
  renderPage();
  const notice = await change().then(
    (text) => ({ text }),
    (error) => ({ text: error.message, isError: true }),
  );
  // The user may have left the page, and must still learn the result. After a sign-out, nobody may.
  [isChanging, page.notice] = [false, identity && notice];
  followRoute();
}

function renderSignIn() {
  /** @param {SubmitEvent} event */
  const submitToken = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    const token = String(new FormData(form).get("token")).trim();
    form.reset();
    switchToken(token);
  };
  return html`<h1>Sign in</h1>
    <form class="toolbar" @submit=${submitToken}>
      <input name="token" type="password" autocomplete="current-password" placeholder="API token" aria-label="API token" required pattern="[ -~]+" />
      <button>Sign in</button>
    </form>
    <p class="muted">Create a token with cirrus token create. A local cluster has its token in cluster.json.</p>`;
}

/** @param {import("./api.js").Identity} caller */
function renderNavigation(caller) {
  const section = readRoute().path[0] ?? "services";
  const links = ["Services", "Usage", ...(caller.scope === "admin" ? ["Nodes", "Events"] : [])].map((title) => ({
    title,
    href: formatRoute([title.toLowerCase()]),
    isCurrent: section === title.toLowerCase(),
  }));
  return html`<nav aria-label="Sections">${renderLinks(links)}</nav>
    <span class="muted">${caller.project || "admin"}</span>
    <button type="button" @click=${() => switchToken("")}>Sign out</button>`;
}

/**
 * @param {View<unknown>} view
 * @param {Context} context
 */
const renderView = (view, context) =>
  html`<h1 tabindex="-1">${view.title}</h1>
    ${view.renderControls?.(page.result?.data, context)}
    <div class=${context.isStale ? "stale" : nothing} aria-busy=${context.isLoading}>
      ${page.result ? view.renderContent(page.result.data, context) : page.error ? nothing : html`<p class="muted">Loading…</p>`}
    </div>`;

function renderPage() {
  const { parameters } = readRoute();
  const { view, result, error, notice } = page;
  const isOld = !!result && !parameters.has("paused") && Date.now() - result.time > STALE_AGE_MILLIS;
  /** @type {Context} */
  const context = {
    parameters,
    isLoading: result?.query !== String(parameters),
    isStale: !!result && (isOld || !!error),
    canChange: identity?.scope !== "read" && !isChanging,
    runChange,
  };
  const problem = [result && context.isStale && `Stale: last updated at ${formatTime(result.time)}.`, error].filter(Boolean).join(" ");
  const hadFocus = document.activeElement !== document.body;
  document.title = view ? `${view.title} · Cirrus` : "Cirrus";
  render(
    html`<header><a class="brand" href="#/">Cirrus</a>${identity ? renderNavigation(identity) : nothing}</header>
      <main>${view ? keyed(page.key, renderView(view, context)) : getToken() ? nothing : renderSignIn()}</main>
      <footer>
        <p id="error" role="alert">${problem}</p>
        <p id="notice" role="status" class=${notice?.isError ? "warning" : nothing}>${notice?.text}</p>
      </footer>`,
    document.body,
  );
  if (document.activeElement === document.body && (hadFocus || !getToken())) {
    // The focused element is gone. The next Tab continues in the new content, not at the top of the page.
    const selectors = ["input[type=password]", ".tabs [aria-current]", "h1"];
    const target = /** @type {HTMLElement | undefined} */ (selectors.map((selector) => document.querySelector(selector)).find(Boolean));
    target?.focus({ preventScroll: true });
  }
}

addEventListener("hashchange", followRoute);
setInterval(renderPage, REFRESH_INTERVAL_MILLIS); // The data also ages while a load is pending.
followRoute();
