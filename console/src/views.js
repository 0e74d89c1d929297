// What each panel shows of the overview.

import { Chart, logarithmic } from "./chart.js";
import { html, objectLink, patch } from "./dom.js";
import { bytes, count, ms, percent, short, some, tenths, time } from "./format.js";
import { showStuck } from "./stuck.js";
import { Table } from "./table.js";
import { Tiles } from "./tiles.js";

const TICK_MS = 50;
const MAX_TROUBLES = 5;

const section = (id) => document.getElementById(id);
const number = (title, value, show = count) => ({ title, value, show, number: true });
const bar = (...column) => ({ ...number(...column), bar: true });
const object = { title: "object", value: (it) => it.key, show: (key) => objectLink(key), grows: true };
const health = {
  title: "health",
  value: (it) => it.troubles.join("; "),
  show: (troubles, row) => [passage(row), troubles].filter(Boolean).join("; ") || "ok",
  grows: true,
};
const rate = (name, colour) => ({ name, colour, value: (point) => point.per_s[name] ?? 0 });

const nodeKind = (node) => (node.state === "silent" ? "bad" : node.troubles.length > 0 ? "warn" : undefined);
const cellKind = (cell) => (cell.troubles.length === 0 ? undefined : cell.leader === null ? "bad" : "warn");
/** What is well, but on its way in or out. */
const passage = ({ state, stage = "open" }) => (state === "draining" ? state : stage === "open" ? "" : stage);

const charts = [
  new Chart(section("rate"), {
    format: short,
    series: [rate("committed", "teal"), rate("rejected", "violet"), rate("busy", "red")],
  }),
  new Chart(section("latency"), {
    format: ms,
    limit: TICK_MS,
    scale: logarithmic,
    series: [
      { name: "median", colour: "teal", value: (point) => point.task_ms?.[0] },
      { name: "99th percentile", colour: "amber", value: (point) => point.task_ms?.[1] },
    ],
  }),
  new Chart(section("log"), {
    format: ms,
    scale: logarithmic,
    series: [
      { name: "commit", colour: "blue", value: (point) => point.commit_ms?.[1] },
      { name: "sync", colour: "violet", value: (point) => point.sync_ms?.[1] },
    ],
  }),
  new Chart(section("moves"), {
    format: short,
    series: [rate("loans", "blue"), rate("keeps", "amber"), rate("copies", "violet"), rate("slots", "teal")],
  }),
];

const nodeTiles = new Tiles(section("nodes"), (word) => nodes.pick(word));
const nodes = new Table(section("nodes"), {
  kind: nodeKind,
  words: (node) => [node.name, node.zone, node.state, node.build],
  columns: [
    { title: "node", value: (it) => it.name },
    bar("tasks/s", (it) => it.tasks_per_s),
    number("p99 within", (it) => it.p99_ms, ms),
    number("sessions", (it) => it.sessions),
    number(
      "leads",
      (it) => it.leads,
      (leads, node) => `${leads} of ${node.replicas}`,
    ),
    number("CPU", (it) => (it.cores ? it.cores_used / it.cores : null), percent),
    number("memory", (it) => it.rss_bytes || null, bytes),
    number("disk free", (it) => it.disk_free_bytes, bytes),
    health,
  ],
});

const cellTiles = new Tiles(section("cells"), (word) => cells.pick(word));
const cells = new Table(section("cells"), {
  kind: cellKind,
  words: (cell) => [`${cell.cell}`, cell.stage, ...cell.voters],
  columns: [
    { title: "cell", value: (it) => it.cell },
    bar("tasks/s", (it) => it.tasks_per_s),
    number("waiting", (it) => it.waiting),
    number("cached", (it) => it.cached_bytes, bytes),
    { title: "leader", value: (it) => it.leader },
    { title: "replicas", value: (it) => it.voters.join(" ") },
    health,
  ],
});

const hottest = new Table(section("hottest"), {
  empty: "No object is in use.",
  columns: [object, number("cell", (it) => it.owner, String), bar("uses/s", (it) => it.uses_per_s)],
});

const mostMoved = new Table(section("most-moved"), {
  empty: "No object has been lent.",
  columns: [object, bar("loans", (it) => it.loans)],
});

const gifts = new Table(section("gifts"), {
  empty: "No object has changed owner.",
  columns: [
    object,
    { title: "cells", value: (it) => `${it.from} → ${it.to}` },
    bar("weight", (it) => it.weight, tenths),
  ],
});

const migrations = new Table(section("migrations"), {
  empty: "Everything is where the planner wants it.",
  columns: [
    { title: "kind", value: (it) => it.kind },
    { title: "of", value: (it) => it.subject },
    { title: "how", value: (it) => it.detail, grows: true },
  ],
});

const taleColumns = [
  {
    title: "task",
    value: (it) => it.task,
    show: (name, { rejected }) => [name, rejected && html("small", {}, ` ${rejected}`)],
  },
  number("took", (it) => it.took_us / 1000, ms),
  number("retries", (it) => it.retries),
  {
    title: "waited for",
    value: (it) => it.waited_for.join(),
    show: (_, tale) => tale.waited_for.toReversed().map((key) => objectLink(key)),
    grows: true,
  },
  {
    title: "caller",
    value: (it) => it.caller,
    show: (caller, tale) => objectLink(tale.anchor, caller || "–"),
  },
  number("cell", (it) => it.cell, String),
  number("at", (it) => it.at_ms, time),
];
const slowest = new Table(section("slowest"), { empty: "No task has run.", columns: taleColumns });
const mostRetried = new Table(section("most-retried"), {
  empty: "No task was retried.",
  columns: taleColumns,
});

