import { callAPI } from "../api.js";
import { renderButton, renderIncompleteWarning, renderRevisionSelect, renderSearch, renderTable } from "../elements.js";
import { formatDuration, formatPreciseTime } from "../format.js";
import { html, nothing } from "../libraries.js";
import { setParameters } from "../route.js";

/** @typedef {import("../api.js").LogEntry} LogEntry */

const TAIL_LENGTH = 200;

/** @param {import("../api.js").LoggedRequest} request */
function renderStatus({ status, outcome }) {
  const text = [status, outcome === "complete" ? "" : outcome].filter(Boolean).join(" ");
  const isFailure = (status ?? 0) >= 500 || !["complete", "client_closed"].includes(outcome);
  return html`<span class=${isFailure ? "warning" : nothing}>${text}</span>`;
}

/** @param {string | undefined} time */
const renderDiscardWarning = (time) =>
  time ? html`<p class="warning">The log has reached its size limit, and has discarded lines from before ${formatPreciseTime(time)}</p>` : nothing;

/** @type {Record<string, (entry: LogEntry) => unknown>} An entry without a request is a notice. */
const REQUEST_COLUMNS = {
  Request: ({ request, text }) => html`<span class="line">${request ? `${request.method} ${request.path}` : text}</span>`,
  Status: ({ request }) => request && renderStatus(request),
  Duration: ({ request }) => request && formatDuration(request.duration),
  Time: (entry) => formatPreciseTime(entry.request?.startTime ?? entry.time),
  Queue: ({ request }) => request && formatDuration(request.queue),
  Wake: ({ request }) => request && (parseFloat(request.wake) ? formatDuration(request.wake) : "–"),
  Revision: (entry) => entry.revision || "–",
  Instance: (entry) => entry.instance,
  ID: ({ request }) => request?.id,
};

/** @type {Record<string, (entry: LogEntry) => unknown>} */
const OUTPUT_COLUMNS = {
  Line: (entry) => html`<span class="line">${entry.text}</span>`,
  Time: (entry) => formatPreciseTime(entry.time),
  Revision: (entry) => entry.revision,
  Instance: (entry) => entry.instance,
};

/**
 * @param {import("./service.js").ServiceName} name
 * @param {boolean} isRequestLog
 * @returns {import("./service.js").Tab<import("../api.js").Log & {revisions: import("../api.js").Revision[]}>}
 */
export const createLogsTab = (name, isRequestLog) => ({
  async load(parameters) {
    const filter = { requests: isRequestLog, revision: parameters.get("revision"), contains: parameters.get("q") };
    const [log, { revisions }] = await Promise.all([
      callAPI("CirrusService/GetLogs", { ...name, ...filter, tail: TAIL_LENGTH }),
      callAPI("CirrusService/ListRevisions", name),
    ]);
    return { ...log, entries: log.entries?.reverse(), revisions };
  },
  renderControls(data, { parameters }) {
    const isPaused = parameters.has("paused");
    return html`<div class="toolbar">
      ${renderSearch("Filter by text", parameters)} ${renderRevisionSelect(parameters, data?.revisions)}
      <span class="muted">${isPaused ? "Paused" : "Live"}, newest first, up to ${TAIL_LENGTH} lines</span>
      ${renderButton(isPaused ? "Resume" : "Pause", true, () => setParameters({ paused: isPaused ? "" : "1" }))}
    </div>`;
  },
  renderContent: ({ entries, unreachableHosts, discardedBefore }) =>
    html`${renderIncompleteWarning(unreachableHosts)} ${renderDiscardWarning(discardedBefore)}
    ${renderTable({
      label: isRequestLog ? "Requests" : "Logs",
      rows: entries,
      getKey: (entry) => `${entry.host} ${entry.time} ${entry.text}`,
      emptyText: "No line matches.",
      columns: isRequestLog ? REQUEST_COLUMNS : OUTPUT_COLUMNS,
    })}`,
});
