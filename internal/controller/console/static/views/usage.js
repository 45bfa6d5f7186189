import { callAPI } from "../api.js";
import { COLORS, renderChart } from "../chart.js";
import { renderEmptyPanel, renderFigures } from "../elements.js";
import { formatMillis, formatNumber } from "../format.js";
import { html } from "../libraries.js";

/** @param {import("../api.js").WakeSample[]} samples oldest first */
function renderWakeChart(samples) {
  const values = samples.map((sample) => sample.latencyMillis ?? 0);
  const sorted = [...values].sort((a, b) => a - b);
  /** @param {number} quantile */
  const formatQuantile = (quantile) => formatMillis(sorted[Math.ceil(quantile * sorted.length) - 1]);
  return renderChart(`Last ${formatNumber(samples.length)} starts: p50 ${formatQuantile(0.5)}, p99 ${formatQuantile(0.99)}`, {
    times: samples.map((sample) => Date.parse(sample.time) / 1000),
    series: [{ label: "Time until ready", color: COLORS.blue, values }],
    formatValue: formatMillis,
    style: "points",
  });
}

/** @param {import("../api.js").Usage} usage */
export const renderUsage = (usage) =>
  html`${renderFigures({
    Requests: formatNumber(usage.requestCount),
    Wakes: formatNumber(usage.wakeCount),
    "Instance-seconds": formatNumber(usage.instanceSeconds),
  })}
  ${usage.wakeSamples?.length ? renderWakeChart(usage.wakeSamples) : renderEmptyPanel("No wakes recorded yet.")}`;

/**
 * @param {boolean} allProjects
 * @returns {import("../main.js").View<import("../api.js").Usage>}
 */
export const createUsageView = (allProjects) => ({
  title: "Usage",
  load: () => callAPI("CirrusService/GetUsage", { allProjects }),
  renderContent: renderUsage,
});