const runs = (task) => task.committed + task.rejected;
const tasks = new Table(section("tasks"), {
  empty: "No task has run.",
  columns: [
    { title: "task", value: (it) => it.name },
    bar("committed", (it) => it.committed),
    number("rejected", (it) => it.rejected),
    number("waited for objects", (it) => it.waits / runs(it), percent),
    number("those took, on average", (it) => (it.waits ? it.wait_us / it.waits / 1000 : null), ms),
    number(
      "retries for each task",
      (it) => it.retries / runs(it),
      (it) => it.toFixed(2),
    ),
  ],
});

/** Gives the kind and the word of the cluster's health. */
export function show(overview) {
  const { history, recent } = overview;
  showStuck(recent.stuck, overview.at_ms);
  charts.forEach((chart) => chart.show(history));
  nodeTiles.show(overview.nodes.map((node) => tile(node, node.name, node.name, nodeKind(node))));
  cellTiles.show(
    overview.cells.map((cell) => tile(cell, `${cell.cell}`, `cell ${cell.cell}`, cellKind(cell))),
  );
  nodes.show(worstFirst(overview.nodes, nodeKind));
  cells.show(worstFirst(overview.cells, cellKind));
  hottest.show(recent.hottest);
  mostMoved.show(recent.most_moved);
  gifts.show(recent.gifts);
  migrations.show(overview.migrations);
  slowest.show(recent.slowest);
  mostRetried.show(recent.most_retried);
  const named = Object.entries(recent.tasks).map(([name, counts]) => ({ name, ...counts }));
  tasks.show(named.sort((a, b) => runs(b) - runs(a)));
  return showSummary(overview);
}

function tile(row, name, label, kind) {
  const lines = [`${label}: ${count(row.tasks_per_s)} tasks/s`, passage(row), ...row.troubles];
  const title = lines.filter(Boolean).join("\n");
  return { name, load: row.tasks_per_s, kind: kind ?? (passage(row) ? "passing" : undefined), title };
}

/** The few that are out of action, and then the busiest. */
function worstFirst(rows, kind) {
  return rows.toSorted((a, b) => (kind(b) === "bad") - (kind(a) === "bad") || b.tasks_per_s - a.tasks_per_s);
}

function showSummary({ history, nodes, cells, migrations, recent, cluster, served_by }) {
  const last = history.at(-1);
  const ready = nodes.filter((node) => node.state === "ready").length;
  const led = cells.filter((cell) => cell.leader !== null).length;
  const isHurt = cells.some((cell) => cellKind(cell) === "bad");
  const p99 = last?.task_ms?.[1];
  const figure = (label, value, kind) =>
    html("div", { class: kind }, html("dt", {}, label), html("dd", {}, value));
  const of = (part, all) => [count(part), html("small", {}, ` of ${count(all)}`)];
  patch(section("figures"), [
    figure("committed a second", count(last && (last.per_s.committed ?? 0))),
    figure("99% answered within", ms(p99), p99 > TICK_MS ? "warn" : undefined),
    figure("sessions", count(nodes.reduce((sum, node) => sum + node.sessions, 0))),
    figure("nodes ready", of(ready, nodes.length), ready < nodes.length ? "warn" : undefined),
    figure("cells with a leader", of(led, cells.length), isHurt ? "bad" : undefined),
    figure("migrations", count(migrations.length)),
  ]);

  const lines = troubles(nodes, cells);
  const more = lines.length > MAX_TROUBLES ? [html("li", {}, `and ${lines.length - MAX_TROUBLES} more`)] : [];
  patch(section("troubles"), [...lines.slice(0, MAX_TROUBLES), ...more]);
  section("troubles").hidden = lines.length === 0;

  const builds = [...new Set(nodes.map((node) => node.build).filter(Boolean))].sort();
  section("source").textContent = `cluster ${cluster} · build ${some(builds)} · seen from ${served_by}`;

  if (isHurt) return ["bad", "in trouble"];
  // The figures may have come from a node that is gone, or whose clock is off.
  if (lines.length > 0 || p99 > TICK_MS || last?.per_s.busy > 0) return ["warn", "degraded"];
  return recent.stuck.length > 0 ? ["warn", "tasks stuck"] : ["good", "healthy"];
}

/** One line for each thing that is wrong, with all that suffer from it. What is out of action comes first. */
function troubles(nodes, cells) {
  const lines = [];
  for (const [label, rows, name, kind] of [
    ["cell", cells, (cell) => cell.cell, cellKind],
    ["node", nodes, (node) => node.name, nodeKind],
  ]) {
    // A silent node has a line of its own, and its cells need not repeat that.
    const all = rows.flatMap((row) => row.troubles.map((trouble) => ({ row, trouble })));
    const news = all.filter(({ trouble }) => !/^no word from \S+$/.test(trouble));
    for (const [trouble, group] of Map.groupBy(news, (it) => it.trouble)) {
      const who = `${label}${group.length > 1 ? "s" : ""} ${some(group.map(({ row }) => name(row)))}`;
      lines.push(html("li", { class: kind(group[0].row) }, html("b", {}, who), ` ${trouble}`));
    }
  }
  return lines.sort((a, b) => (b.className === "bad") - (a.className === "bad"));
}
