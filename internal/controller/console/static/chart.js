// A time series chart that keeps its canvas and cursor when its data changes.

import { html, uPlot } from "./libraries.js";
import { formatTime } from "./format.js";

/**
 * @typedef {object} Chart
 * @property {number[]} times in Unix seconds, ascending
 * @property {{label: string, color: string, values: (number | null)[]}[]} series constant but for the values
 * @property {(value: number) => string} formatValue
 * @property {"lines" | "points" | "bars" | "stack"} style the last two are for counts; "bars" draws later series in front
 */

/** These have a contrast of at least 3:1 on both themes' backgrounds. */
export const COLORS = { blue: "#2f7ed8", green: "#1f9d55", amber: "#c27c0e", red: "#e0443e", violet: "#9560e0", gray: "#7d8896" };

const HEIGHT = 190;
const INTEGER_TICK_STEPS = [...Array(12).keys()].flatMap((exponent) => [1, 2, 5].map((factor) => factor * 10 ** exponent));

/**
 * @param {() => Chart} getChart
 * @param {number} width
 * @returns {import("uplot").Options}
 */
function buildOptions(getChart, width) {
  const { series, formatValue, style } = getChart();
  const hasBars = style === "bars" || style === "stack";
  const line = { stroke: "#7d889633", width: 1 };
  const axis = { stroke: COLORS.gray, grid: line, ticks: line };
  /** @type {import("uplot").Axis.Values} */
  const formatTimes = (_, times, __, ___, stepSeconds) =>
    times.map((time) => (stepSeconds >= 86_400 ? formatTime(1000 * time).slice(5, 10) : formatTime(1000 * time).slice(11, stepSeconds < 60 ? 19 : 16)));
  return {
    width,
    height: HEIGHT,
    cursor: { y: false, points: { show: false }, drag: { x: false } },
    scales: {
      x: { range: (_, first, last) => [first - 10 - (last - first) / 100, last + 10 + (last - first) / 100] },
      y: { range: (_, __, max) => [0, 1.1 * (max || 1)] },
    },
    axes: [
      { ...axis, size: 30, space: 70, values: formatTimes },
      { ...axis, size: 64, values: (_, values) => values.map(formatValue), incrs: hasBars ? INTEGER_TICK_STEPS : undefined },
    ],
    series: [
      { label: "Time", value: (_, time) => (time === null ? "" : formatTime(1000 * time)) },
      ...series.map(({ label, color }, seriesIndex) => ({
        label,
        stroke: color,
        ...(hasBars ? { fill: color, width: 0, paths: uPlot.paths.bars?.({ size: [0.8] }) } : { width: 1.5 }),
        ...(style === "points" && { paths: () => null }),
        // A value between two gaps has no line, so it needs a point.
        points: { show: !hasBars, size: style === "points" ? 6 : 4, fill: color },
        /** @type {import("uplot").Series.Value} */
        value: (_, __, ___, index) => {
          const value = getChart().series[seriesIndex].values[index ?? -1];
          return typeof value === "number" ? formatValue(value) : "";
        },
      })),
    ],
  };
}

/**
 * In a stack, each bar has the height of its own series and all later ones, which are drawn over it.
 * @param {Chart} chart
 * @returns {import("uplot").AlignedData}
 */
function buildData({ times, series, style }) {
  /** @param {number} seriesIndex */
  const stackValues = (seriesIndex) =>
    times.map((_, index) => series.slice(seriesIndex).reduce((sum, { values }) => sum + (values[index] ?? 0), 0));
  return [times, ...series.map(({ values }, seriesIndex) => (style === "stack" ? stackValues(seriesIndex) : values))];
}

class ChartElement extends HTMLElement {
  /** @type {Chart | undefined} */
  #chart;
  /** @type {import("uplot") | undefined} */
  #plot;
  // Drawing can change the height, which an observer must not do within its own callback.
  #observer = new ResizeObserver(() => requestAnimationFrame(() => this.isConnected && this.#drawPlot()));

  /** @param {Chart} chart */
  set chart(chart) {
    if (JSON.stringify(chart) !== JSON.stringify(this.#chart)) {
      this.#chart = chart;
      this.#plot?.setData(buildData(chart));
    }
  }

  connectedCallback() {
    this.#observer.observe(this);
  }

  disconnectedCallback() {
    this.#observer.disconnect();
    this.#plot?.destroy();
    this.#plot = undefined;
  }

  #drawPlot() {
    if (!this.#plot && this.#chart) {
      this.#plot = new uPlot(buildOptions(() => /** @type {Chart} */ (this.#chart), this.clientWidth), buildData(this.#chart), this);
    } else if (this.#plot?.width !== this.clientWidth) {
      this.#plot?.setSize({ width: this.clientWidth, height: HEIGHT });
    }
  }
}

customElements.define("cirrus-chart", ChartElement);

/**
 * @param {string} caption
 * @param {Chart} chart
 */
export const renderChart = (caption, chart) =>
  html`<figure class="panel"><figcaption>${caption}</figcaption><cirrus-chart role="img" aria-label=${caption} .chart=${chart}></cirrus-chart></figure>`;
