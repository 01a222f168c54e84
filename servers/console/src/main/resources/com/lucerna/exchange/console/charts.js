// Line charts of the load samples. A null value is a gap in its line.
import { getElement } from "./elements.js";

const CHART = { left: 52, right: 596, top: 8, bottom: 92, minSpanMs: 60_000, maxIntervalMs: 3000 };

/** @typedef {{ticks: number[], toFraction: (value: number) => number}} Scale */

/** @param {number[]} values @returns {Scale} */
export function createLinearScale(values) {
  const highest = Math.max(1, ...values);
  const step = 10 ** Math.floor(Math.log10(highest));
  const limit = Math.ceil(highest / step) * step;
  return { ticks: [0, limit / 2, limit], toFraction: (value) => value / limit };
}

/** @param {number[]} values @returns {Scale} */
export function createLogarithmicScale(values) {
  const minExponent = Math.floor(Math.log10(Math.min(1, ...values)));
  const decadeCount = Math.ceil(Math.log10(Math.max(10, ...values))) - minExponent;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (minExponent + index)),
    toFraction: (value) => (Math.log10(value) - minExponent) / decadeCount,
  };
}

/** @param {string} name @param {Record<string, string | number>} attributes */
function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, String(value)));
  shape.textContent = text;
  return shape;
}

/** @param {string} id @param {any[]} samples @param {string[]} keys @param {(values: number[]) => Scale} createScale */
export function renderChart(id, samples, keys, createScale) {
  const { left, right, top, bottom } = CHART;
  const scale = createScale(samples.flatMap((sample) => keys.flatMap((key) => sample[key] ?? [])));
  const endMs = samples[samples.length - 1].timeMs;
  const spanMs = Math.max(CHART.minSpanMs, endMs - samples[0].timeMs);
  /** @param {number} value */
  const toY = (value) => bottom - (bottom - top) * scale.toFraction(value);
  /** @param {number} timeMs */
  const toX = (timeMs) => right - ((right - left) * (endMs - timeMs)) / spanMs;
  /** @param {string} key */
  const createPath = (key) =>
    samples.map((sample, index) => {
      const previous = samples[index - 1];
      const isContinued = previous?.[key] != null && sample.timeMs - previous.timeMs < CHART.maxIntervalMs;
      // The empty segment "h0" draws an isolated sample as a dot.
      return sample[key] == null ? "" : `${isContinued ? "L" : "M"}${toX(sample.timeMs)},${toY(sample[key])}h0`;
    });
  getElement(id).replaceChildren(
    ...scale.ticks.flatMap((value) => [
      createShape("line", { x1: left, x2: right, y1: toY(value), y2: toY(value) }),
      createShape("text", { x: left - 6, y: toY(value) + 3, "text-anchor": "end" }, value.toLocaleString("en-US")),
    ]),
    createShape("text", { x: left, y: bottom + 14 }, formatTime(endMs - spanMs)),
    createShape("text", { x: right, y: bottom + 14, "text-anchor": "end" }, formatTime(endMs)),
    ...keys.map((key) => createShape("path", { class: key, d: createPath(key).join("") })),
  );
}

/** @param {number} timeMs */
export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");
