// Calls to the public API. Protobuf JSON writes 64-bit integers as strings.

/**
 * @typedef {{project?: string, scope: string}} Identity
 * @typedef {{revision: string, percent: number}} TrafficTarget
 * @typedef {{project: string, name: string, url: string, traffic: TrafficTarget[], state: string, deployTime: string,
 *   instanceCount?: number, leaseCount?: number}} Service
 * @typedef {{id: string, revision: string, host: string, state: string, leaseCount?: number, startTime: string}} Instance
 * @typedef {{id: string, host: string, revision?: string, instance?: string, owner: string, startTime: string,
 *   deadline: string, method?: string, path?: string, client?: string}} Lease
 * @typedef {{revision: string, createTime: string, command: string[], image: string, trafficPercent?: number,
 *   previewUrl?: string, settings: Record<string, unknown>, env?: Record<string, string>, secretNames?: string[]}} Revision
 * @typedef {{service: Service, revision: Revision, instances?: Instance[], domains?: string[],
 *   unreachableHosts?: string[]}} Status
 * @typedef {{time: string, latencyMillis?: number}} WakeSample
 * @typedef {{requestCount?: string, wakeCount?: string, instanceSeconds?: number, wakeSamples?: WakeSample[]}} Usage
 * @typedef {{count: string, p50Millis?: number, p90Millis?: number, p99Millis?: number}} Distribution
 * @typedef {{requestCount?: string, responses?: Record<string, string>, refusals?: Record<string, string>,
 *   aborts?: Record<string, string>, canceledCount?: string, latency?: Distribution, wakes?: Record<string, Distribution>,
 *   peakInstanceCount?: number, crashCount?: string, failedStartCount?: string}} Metrics
 * @typedef {{startTime: string, endTime: string, step: string, total: Metrics,
 *   revisions?: {revision?: string, metrics: Metrics}[], points?: {startTime: string, metrics: Metrics}[],
 *   unreachableHosts?: string[], incompleteHosts?: string[]}} MetricsHistory
 * @typedef {{id?: string, startTime: string, method: string, path: string, status?: number, outcome: string,
 *   duration: string, queue: string, wake: string}} LoggedRequest
 * @typedef {{time: string, revision?: string, instance: string, host: string, text?: string, request?: LoggedRequest}} LogEntry
 * @typedef {{entries?: LogEntry[], unreachableHosts?: string[], discardedBefore?: string}} Log
 * @typedef {{name: string, role: string, state: string, draining?: boolean, leader?: boolean, zone?: string,
 *   version?: string, address?: string, homeShardCount?: number, replicaShardCount?: number}} ClusterNode
 * @typedef {{time: string, kind: string, project?: string, service?: string, node?: string, message?: string,
 *   tokenId?: string, tokenDescription?: string}} ClusterEvent
 * @typedef {{revision: string, outdatedSecrets?: string[]}} DeployResult
 * @typedef {{
 *   "CirrusService/GetIdentity": Identity,
 *   "CirrusService/ListServices": {services?: Service[], nextPageToken?: string, totalCount?: number},
 *   "CirrusService/GetService": Status,
 *   "CirrusService/ListLeases": {leases?: Lease[], unreachableHosts?: string[]},
 *   "CirrusService/ListRevisions": {revisions: Revision[]},
 *   "CirrusService/GetLogs": Log,
 *   "CirrusService/GetUsage": Usage,
 *   "CirrusService/Deploy": DeployResult,
 *   "CirrusService/Rollback": DeployResult,
 *   "CirrusService/SetTraffic": {traffic: TrafficTarget[]},
 *   "MetricsService/GetMetrics": MetricsHistory,
 *   "AdminService/ListNodes": {nodes?: ClusterNode[], shardCount?: number, unavailableShardCount?: number},
 *   "EventService/ListEvents": {events?: ClusterEvent[]},
 * }} Responses
 */

const TOKEN_KEY = "cirrus-token";
/** Exceeds the time for which the API waits for hosts. */
const READ_TIMEOUT_MILLIS = 8000;
/** A change can boot the app. */
const CHANGE_TIMEOUT_MILLIS = 15 * 60_000;
const CHANGE_RETRY_PERIOD_MILLIS = 120_000;
const RETRY_DELAY_MILLIS = 1000;

/** @returns {string | null} */
export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

export class APIError extends Error {
  /**
   * @param {string} code a Connect code; "unavailable" also if there was no answer
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export const hasCode = (error, code) => error instanceof APIError && error.code === code;

/** @param {number} millis */
export const sleepFor = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/**
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export async function callAPI(method, request = {}, timeoutMillis = READ_TIMEOUT_MILLIS) {
  const response = await fetch(`cirrus.v1.${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${getToken()}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(timeoutMillis),
  }).catch((error) => Promise.reject(new APIError("unavailable", `The API did not answer: ${error.message}`)));
  // A proxy's error page is not JSON.
  const body = await response
    .json()
    .catch(() => Promise.reject(new APIError("unavailable", `The API answered with status ${response.status} and no JSON.`)));
  if (!response.ok) {
    // A controller that stops cancels its calls.
    throw new APIError(body.code === "canceled" ? "unavailable" : body.code, body.message);
  }
  return body;
}

/**
 * Makes a change at most once, and repeats the call while its outcome is unknown.
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export async function sendChange(method, request) {
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const [token, deadline] = [getToken(), Date.now() + CHANGE_RETRY_PERIOD_MILLIS];
  for (;;) {
    try {
      return await callAPI(method, { ...request, idempotencyKey }, CHANGE_TIMEOUT_MILLIS);
    } catch (error) {
      if (!hasCode(error, "unavailable")) {
        throw error;
      }
      await sleepFor(RETRY_DELAY_MILLIS);
      if (Date.now() > deadline || token !== getToken()) {
        throw new APIError("unavailable", `The change may or may not have been made. ${/** @type {Error} */ (error).message}`);
      }
    }
  }
}
