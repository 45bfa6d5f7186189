import { callAPI } from "../api.js";
import { renderButton, renderSearch, renderState, renderTable } from "../elements.js";
import { formatNumber, formatTime, formatTraffic } from "../format.js";
import { html } from "../libraries.js";
import { formatRoute, setParameters } from "../route.js";

const PAGE_SIZE = 50;

/**
 * The parameter "pages" has the token of each page after the first, up to the current one.
 * @param {URLSearchParams} parameters
 */
const listPageTokens = (parameters) => parameters.get("pages")?.split(",") ?? [];

/**
 * @param {boolean} allProjects
 * @returns {import("../main.js").View<import("../api.js").Responses["CirrusService/ListServices"] & {offset: number}>}
 */
export const createServicesView = (allProjects) => ({
  title: "Services",
  async load(parameters) {
    const [query, pageTokens] = [parameters.get("q")?.trim(), listPageTokens(parameters)];
    const page = await callAPI("CirrusService/ListServices", { query, pageSize: PAGE_SIZE, pageToken: pageTokens.at(-1), allProjects });
    return { ...page, offset: PAGE_SIZE * pageTokens.length };
  },
  renderControls(page, { parameters, isLoading }) {
    const pageTokens = listPageTokens(parameters);
    const position = page?.services?.length
      ? `${formatNumber(page.offset + 1)}–${formatNumber(page.offset + page.services.length)} of ${formatNumber(page.totalCount)}`
      : "";
    return html`<div class="toolbar">
      ${renderSearch("Search by name", parameters, { pages: "" })}
      <span class="muted">${position}</span>
      ${renderButton("Previous", pageTokens.length > 0, () => setParameters({ pages: pageTokens.slice(0, -1).join(",") }))}
      ${renderButton("Next", !isLoading && !!page?.nextPageToken, () => setParameters({ pages: [...pageTokens, page?.nextPageToken].join(",") }))}
    </div>`;
  },
  renderContent: (page) =>
    renderTable({
      label: "Services",
      rows: page.services,
      getKey: (service) => `${service.project}/${service.name}`,
      emptyText: "No service matches.",
      columns: {
        Name: (service) => html`<a href=${formatRoute(["services", service.project, service.name])}>${service.name}</a>`,
        Project: (service) => service.project,
        State: (service) => renderState(service.state),
        Revision: (service) => formatTraffic(service.traffic),
        Instances: (service) => formatNumber(service.instanceCount),
        Leases: (service) => formatNumber(service.leaseCount),
        Deployed: (service) => formatTime(service.deployTime),
      },
    }),
});
