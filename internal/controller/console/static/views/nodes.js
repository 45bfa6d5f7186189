import { callAPI } from "../api.js";
import { renderFigures, renderSearch, renderState, renderTable } from "../elements.js";
import { formatNumber } from "../format.js";
import { html } from "../libraries.js";

/** @typedef {import("../api.js").ClusterNode} ClusterNode */

const MAX_NODE_ROWS = 100;

const nameCollator = new Intl.Collator("en", { numeric: true });

/** @param {ClusterNode} node */
const formatNodeState = (node) => (node.draining ? `${node.state}, draining` : node.state);

/**
 * Returns the nodes that match query. Those out of service come first, and hosts last.
 * @param {ClusterNode[]} nodes
 * @param {string} query
 */
function selectNodes(nodes, query) {
  /** @param {ClusterNode} node */
  const getRank = (node) => (formatNodeState(node) === "active" ? ["controller", "router", "host"].indexOf(node.role) : -1);
  return nodes
    .filter((node) => [node.name, node.role, formatNodeState(node), node.zone, node.address, node.version].join(" ").toLowerCase().includes(query))
    .sort((a, b) => getRank(a) - getRank(b) || nameCollator.compare(a.name, b.name));
}

/** @returns {import("../main.js").View<import("../api.js").Responses["AdminService/ListNodes"]>} */
export const createNodesView = () => ({
  title: "Nodes",
  load: () => callAPI("AdminService/ListNodes"),
  renderControls: (_, { parameters }) => html`<div class="toolbar">${renderSearch("Search by name, state, zone or version", parameters)}</div>`,
  renderContent({ nodes = [], shardCount, unavailableShardCount }, { parameters }) {
    const matches = selectNodes(nodes, (parameters.get("q") ?? "").trim().toLowerCase());
    /** @param {string} role */
    const countActive = (role) => {
      const members = nodes.filter((node) => node.role === role);
      return `${formatNumber(members.filter((node) => node.state === "active").length)} of ${formatNumber(members.length)}`;
    };
    return html`${renderFigures({
        "Active controllers": countActive("controller"),
        "Active routers": countActive("router"),
        "Active hosts": countActive("host"),
        "Unavailable shards": `${formatNumber(unavailableShardCount)} of ${formatNumber(shardCount)}`,
      })}
      <h2>${matches.length > MAX_NODE_ROWS ? `Nodes (first ${MAX_NODE_ROWS} of ${formatNumber(matches.length)})` : "Nodes"}</h2>
      ${renderTable({
        label: "Nodes",
        rows: matches.slice(0, MAX_NODE_ROWS),
        getKey: (node) => node.name,
        emptyText: "No node matches.",
        columns: {
          Name: (node) => node.name,
          Role: (node) => node.role + (node.leader ? " (leader)" : ""),
          State: (node) => renderState(formatNodeState(node)),
          Zone: (node) => node.zone || "–",
          Address: (node) => node.address || "–",
          Homes: (node) => (node.role === "host" ? formatNumber(node.homeShardCount) : "–"),
          Replicas: (node) => (node.role === "host" ? formatNumber(node.replicaShardCount) : "–"),
          Version: (node) => node.version || "–",
        },
      })}`;
  },
});
