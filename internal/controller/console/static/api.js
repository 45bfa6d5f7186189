// Calls to the public API. Protobuf JSON writes 64-bit integers as strings.

/**
 * @typedef {{project?: string, scope: string}} Identity
 * @typedef {{project: string, name: string, url: string, traffic: {revision: string, percent: number}[], state: string, deployTime: string, instanceCount?: number, leaseCount?: number}} Service
 * @typedef {{id: string, revision: string, host: string, state: string, leaseCount?: number, startTime: string}} Instance
 * @typedef {{id: string, revision?: string, instance?: string, owner: string, startTime: string, deadline: string}} Lease
 * @typedef {{revision: string, createTime: string, command?: string[], image?: string, trafficPercent?: number, previewUrl?: string}} Revision
 * @typedef {{time: string, latencyMillis?: number}} WakeSample
 * @typedef {{requestCount?: string, wakeCount?: string, instanceSeconds?: number, wakeSamples?: WakeSample[]}} Usage
 * @typedef {{name: string, role: string, state: string, draining?: boolean, leader?: boolean, zone?: string, version?: string, address?: string, homeShardCount?: number, replicaShardCount?: number}} ClusterNode
 * @typedef {{
 *   "CirrusService/GetIdentity": Identity,
 *   "CirrusService/ListServices": {services?: Service[], nextPageToken?: string, totalCount?: number},
 *   "CirrusService/GetService": {service: Service, instances?: Instance[], unreachableHosts?: string[]},
 *   "CirrusService/ListLeases": {leases?: Lease[], unreachableHosts?: string[]},
 *   "CirrusService/ListRevisions": {revisions?: Revision[]},
 *   "CirrusService/GetUsage": Usage,
 *   "AdminService/ListNodes": {nodes?: ClusterNode[], shardCount?: number, unavailableShardCount?: number},
 * }} Responses
 */

const TOKEN_KEY = "cirrus-token";
/** Exceeds the time for which the API waits for hosts. */
const CALL_TIMEOUT_MILLIS = 8000;

/** @returns {string | null} */
export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

export class UnauthenticatedError extends Error {}

/**
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export async function callAPI(method, request = {}) {
  const response = await fetch(`cirrus.v1.${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${getToken()}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(CALL_TIMEOUT_MILLIS),
  }).catch((error) => Promise.reject(new Error(`The API did not answer: ${error.message}`)));
  // A proxy's error page is not JSON.
  const body = await response.json().catch(() => Promise.reject(new Error(`The API answered with status ${response.status} and no JSON.`)));
  if (!response.ok) {
    throw new (response.status === 401 ? UnauthenticatedError : Error)(body.message);
  }
  return body;
}
