// The URL's fragment has the whole state of a page: #/SECTION/...?PARAMETERS.

/** @typedef {{path: string[], parameters: URLSearchParams}} Route */

/** @returns {Route} */
export function readRoute() {
  const [, path = "", query] = location.hash.match(/^#\/?([^?]*)\??(.*)$/s) ?? [];
  return { path: path.split("/").filter(Boolean), parameters: new URLSearchParams(query) };
}

/**
 * @param {string[]} path
 * @param {Record<string, string | null>} parameters empty values are omitted
 */
export function formatRoute(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : [])));
  return `#/${path.join("/")}${query.size ? "?" : ""}${query}`;
}

/**
 * Changes parameters of the current page. It adds no entry to the browser's history, since it runs for each key.
 * @param {Record<string, string>} changes
 */
export function setParameters(changes) {
  const { path, parameters } = readRoute();
  location.replace(formatRoute(path, { ...Object.fromEntries(parameters), ...changes }));
}
