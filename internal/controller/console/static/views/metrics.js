// The charts and tables of a service's history.

import { COLORS, renderChart } from "../chart.js";
import { renderIncompleteWarning, renderTable } from "../elements.js";
import { formatMillis, formatNumber } from "../format.js";
import { html, nothing } from "../libraries.js";

/** @typedef {import("../api.js").Metrics} Metrics */

const WAKE_COLORS = { resume: COLORS.green, clone: COLORS.violet, boot: COLORS.amber };

/** @param {(string | undefined)[]} counts */
const sumCounts = (counts) => counts.reduce((sum, count) => sum + Number(count ?? 0), 0);

/** @param {Metrics} metrics */
const countRefusals = (metrics) => sumCounts(Object.values(metrics.refusals ?? {}));

/** @param {Metrics} metrics */
export const countWakes = (metrics) => sumCounts(Object.values(metrics.wakes ?? {}).map(({ count }) => count));

/** @param {Metrics} metrics */
export function renderErrorShare(metrics) {
  const errorCount = sumCounts([metrics.responses?.["5xx"]]) + countRefusals(metrics);
  const percent = (100 * errorCount) / Number(metrics.requestCount);
  return errorCount ? html`<span class="warning">${percent < 0.1 ? "<0.1" : formatNumber(percent)}%</span>` : "0%";
}

/** @param {import("../api.js").MetricsHistory} history */
function renderCharts(history) {
  const [start, end] = [history.startTime, history.endTime].map((time) => Date.parse(time) / 1000);
  const step = parseFloat(history.step);
  const times = Array.from({ length: Math.floor((end - start) / step) + 1 }, (_, index) => start + index * step);
  const points = new Map(history.points?.map((point) => [Date.parse(point.startTime) / 1000, point.metrics]));
  /** @type {(label: string, color: string, getValue: (metrics: Metrics) => number | null) => import("../chart.js").Chart["series"][0]} */
  const buildSeries = (label, color, getValue) => ({ label, color, values: times.map((time) => getValue(points.get(time) ?? {})) });
  /** @type {(...classes: string[]) => (metrics: Metrics) => number} */
  const countResponses = (...classes) => (metrics) => sumCounts(classes.map((name) => metrics.responses?.[name]));
  const counts = { times, formatValue: formatNumber, style: /** @type {const} */ ("stack") };
  const unit = { 60: "minute", 3600: "hour" }[step] ?? (step < 3600 ? `${step / 60} minutes` : `${step / 3600} hours`);
  return html`<div class="charts">
    ${renderChart(`Requests per ${unit}`, {
      ...counts,
      series: [
        buildSeries("1xx–3xx", COLORS.green, countResponses("1xx", "2xx", "3xx")),
        buildSeries("4xx", COLORS.amber, countResponses("4xx")),
        buildSeries("5xx", COLORS.red, countResponses("5xx")),
        buildSeries("Refused", COLORS.violet, countRefusals),
      ],
    })}
    ${renderChart("Time to the response head", {
      times,
      formatValue: formatMillis,
      style: "lines",
      series: [
        buildSeries("p50", COLORS.blue, ({ latency }) => latency?.p50Millis ?? null),
        buildSeries("p90", COLORS.violet, ({ latency }) => latency?.p90Millis ?? null),
        buildSeries("p99", COLORS.amber, ({ latency }) => latency?.p99Millis ?? null),
      ],
    })}
    ${renderChart("Instances", {
      ...counts,
      style: "bars",
      series: [
        buildSeries("Most at once", COLORS.blue, (metrics) => metrics.peakInstanceCount ?? 0),
        buildSeries("Crashes", COLORS.red, (metrics) => sumCounts([metrics.crashCount])),
      ],
    })}
    ${renderChart(`Wakes per ${unit}`, {
      ...counts,
      series: Object.entries(WAKE_COLORS).map(([kind, color]) => buildSeries(kind, color, ({ wakes }) => sumCounts([wakes?.[kind]?.count]))),
    })}
  </div>`;
}

/** @param {Metrics} metrics */
function formatFailures(metrics) {
  const failures = [
    ...Object.entries(metrics.refusals ?? {}),
    ...Object.entries(metrics.aborts ?? {}).map(([cause, count]) => [`aborted: ${cause}`, count]),
    ["canceled", metrics.canceledCount],
    ["crashes", metrics.crashCount],
    ["failed starts", metrics.failedStartCount],
  ];
  return failures.flatMap(([name, count]) => (Number(count) ? [`${name} ${formatNumber(count)}`] : [])).join(", ") || "–";
}

/** @param {Metrics} metrics */
const formatWakes = (metrics) =>
  Object.entries(metrics.wakes ?? {})
    .map(([kind, { count, p50Millis }]) => `${kind} ${formatNumber(count)} (p50 ${formatMillis(p50Millis)})`)
    .join(", ") || "–";

/** @param {import("../api.js").MetricsHistory} history */
export const renderHistory = (history) =>
  html`${renderIncompleteWarning(history.unreachableHosts)} ${renderIncompleteWarning(history.incompleteHosts, "lost some counts")}
    ${history.revisions?.length ? renderCharts(history) : nothing}
    ${renderTable({
      label: "Metrics by revision",
      rows: history.revisions,
      getKey: ({ revision }) => revision ?? "",
      emptyText: "No activity in this period.",
      columns: {
        Revision: ({ revision }) => revision || "none chosen",
        Requests: ({ metrics }) => formatNumber(metrics.requestCount),
        Errors: ({ metrics }) => renderErrorShare(metrics),
        "4xx": ({ metrics }) => formatNumber(metrics.responses?.["4xx"]),
        "5xx": ({ metrics }) => formatNumber(metrics.responses?.["5xx"]),
        p50: ({ metrics }) => formatMillis(metrics.latency?.p50Millis),
        p99: ({ metrics }) => formatMillis(metrics.latency?.p99Millis),
        Wakes: ({ metrics }) => formatWakes(metrics),
        "Other failures": ({ metrics }) => formatFailures(metrics),
      },
    })}`;
