import { renderLinks } from "../elements.js";
import { html } from "../libraries.js";
import { formatRoute } from "../route.js";
import { createLogsTab } from "./logs.js";
import { createOverviewTab } from "./overview.js";
import { createRevisionsTab } from "./revisions.js";
import { createSettingsTab } from "./settings.js";

/**
 * @typedef {{project: string, service: string}} ServiceName
 */

/**
 * @template Data
 * @typedef {Omit<import("../main.js").View<Data>, "title">} Tab
 */

/** @type {Record<string, (name: ServiceName) => Tab<any>>} */
const TABS = {
  Overview: createOverviewTab,
  Requests: (name) => createLogsTab(name, true),
  Logs: (name) => createLogsTab(name, false),
  Revisions: createRevisionsTab,
  Settings: createSettingsTab,
};

/**
 * @param {string} project
 * @param {string} service
 * @param {string | undefined} tabName
 * @returns {import("../main.js").View<unknown>}
 */
export function createServiceView(project, service, tabName) {
  const currentTitle = Object.keys(TABS).find((title) => title.toLowerCase() === tabName) ?? "Overview";
  const tab = TABS[currentTitle]({ project, service });
  const links = Object.keys(TABS).map((title) => ({
    title,
    href: formatRoute(["services", project, service, title.toLowerCase()]),
    isCurrent: title === currentTitle,
  }));
  return {
    ...tab,
    title: project === "default" ? service : `${project}/${service}`,
    renderControls: (data, context) => html`<nav class="tabs" aria-label="Service">${renderLinks(links)}</nav>${tab.renderControls?.(data, context)}`,
  };
}
