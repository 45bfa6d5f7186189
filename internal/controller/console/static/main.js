// Sign-in, navigation and the refresh loop.

import { callAPI, getToken, setToken, UnauthenticatedError } from "./api.js";
import { createButton, createElement, updateChildren } from "./elements.js";
import { createNodesView, createServicesView, createServiceView, createUsageView } from "./views.js";

const REFRESH_INTERVAL_MILLIS = 1000;

const [navigation, errorMessage, main] = document.querySelectorAll("nav, #error, main");
/** Counts loads. A response that arrives after a newer load has started is discarded. */
let generation = 0;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let routeRetryTimer;

/** @param {unknown} error null clears the message */
function showError(error) {
  errorMessage.textContent = error instanceof Error ? error.message : "";
  errorMessage.toggleAttribute("hidden", !error);
  if (error instanceof UnauthenticatedError) {
    showSignIn();
  }
}

function showSignIn() {
  generation++;
  setToken("");
  const input = /** @type {HTMLInputElement} */ (createElement("input", { type: "password", autocomplete: "current-password", placeholder: "API token", "aria-label": "API token", required: "", pattern: "[ -~]+" }));
  const form = createElement("form", { class: "toolbar" }, input, createElement("button", {}, "Sign in"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    showRoute();
  });
  navigation.replaceChildren();
  main.replaceChildren(createElement("h1", {}, "Sign in"), form, createElement("p", { class: "muted" }, "Create a token with cirrus token create. A local cluster has its token in cluster.json."));
  input.focus();
}

/**
 * @param {import("./views.js").View} view
 * @param {Element} content
 */
async function pollView(view, content) {
  const ownGeneration = ++generation;
  while (ownGeneration === generation) {
    try {
      const render = await view.load();
      if (ownGeneration === generation) {
        updateChildren(content, ...render());
        showError(null);
      }
    } catch (error) {
      if (ownGeneration === generation) {
        content.replaceChildren(); // The previous result would pass for the current state.
        showError(error);
      }
    }
    // Animation frames stop in a hidden tab, and so does the polling.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), REFRESH_INTERVAL_MILLIS));
  }
}

async function showRoute() {
  clearTimeout(routeRetryTimer);
  if (!getToken()) {
    showSignIn();
    return;
  }
  const identity = await callAPI("CirrusService/GetIdentity").catch(showError);
  if (!identity) {
    if (getToken()) {
      routeRetryTimer = setTimeout(showRoute, REFRESH_INTERVAL_MILLIS);
    }
    return;
  }
  const isAdmin = identity.scope === "admin";
  navigation.replaceChildren(
    ...["Services", "Usage", ...(isAdmin ? ["Nodes"] : [])].map((title) => createElement("a", { href: `#/${title.toLowerCase()}` }, title)),
    createElement("span", { class: "muted" }, identity.project || "admin"),
    createButton("Sign out", showSignIn),
  );
  const content = createElement("div");
  const [, section, project, service] = location.hash.split("/");
  [...navigation.querySelectorAll("a")].find((link) => link.hash === `#/${section || "services"}`)?.setAttribute("aria-current", "page");
  /** @type {import("./views.js").View} */
  let view;
  if (section === "nodes") {
    view = createNodesView(() => pollView(view, content));
  } else if (section === "usage") {
    view = createUsageView(isAdmin);
  } else if (service) {
    view = createServiceView(project, service);
  } else {
    view = createServicesView(isAdmin, () => pollView(view, content));
  }
  document.title = `${view.title} · Cirrus`;
  main.replaceChildren(createElement("h1", {}, view.title), view.controls ?? "", content);
  pollView(view, content);
}

addEventListener("hashchange", showRoute);
showRoute();
