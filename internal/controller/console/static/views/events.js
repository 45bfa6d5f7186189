import { callAPI } from "../api.js";
import { renderSearch, renderSelect, renderTable } from "../elements.js";
import { formatTime } from "../format.js";
import { html, nothing } from "../libraries.js";

const TAIL_LENGTH = 200;
const KINDS = [
  ...["deploy", "failed_deploy", "rollback", "traffic", "preview", "delete"],
  ...["join", "start", "stop", "failure", "recovery", "drain", "removal", "election"],
];

/** @returns {import("../main.js").View<import("../api.js").ClusterEvent[]>} */
export const createEventsView = () => ({
  title: "Events",
  async load(parameters) {
    const request = { tail: TAIL_LENGTH, kind: parameters.get("kind"), contains: parameters.get("q")?.trim() };
    return ((await callAPI("EventService/ListEvents", request)).events ?? []).reverse();
  },
  renderControls: (_, { parameters }) =>
    html`<div class="toolbar">
      ${renderSearch("Search by subject, message or token", parameters)}
      ${renderSelect("Kind", "kind", parameters, [["", "All kinds"], ...KINDS.map((kind) => /** @type {[string, string]} */ ([kind, kind]))])}
      <span class="muted">Newest first, up to ${TAIL_LENGTH}</span>
    </div>`,
  renderContent: (events) =>
    renderTable({
      label: "Events",
      rows: events,
      getKey: (event) => JSON.stringify(event),
      emptyText: "No event matches.",
      columns: {
        Time: (event) => formatTime(event.time),
        Kind: (event) => html`<span class=${event.kind === "failure" ? "warning" : nothing}>${event.kind}</span>`,
        Subject: (event) => event.node || `${event.project}/${event.service}`,
        Message: (event) => event.message,
        Token: (event) => (event.tokenDescription ? `${event.tokenId} (${event.tokenDescription})` : (event.tokenId || "–")),
      },
    }),
});
