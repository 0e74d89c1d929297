// Lines over time. The legend shows the latest values, or those under the pointer.

import { html, patch, svg } from "./dom.js";
import { time } from "./format.js";

const HEIGHT = 132;
const MARGIN = { left: 48, right: 6, top: 8, bottom: 18 };
const STEP_S = 2;
const LEAST_SPAN_S = 60;

export class Chart {
  #plot = svg("svg", { class: "chart", height: HEIGHT, role: "img" });
  #legend = html("ul", { class: "legend" });
  #history = [];
  #pointer;

  /** Each of `series` has a `name`, a `colour` and a `value` for a point. `limit` is drawn once it is in range. */
  constructor(section, { series, format, limit, scale = linear }) {
    Object.assign(this, { series, format, limit, scale });
    this.#plot.setAttribute("aria-label", section.querySelector("h2").textContent);
    section.append(this.#plot, this.#legend);
    this.#plot.onpointermove = (event) =>
      this.#point(event.clientX - this.#plot.getBoundingClientRect().left);
    this.#plot.onpointerleave = () => this.#point(undefined);
    new ResizeObserver(() => this.#draw()).observe(this.#plot);
  }

  show(history) {
    this.#history = history;
    this.#draw();
  }

  #point(x) {
    this.#pointer = x;
    this.#draw();
  }

  #draw() {
    const history = this.#history;
    const [left, right, bottom] = [
      MARGIN.left,
      this.#plot.clientWidth - MARGIN.right,
      HEIGHT - MARGIN.bottom,
    ];
    if (history.length === 0 || right <= left) return;
    const end = history.at(-1).at_s;
    const span = Math.max(LEAST_SPAN_S, end - history[0].at_s);
    const { levels, height } = this.scale(
      this.series.flatMap(({ value }) => history.flatMap((it) => value(it) ?? [])),
    );
    const x = (at) => right - ((end - at) / span) * (right - left);
    const y = (value) => bottom - height(value) * (bottom - MARGIN.top);
    const level = (value, kind) =>
      svg("line", { class: kind, x1: left, x2: right, y1: y(value), y2: y(value) });

    const parts = levels.flatMap((value) => [
      level(value, "grid"),
      svg("text", { x: left - 6, y: y(value) + 3, "text-anchor": "end" }, this.format(value)),
    ]);
    parts.push(
      svg("text", { x: left, y: HEIGHT - 3 }, time(1000 * (end - span))),
      svg("text", { x: right, y: HEIGHT - 3, "text-anchor": "end" }, time(1000 * end)),
    );
    if (this.limit <= levels.at(-1)) parts.push(level(this.limit, "limit"));
    for (const { colour, value } of this.series.toReversed()) {
      for (const run of runs(history, value)) {
        const line = run.map((it) => `${x(it.at_s).toFixed(1)},${y(value(it)).toFixed(1)}`).join("L");
        const area = `M${x(run[0].at_s)},${bottom}L${line}V${bottom}`;
        parts.push(svg("path", { class: `area ${colour}`, d: area }));
        parts.push(svg("path", { class: `line ${colour}`, d: `M${line}h0` }));
      }
    }

    const distance = (point) => Math.abs(x(point.at_s) - (this.#pointer ?? right));
    const shown = history.reduce((best, point) => (distance(point) < distance(best) ? point : best));
    if (this.#pointer !== undefined) {
      const at = x(shown.at_s);
      const words = `${time(1000 * shown.at_s)}, from ${shown.nodes} node${shown.nodes === 1 ? "" : "s"}`;
      parts.push(svg("line", { class: "cursor", x1: at, x2: at, y1: MARGIN.top, y2: bottom }));
      parts.push(svg("text", { class: "now", x: left + 6, y: MARGIN.top + 12 }, words));
    }
    this.#plot.replaceChildren(...parts);
    const entry = ({ name, colour, value }) =>
      html("li", { class: colour }, `${name} `, html("b", {}, this.format(value(shown))));
    patch(this.#legend, this.series.map(entry));
  }
}

/** The stretches with no step missing. */
function runs(history, value) {
  const all = [];
  for (const point of history.filter((it) => value(it) !== undefined)) {
    if (all.at(-1)?.at(-1).at_s === point.at_s - STEP_S) all.at(-1).push(point);
    else all.push([point]);
  }
  return all;
}

/** A scale has round `levels` to draw, and gives each value a `height` from 0 to 1. */
function linear(values) {
  const most = Math.max(1, ...values);
  const unit = 10 ** Math.floor(Math.log10(most));
  const top = unit * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * unit >= most);
  return { levels: [0, top / 2, top], height: (value) => value / top };
}

/** For latencies, where one stall would flatten all the rest. */
export function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.max(0.1, Math.min(1, ...values))));
  const high = Math.ceil(Math.log10(Math.max(10, ...values)));
  return {
    levels: Array.from({ length: high - low + 1 }, (_, step) => 10 ** (low + step)),
    height: (value) => Math.max(0, Math.log10(value) - low) / (high - low),
  };
}
