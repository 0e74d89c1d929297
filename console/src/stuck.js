// The scheduled tasks and hooks that get nowhere. The panel is there only while there are any.

import { html, objectLink, patch } from "./dom.js";
import { count } from "./format.js";
import { Table } from "./table.js";

const panel = document.getElementById("stuck");
const advice = html("ul", { class: "dim" });
const table = new Table(panel, {
  rows: 4,
  columns: [
    { title: "task", value: (it) => it.task },
    { title: "timer or session", value: (it) => it.anchor, show: (key) => objectLink(key) },
    { title: "caller", value: (it) => it.caller || null },
    { title: "overdue", value: (it) => it.overdue_s, show: (s) => `${count(s)} s`, number: true },
    { title: "cell", value: (it) => it.cell, number: true },
    { title: "why", value: (it) => it.why, grows: true },
  ],
});
panel.append(advice);

export function showStuck(stuck, now_ms) {
  panel.hidden = stuck.length === 0;
  table.show(stuck.map((it) => ({ ...it, overdue_s: Math.max(0, Math.round((now_ms - it.due_ms) / 1000)) })));
  const timers = stuck.filter((it) => it.anchor.startsWith("$timer/"));
  const line = (words, command) => html("li", {}, words, command && html("code", {}, command));
  const cancel = (task) =>
    line("Delete for good: ", `GAME cancel --cluster CLUSTER --as OPERATOR --task ${task}`);
  patch(advice, [
    line("List them all: ", "GAME stuck --cluster CLUSTER"),
    ...[...new Set(timers.map((it) => it.task))].map(cancel),
    ...(timers.length < stuck.length ? [line("A hook cannot be cancelled unless its session ends.")] : []),
  ]);
}
