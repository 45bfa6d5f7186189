import { callAPI } from "./api.js";
import { createButton, createElement, createFigures, createHeading, createServiceLink, createState, createTable, formatNumber, formatTime } from "./elements.js";
import { createWakePlot } from "./wake_plot.js";

/**
 * A view has fixed controls, and content that load fetches again every second.
 * load returns a function that renders the result; it is not called if a newer load has started.
 * @typedef {{title: string, controls?: Element, load: () => Promise<() => Element[]>}} View
 */

const PAGE_SIZE = 50;
const MAX_LEASE_ROWS = 100;
const MAX_NODE_ROWS = 100;

const nameCollator = new Intl.Collator("en", { numeric: true });

/** @param {string} label */
const createSearchInput = (label) => /** @type {HTMLInputElement} */ (createElement("input", { type: "search", placeholder: label, "aria-label": label }));

/** @param {import("./api.js").Usage} usage */
const describeUsage = (usage) => ({
  Requests: formatNumber(usage.requestCount),
  Wakes: formatNumber(usage.wakeCount),
  "Instance-seconds": formatNumber(usage.instanceSeconds),
});

/** @param {string[] | undefined} hosts */
const createIncompleteWarning = (hosts) => (hosts?.length ? [createElement("p", {}, `Incomplete, because these hosts did not answer: ${hosts.join(", ")}`)] : []);

/**
 * @param {boolean} allProjects
 * @param {() => void} refresh
 * @returns {View}
 */
export function createServicesView(allProjects, refresh) {
  // The history entry keeps the search and the page for the browser's Back button.
  /** @type {string[]} */
  let pageTokens = history.state?.pageTokens ?? [""];
  let nextPageToken = "";
  const search = createSearchInput("Search by name");
  search.value = history.state?.query ?? "";
  const position = createElement("span", { class: "muted" });
  /** @param {string[]} tokens */
  const showPage = (tokens) => {
    pageTokens = tokens;
    history.replaceState({ pageTokens, query: search.value }, "");
    previous.toggleAttribute("disabled", true);
    next.toggleAttribute("disabled", true);
    refresh();
  };
  const previous = createButton("Previous", () => showPage(pageTokens.slice(0, -1)));
  const next = createButton("Next", () => showPage([...pageTokens, nextPageToken]));
  search.addEventListener("input", () => showPage([""]));
  return {
    title: "Services",
    controls: createElement("div", { class: "toolbar" }, search, position, previous, next),
    async load() {
      const page = await callAPI("CirrusService/ListServices", { query: search.value.trim(), pageSize: PAGE_SIZE, pageToken: pageTokens.at(-1), allProjects });
      return () => {
        nextPageToken = page.nextPageToken ?? "";
        previous.toggleAttribute("disabled", pageTokens.length === 1);
        next.toggleAttribute("disabled", !nextPageToken);
        const offset = (pageTokens.length - 1) * PAGE_SIZE;
        position.textContent = page.services?.length ? `${formatNumber(offset + 1)}–${formatNumber(offset + page.services.length)} of ${formatNumber(page.totalCount)}` : "";
        return [
          createTable(page.services, "No service matches.", {
            Name: (service) => createElement("a", { href: `#/services/${service.project}/${service.name}` }, service.name),
            Project: (service) => service.project,
            State: (service) => createState(service.state),
            Revision: ({ traffic }) => traffic.map(({ revision, percent }) => (percent === 100 ? revision : `${revision} ${percent}%`)).join(", "),
            Instances: (service) => formatNumber(service.instanceCount),
            Leases: (service) => formatNumber(service.leaseCount),
            Deployed: (service) => formatTime(service.deployTime),
          }),
        ];
      };
    },
  };
}

/**
 * @param {string} project
 * @param {string} service
 * @returns {View}
 */
