// What each panel shows of the overview.

import { Chart, logarithmic } from "./chart.js";
import { html, objectLink, patch } from "./dom.js";
import { bytes, count, finePercent, ms, percent, short, some, tenths, time } from "./format.js";
import { showStuck } from "./stuck.js";
import { Table } from "./table.js";
import { Tiles } from "./tiles.js";

const TICK_MS = 50;
/** So that the largest cluster takes two screens. */
const FEW_ROWS = 5;
const MAX_TROUBLES = 5;
/** In one line of those. */
const MAX_NAMES = 12;

/** For the objects of the last overview that are parts of a collection, its key. */
let collections = new Map();
let showsAllTroubles = false;

const section = (id) => document.getElementById(id);
const number = (title, value, show = count) => ({ title, value, show, number: true });
const bar = (...column) => ({ ...number(...column), bar: true });
const link = (key) => objectLink(key, collections.has(key) ? `${collections.get(key)} (${key})` : key);
const object = { title: "object", value: (it) => it.key, show: link, grows: true };
const health = {
  title: "health",
  value: (it) => it.troubles.join("; "),
  show: (troubles, row) => [passage(row), row.rests && "rests", troubles].filter(Boolean).join("; ") || "ok",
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
  rows: FEW_ROWS,
  columns: [object, number("cell", (it) => it.owner, String), bar("uses/s", (it) => it.uses_per_s)],
});

const mostMoved = new Table(section("most-moved"), {
  empty: "No object has been lent.",
  rows: FEW_ROWS,
  columns: [object, bar("loans", (it) => it.loans)],
});

const gifts = new Table(section("gifts"), {
  empty: "No object has changed owner.",
  rows: FEW_ROWS,
  columns: [
    object,
    { title: "cells", value: (it) => `${it.from} → ${it.to}` },
    bar("weight", (it) => it.weight, tenths),
  ],
});

const migrations = new Table(section("migrations"), {
  empty: "Everything is where the planner wants it.",
  rows: FEW_ROWS,
  columns: [
    { title: "kind", value: (it) => it.kind },
    { title: "of", value: (it) => it.subject },
    { title: "how", value: (it) => it.detail, grows: true },
  ],
});

/** `why` says what took a task's time. */
const taleColumns = (why) => [
  {
    title: "task",
    value: (it) => it.task,
    show: (name, { rejected }) => [name, rejected && html("small", {}, ` ${rejected}`)],
  },
  number("took", (it) => it.took_us / 1000, ms),
  number("ran", (it) => it.ran_us / 1000, ms),
  number("retries", (it) => it.retries),
  {
    title: "why",
    value: why,
    show: (words, tale) => (words === "objects" ? tale.waited_for.toReversed().map(link) : words),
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
const [longest, slowest] = ["longest", "slowest"].map(
  (id) =>
    new Table(section(id), {
      empty: "No task has run.",
      rows: FEW_ROWS,
      columns: taleColumns((it) => it.why),
    }),
);
const mostRetried = new Table(section("most-retried"), {
  empty: "No task was retried.",
  rows: FEW_ROWS,
  columns: taleColumns(() => "objects"),
});

/** A task may have made attempts, and have yet to finish. */
const each = (sum, task) => (task.committed + task.rejected ? sum / (task.committed + task.rejected) : null);
const tasks = new Table(section("tasks"), {
  empty: "No task has run.",
  columns: [
    { title: "task", value: (it) => it.name },
    bar(
      "threads",
      (it) => 100 * it.threads,
      (_, it) => finePercent(it.threads),
    ),
    number("runs for, on average", (it) => each(it.run_ns / 1e6, it), ms),
    number("waits for, on average", (it) => each(it.delay_us / 1e3, it), ms),
    bar("committed", (it) => it.committed),
    number("rejected", (it) => it.rejected),
    number("lacked objects", (it) => each(it.waits, it), percent),
    number("those took", (it) => (it.waits ? it.wait_us / it.waits / 1000 : null), ms),
    number(
      "retries for each task",
      (it) => each(it.retries, it),
      (it) => it?.toFixed(2) ?? "–",
    ),
  ],
});

/** Gives the kind and the word of the cluster's health. */
export function show(overview) {
  const { history, recent } = overview;
  collections = new Map(Object.entries(recent.collections));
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
  longest.show(recent.longest_runs);
  slowest.show(recent.slowest);
  mostRetried.show(recent.most_retried);
  const row = ([name, counts]) => ({ name, threads: counts.run_ns / 1e9 / recent.span_s, ...counts });
  const named = Object.entries(recent.tasks).map(row);
  tasks.show(named.sort((a, b) => b.run_ns - a.run_ns));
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
  showTroubles(lines);

  const builds = [...new Set(nodes.map((node) => node.build).filter(Boolean))].sort();
  section("source").textContent = `cluster ${cluster} · build ${some(builds)} · seen from ${served_by}`;

  if (isHurt) return ["bad", "in trouble"];
  // The figures may have come from a node that is gone, or whose clock is off.
  if (lines.length > 0 || p99 > TICK_MS || last?.per_s.busy > 0) return ["warn", "degraded"];
  return recent.stuck.length > 0 ? ["warn", "tasks stuck"] : ["good", "healthy"];
}

function showTroubles(lines) {
  const words = showsAllTroubles ? "Show fewer" : `and ${count(lines.length - MAX_TROUBLES)} more`;
  const more = lines.length > MAX_TROUBLES ? [html("li", {}, html("button", { class: "quiet" }, words))] : [];
  const list = section("troubles");
  // Copies, since one that is on the page already would be moved.
  const shown = lines.slice(0, showsAllTroubles ? Infinity : MAX_TROUBLES).map((it) => it.cloneNode(true));
  patch(list, [...shown, ...more]);
  list.hidden = lines.length === 0;
  list.onclick = ({ target }) => {
    if (!target.matches("button")) return;
    showsAllTroubles = !showsAllTroubles;
    showTroubles(lines);
    list.querySelector("button").focus({ preventScroll: true });
  };
}

/** One line for each thing that is wrong, with all that suffer from it. What is out of action comes first, and nodes before their cells. */
function troubles(nodes, cells) {
  const lines = [];
  for (const [label, rows, name, kind] of [
    ["node", nodes, (node) => node.name, nodeKind],
    ["cell", cells, (cell) => cell.cell, cellKind],
  ]) {
    // A silent node has a line of its own, and its cells need not repeat that.
    const all = rows.flatMap((row) => row.troubles.map((trouble) => ({ row, trouble })));
    const news = all.filter(({ trouble }) => !/^no word from \S+$/.test(trouble));
    for (const [trouble, group] of Map.groupBy(news, (it) => it.trouble)) {
      const names = group.map(({ row }) => name(row));
      const who = `${label}${group.length > 1 ? "s" : ""} ${some(names, MAX_NAMES)}`;
      lines.push(html("li", { class: kind(group[0].row) }, html("b", {}, who), ` ${trouble}`));
    }
  }
  return lines.sort((a, b) => (b.className === "bad") - (a.className === "bad"));
}
