import { createElement, createEmptyPanel, formatNumber, formatTime } from "./elements.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [80, 1020, 40, 190];
const TICK_COUNT = 5;

/**
 * Draws each wake as a point: time against latency.
 * @param {import("./api.js").WakeSample[] | undefined} samples oldest first
 */
export function createWakePlot(samples) {
  if (!samples?.length) {
    return createEmptyPanel("No wakes recorded yet.");
  }
  const latencies = samples.map((sample) => sample.latencyMillis ?? 0).sort((a, b) => a - b);
  /** @param {number} quantile */
  const getQuantile = (quantile) => latencies[Math.ceil(quantile * latencies.length) - 1];
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(getQuantile(1), 1)));
  const axisMax = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= getQuantile(1)) ?? 10);
  const [first, last] = [samples[0].time, samples[samples.length - 1].time];
  /** @param {string} time */
  const getX = (time) => LEFT + ((RIGHT - LEFT) * (Date.parse(time) - Date.parse(first))) / Math.max(1, Date.parse(last) - Date.parse(first));
  /** @param {number} latency */
  const getY = (latency) => BOTTOM - ((BOTTOM - TOP) * latency) / axisMax;

  const caption = `Last ${formatNumber(samples.length)}: p50 ${formatNumber(getQuantile(0.5))} ms, p99 ${formatNumber(getQuantile(0.99))} ms`;
  const plot = createElement(
    "svg",
    { viewBox: "0 0 1050 225", role: "img", "aria-label": caption },
    createElement("text", { x: LEFT, y: 24 }, caption),
    createElement("text", { x: LEFT, y: BOTTOM + 22 }, formatTime(first)),
    createElement("text", { x: RIGHT, y: BOTTOM + 22, "text-anchor": "end" }, formatTime(last)),
  );
  for (let tick = 0; tick <= TICK_COUNT; tick++) {
    const latency = (axisMax * tick) / TICK_COUNT;
    plot.append(
      createElement("line", { x1: LEFT, x2: RIGHT, y1: getY(latency), y2: getY(latency) }),
      createElement("text", { x: LEFT - 10, y: getY(latency) + 4, "text-anchor": "end" }, `${formatNumber(latency)} ms`),
    );
  }
  for (const { time, latencyMillis = 0 } of samples) {
    plot.append(createElement("circle", { cx: getX(time), cy: getY(latencyMillis), r: 3 }, createElement("title", {}, `${formatNumber(latencyMillis)} ms`)));
  }
  return createElement("div", { class: "panel" }, plot);
}