export function createServiceView(project, service) {
  const request = { project, service };
  return {
    title: service,
    async load() {
      const [status, { leases = [], unreachableHosts: leaseHosts }, { revisions }, usage] = await Promise.all([
        callAPI("CirrusService/GetService", request),
        callAPI("CirrusService/ListLeases", request),
        callAPI("CirrusService/ListRevisions", request),
        callAPI("CirrusService/GetUsage", request),
      ]);
      return () => [
        createElement("p", {}, createServiceLink(status.service.url)),
        createFigures({ State: createState(status.service.state), "Open leases": formatNumber(status.service.leaseCount), ...describeUsage(usage) }),
        createHeading("Wake latency"),
        createWakePlot(usage.wakeSamples),
        createHeading("Revisions"),
        createTable(revisions, "No revisions.", {
          Revision: (revision) => revision.revision,
          Traffic: (revision) => `${formatNumber(revision.trafficPercent)}%`,
          Created: (revision) => formatTime(revision.createTime),
          Preview: (revision) => (revision.previewUrl ? createServiceLink(revision.previewUrl) : "disabled"),
          Command: (revision) => revision.command?.join(" ") ?? "from the image",
          Image: (revision) => revision.image ?? "none",
        }),
        createHeading("Instances"),
        ...createIncompleteWarning(status.unreachableHosts),
        createTable(status.instances, status.unreachableHosts?.length ? "No instances on the other hosts." : "No instances: the service uses no memory or CPU.", {
          Instance: (instance) => instance.id,
          Revision: (instance) => instance.revision,
          Host: (instance) => instance.host,
          State: (instance) => createState(instance.state),
          Leases: (instance) => formatNumber(instance.leaseCount),
          Started: (instance) => formatTime(instance.startTime),
        }),
        createHeading(leases.length > MAX_LEASE_ROWS ? `Leases (oldest ${MAX_LEASE_ROWS})` : "Leases"),
        ...createIncompleteWarning(leaseHosts),
        createTable(leases.slice(0, MAX_LEASE_ROWS), leaseHosts?.length ? "No leases on the other hosts." : "No open requests or streams.", {
          Lease: (lease) => lease.id,
          Revision: (lease) => lease.revision || "–",
          Instance: (lease) => lease.instance || "waiting",
          Router: (lease) => lease.owner,
          Started: (lease) => formatTime(lease.startTime),
          Deadline: (lease) => formatTime(lease.deadline),
        }),
      ];
    },
  };
}

/**
 * @param {boolean} allProjects
 * @returns {View}
 */
export function createUsageView(allProjects) {
  return {
    title: "Usage",
    async load() {
      const usage = await callAPI("CirrusService/GetUsage", { allProjects });
      return () => [createFigures(describeUsage(usage)), createHeading("Wake latency"), createWakePlot(usage.wakeSamples)];
    },
  };
}

/** @param {import("./api.js").ClusterNode} node */
const formatNodeState = (node) => (node.draining ? `${node.state}, draining` : node.state);

/**
 * Returns the nodes that match query. Those out of service come first, and hosts last.
 * @param {import("./api.js").ClusterNode[]} nodes
 * @param {string} query
 */
function selectNodes(nodes, query) {
  /** @param {import("./api.js").ClusterNode} node */
  const getRank = (node) => (formatNodeState(node) === "active" ? ["controller", "router", "host"].indexOf(node.role) : -1);
  return nodes
    .filter((node) => [node.name, node.role, formatNodeState(node), node.zone, node.address, node.version].join(" ").toLowerCase().includes(query))
    .sort((a, b) => getRank(a) - getRank(b) || nameCollator.compare(a.name, b.name));
}

/**
 * @param {() => void} refresh
 * @returns {View}
 */
export function createNodesView(refresh) {
  const search = createSearchInput("Search by name, state, zone or version");
  search.addEventListener("input", refresh);
  return {
    title: "Nodes",
    controls: createElement("div", { class: "toolbar" }, search),
    async load() {
      const { nodes = [], shardCount, unavailableShardCount } = await callAPI("AdminService/ListNodes");
      const matches = selectNodes(nodes, search.value.trim().toLowerCase());
      /** @param {string} role */
      const countActive = (role) => {
        const members = nodes.filter((node) => node.role === role);
        return `${formatNumber(members.filter((node) => node.state === "active").length)} of ${formatNumber(members.length)}`;
      };
      return () => [
        createFigures({
          "Active controllers": countActive("controller"),
          "Active routers": countActive("router"),
          "Active hosts": countActive("host"),
          "Unavailable shards": `${formatNumber(unavailableShardCount)} of ${formatNumber(shardCount)}`,
        }),
        createHeading(matches.length > MAX_NODE_ROWS ? `Nodes (first ${MAX_NODE_ROWS} of ${formatNumber(matches.length)})` : "Nodes"),
        createTable(matches.slice(0, MAX_NODE_ROWS), "No node matches.", {
          Name: (node) => node.name,
          Role: (node) => node.role + (node.leader ? " (leader)" : ""),
          State: (node) => createState(formatNodeState(node)),
          Zone: (node) => node.zone || "–",
          Address: (node) => node.address || "–",
          Homes: (node) => (node.role === "host" ? formatNumber(node.homeShardCount) : "–"),
          Replicas: (node) => (node.role === "host" ? formatNumber(node.replicaShardCount) : "–"),
          Version: (node) => node.version || "–",
        }),
      ];
    },
  };
}
