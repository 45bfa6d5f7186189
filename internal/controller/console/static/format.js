/** @param {number | string | undefined} value */
export const formatNumber = (value) => Number(value ?? 0).toLocaleString("en", { maximumFractionDigits: 1 });

/** @param {string | number} time */
export const formatTime = (time) => new Date(time).toLocaleString("sv");

/** @param {string} time */
export const formatPreciseTime = (time) => `${formatTime(time)}.${String(new Date(time).getMilliseconds()).padStart(3, "0")}`;

/** @param {number | undefined} millis */
export function formatMillis(millis) {
  if (millis === undefined) {
    return "–";
  }
  return millis < 1000 ? `${formatNumber(millis < 10 ? millis : Math.round(millis))} ms` : `${formatNumber(millis / 1000)} s`;
}

/** @param {string} duration in protobuf's form, such as "1.5s" */
export const formatDuration = (duration) => formatMillis(1000 * parseFloat(duration));

/** @param {import("./api.js").TrafficTarget[]} traffic */
export const formatTraffic = (traffic) =>
  traffic.map(({ revision, percent }) => (percent === 100 ? revision : `${revision} ${percent}%`)).join(", ");
