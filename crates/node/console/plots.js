// The last minute of the whole cluster, a point for each second.

import { count, html, milliseconds, sum, svg } from "./dom.js";
import { percentile } from "./readings.js";

const POINTS = 60;
const [WIDTH, TOP, BOTTOM] = [290, 14, 90];

const rate = (kind) => (nodes) => sum(nodes.map((node) => node.rate(kind)));
const wait = (kind, fraction) => (nodes) => percentile(nodes, kind, fraction);
const total = (field) => (nodes) => sum(nodes.map((node) => node.status?.[field] ?? 0));

const PLOTS = [
  {
    title: "Requests a second",
    format: count,
    series: [
      { label: "reads", tone: "read", measure: rate("read") },
      { label: "edits", tone: "edit", measure: rate("edit") },
      { label: "ordered", tone: "claim", measure: rate("ordered") },
    ],
  },
  {
    title: "Waits for edits and reads",
    format: milliseconds,
    series: [
      { label: "edit p99", tone: "edit", measure: wait("edit", 0.99) },
      { label: "read p99", tone: "read", measure: wait("read", 0.99) },
    ],
  },
  {
    title: "Waits for ordered operations",
    format: milliseconds,
    series: [
      { label: "p99", tone: "claim", measure: wait("ordered", 0.99) },
      { label: "median", tone: "", measure: wait("ordered", 0.5) },
    ],
  },
  {
    title: "Backlog",
    format: count,
    series: [
      { label: "edits to catch up on", tone: "wary", measure: total("edits_behind") },
      { label: "requests under way", tone: "", measure: total("requests_under_way") },
    ],
  },
];

/** Returns the function that adds a point to each plot. */
export function mountPlots(section) {
  const plots = PLOTS.map((plot) => ({
    ...plot,
    card: section.appendChild(html("div", { class: "card" })),
    series: plot.series.map((series) => ({ ...series, values: Array(POINTS).fill(undefined) })),
  }));
  return (nodes) => {
    for (const plot of plots) {
      for (const series of plot.series) series.values = [...series.values.slice(1), series.measure(nodes)];
      draw(plot);
    }
  };
}

function draw({ card, title, format, series }) {
  const ceiling = roundUp(Math.max(2, ...series.flatMap(({ values }) => values.map((value) => value ?? 0))));
  const latest = ({ label, tone, values }) =>
    html("span", { class: `quiet ${tone}` }, html("b", {}, values.at(-1) === undefined ? "–" : format(values.at(-1))), label);
  const level = (y) => svg("line", { x1: 0, x2: WIDTH, y1: y, y2: y });
  card.replaceChildren(
    html("h2", {}, title),
    html("div", { class: "legend" }, ...series.map(latest)),
    svg(
      "svg",
      { class: "plot", viewBox: `0 0 ${WIDTH} ${BOTTOM + 13}`, role: "img", "aria-label": title },
      ...[TOP, (TOP + BOTTOM) / 2, BOTTOM].map(level),
      svg("text", { y: TOP - 4 }, format(ceiling)),
      svg("text", { y: BOTTOM + 13 }, "a minute ago"),
      svg("text", { x: WIDTH, y: BOTTOM + 13, "text-anchor": "end" }, "now"),
      ...series.flatMap(({ tone, values }) => stretches(values, ceiling).map((points) => curve(points, tone))),
    ),
  );
}

function roundUp(number) {
  const magnitude = 10 ** Math.floor(Math.log10(number));
  return magnitude * [1, 2, 3, 5, 10].find((step) => step * magnitude >= number);
}

/** The runs of points between the gaps. */
function stretches(values, ceiling) {
  const runs = [];
  values.forEach((value, index) => {
    if (value === undefined) return;
    if (values[index - 1] === undefined) runs.push([]);
    runs.at(-1).push([(WIDTH * index) / (POINTS - 1), BOTTOM - ((BOTTOM - TOP) * value) / ceiling]);
  });
  return runs;
}

function curve(points, tone) {
  const line = `M${points[0]}L${points.join("L")}`;
  const area = svg("path", { class: "area", d: `${line}V${BOTTOM}H${points[0][0]}Z` });
  return svg("g", { class: tone }, area, svg("path", { class: "curve", d: line }));
}
