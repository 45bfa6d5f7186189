import { callAPI } from "../api.js";
import { renderFigures, renderIncompleteWarning, renderRevisionSelect, renderSelect } from "../elements.js";
import { renderServiceLink, renderState, renderTable } from "../elements.js";
import { formatMillis, formatNumber, formatTime } from "../format.js";
import { html } from "../libraries.js";
import { countWakes, renderErrorShare, renderHistory } from "./metrics.js";
import { renderUsage } from "./usage.js";

/** @typedef {import("../api.js").Responses} Responses */
/**
 * @typedef {{status: import("../api.js").Status, leases: Responses["CirrusService/ListLeases"],
 *   history: import("../api.js").MetricsHistory, revisions: import("../api.js").Revision[], usage: import("../api.js").Usage}} Overview
 */

const MAX_LEASE_ROWS = 100;
/** Hosts read a service's whole history for each call, so it is refreshed less often than the state. */
const HISTORY_AGE_MILLIS = 5000;
/** By the value of the parameter "period". */
const PERIODS = new Map([
  ["", { title: "Last hour", hours: 1, step: "60s" }],
  ["6h", { title: "Last 6 hours", hours: 6, step: "300s" }],
  ["24h", { title: "Last 24 hours", hours: 24, step: "600s" }],
  ["7d", { title: "Last 7 days", hours: 7 * 24, step: "3600s" }],
  ["30d", { title: "Last 30 days", hours: 30 * 24, step: "21600s" }],
]);

/**
 * @param {import("../api.js").Status} status
 * @param {boolean} isStale
 */
function renderInstances({ instances, unreachableHosts }, isStale) {
  const emptyText = unreachableHosts?.length ? "No instances on the other hosts." : "No instances: the service uses no memory or CPU.";
  return html`<h2>Instances</h2>
    ${renderIncompleteWarning(unreachableHosts)}
    ${renderTable({
      label: "Instances",
      rows: instances,
      getKey: (instance) => instance.id,
      emptyText: isStale ? "No instances at the last update." : emptyText,
      columns: {
        Instance: (instance) => instance.id,
        Revision: (instance) => instance.revision,
        Host: (instance) => instance.host,
        State: (instance) => renderState(instance.state),
        Leases: (instance) => formatNumber(instance.leaseCount),
        Started: (instance) => formatTime(instance.startTime),
      },
    })}`;
}

/** @param {Responses["CirrusService/ListLeases"]} response */
const renderLeases = ({ leases = [], unreachableHosts }) =>
  html`<h2>${leases.length > MAX_LEASE_ROWS ? `Leases (oldest ${MAX_LEASE_ROWS})` : "Leases"}</h2>
    ${renderIncompleteWarning(unreachableHosts)}
    ${renderTable({
      label: "Leases",
      rows: leases.slice(0, MAX_LEASE_ROWS),
      getKey: (lease) => `${lease.host} ${lease.id}`,
      emptyText: unreachableHosts?.length ? "No leases on the other hosts." : "No open requests or streams.",
      columns: {
        Request: (lease) => (lease.method ? `${lease.method} ${lease.path}` : "–"),
        Client: (lease) => lease.client || "–",
        Revision: (lease) => lease.revision || "–",
        Instance: (lease) => lease.instance || "waiting",
        Router: (lease) => lease.owner,
        Started: (lease) => formatTime(lease.startTime),
        Deadline: (lease) => formatTime(lease.deadline),
      },
    })}`;

/**
 * @param {import("./service.js").ServiceName} name
 * @returns {import("./service.js").Tab<Overview>}
 */
export function createOverviewTab(name) {
  /** @type {{history: import("../api.js").MetricsHistory, query: string, time: number} | undefined} */
  let cached;
  /** @param {URLSearchParams} parameters */
  async function loadHistory(parameters) {
    const period = PERIODS.get(parameters.get("period") ?? "");
    if (!period) {
      throw new Error(`period "${parameters.get("period")}" is not one of 6h, 24h, 7d and 30d`);
    }
    if (cached?.query !== String(parameters) || Date.now() - cached.time >= HISTORY_AGE_MILLIS) {
      const since = new Date(Date.now() - period.hours * 3_600_000).toISOString();
      const history = await callAPI("MetricsService/GetMetrics", { ...name, since, step: period.step, revision: parameters.get("revision") });
      cached = { history, query: String(parameters), time: Date.now() };
    }
    return cached.history;
  }
  return {
    async load(parameters) {
      const [status, leases, { revisions }, usage, history] = await Promise.all([
        callAPI("CirrusService/GetService", name),
        callAPI("CirrusService/ListLeases", name),
        callAPI("CirrusService/ListRevisions", name),
        callAPI("CirrusService/GetUsage", name),
        loadHistory(parameters),
      ]);
      return { status, leases, revisions, usage, history };
    },
    renderControls: (data, { parameters }) =>
      html`<div class="toolbar">
        <span class="muted">${data && renderServiceLink(data.status.service.url)}</span>
        ${renderSelect("Period", "period", parameters, [...PERIODS].map(([value, { title }]) => [value, title]))}
        ${renderRevisionSelect(parameters, data?.revisions)}
      </div>`,
    renderContent: ({ status, leases, usage, history }, { isStale }) =>
      html`${renderFigures({
          State: renderState(isStale ? "unknown" : status.service.state),
          "Open leases": formatNumber(status.service.leaseCount),
          Requests: formatNumber(history.total.requestCount),
          "5xx or refused": renderErrorShare(history.total),
          "Latency at p99": formatMillis(history.total.latency?.p99Millis),
          Wakes: formatNumber(countWakes(history.total)),
        })}
        ${renderHistory(history)} ${renderInstances(status, isStale)} ${renderLeases(leases)}
        <h2>Usage since the first deploy</h2>
        ${renderUsage(usage)}`,
  };
}
