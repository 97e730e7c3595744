import { createElement } from "./elements.js";

const WINDOW_MILLIS = 120_000;
const WIDTH = 600;
const HEIGHT = 150;
const LEFT = 52;
const TOP = 10;
const BOTTOM = HEIGHT - 20;
const QUANTILES = { p50: 0.5, p99: 0.99 };

/** Interpolates a quantile in cumulative counts, whose last element counts all requests. */
function estimateQuantile(bounds, counts, quantile) {
  const rank = quantile * counts.at(-1);
  if (rank === 0) return null;
  const index = counts.findIndex((count) => count >= rank);
  const lowerBound = bounds[index - 1] ?? 0;
  const lowerCount = counts[index - 1] ?? 0;
  return lowerBound + ((bounds[index] - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
}

function formatMillis(millis) {
  if (millis == null) return "–";
  return millis < 1000 ? `${Number(millis.toPrecision(3))} ms` : `${Number((millis / 1000).toPrecision(2))} s`;
}

/** The rate and the latency quantiles of one operation over the last two minutes. */
export class LatencyChart {
  #container;
  #previous = null;
  #points = [];

  constructor(container) {
    this.#container = container;
  }

  /** Takes the cumulative histogram of the nodes that `nodeSetKey` identifies. */
  addHistogram({ boundsMillis, counts }, nodeSetKey) {
    const time = Date.now();
    const previous = this.#previous;
    this.#previous = { time, counts, nodeSetKey };
    const differences = counts.map((count, index) => count - (previous?.counts[index] ?? 0));
    // Counts of different sets of nodes, or from before a restart, cannot be compared.
    if (previous?.nodeSetKey === nodeSetKey && differences.every((count) => count >= 0)) {
      const point = { time, rate: (differences.at(-1) * 1000) / (time - previous.time) };
      for (const [name, quantile] of Object.entries(QUANTILES)) {
        point[name] = estimateQuantile(boundsMillis, differences, quantile);
      }
      this.#points.push(point);
    }
    this.#points = this.#points.filter((point) => time - point.time < WINDOW_MILLIS);
    this.#container.replaceChildren(this.#createLegend(), this.#createPlot(time));
  }

  #createLegend() {
    const latest = this.#points.at(-1);
    return createElement(
      "p",
      {},
      createElement("strong", {}, `${Math.round(latest?.rate ?? 0).toLocaleString("en")} per second`),
      ...Object.keys(QUANTILES).map((name) =>
        createElement("span", { class: name }, `${name} ${formatMillis(latest?.[name])}`),
      ),
    );
  }

  #createPlot(endTime) {
    const maximum = 2 ** Math.ceil(Math.log2(Math.max(2, ...this.#points.map((point) => point.p99 ?? 0))));
    const toX = (time) => WIDTH - 2 - ((endTime - time) / WINDOW_MILLIS) * (WIDTH - LEFT);
    const toY = (millis) => BOTTOM - (millis / maximum) * (BOTTOM - TOP);
    const grid = [0, maximum / 2, maximum].flatMap((millis) => [
      createElement("line", { x1: LEFT, x2: WIDTH, y1: toY(millis), y2: toY(millis) }),
      createElement("text", { x: LEFT - 6, y: toY(millis) + 4, "text-anchor": "end" }, formatMillis(millis)),
    ]);
    const lines = Object.keys(QUANTILES).map((name) => {
      const commands = this.#points.map((point, index) => {
        if (point[name] == null) return "";
        const command = this.#points[index - 1]?.[name] == null ? "M" : "L";
        return `${command}${toX(point.time)},${toY(point[name])}h0`;
      });
      return createElement("path", { class: name, d: commands.join("") });
    });
    return createElement(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Latency over the last two minutes" },
      ...grid,
      createElement("text", { x: LEFT, y: HEIGHT - 4 }, "2 minutes ago"),
      createElement("text", { x: WIDTH, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
      ...lines,
    );
  }
}
