// Lists and exports the objects of a kind or a prefix. Each reads every cell's keys, so it is done only on request.

import { ask } from "./api.js";
import { html, objectLink } from "./dom.js";
import { count } from "./format.js";

const SLOW = { method: "POST", timeoutMs: 120_000 };

const section = document.getElementById("objects");
const [form, note, keys] = ["form", "p", "ul"].map((selector) => section.querySelector(selector));
const { prefix, back, more, download } = form.elements;
/** What was asked for each page up to the one that is listed, and what to ask for the next. */
let pages, next;

export function start() {
  form.onsubmit = (event) => {
    event.preventDefault();
    attempt(() => list([{ prefix: prefix.value }]));
  };
  back.onclick = () => attempt(() => list(pages.slice(0, -1)));
  more.onclick = () => attempt(() => list([...pages, next]));
  download.onclick = () => attempt(save);
}

/** Does one thing at a time, and shows the sentence that it returns or throws. */
async function attempt(work) {
  const buttons = form.querySelectorAll("button");
  for (const button of buttons) button.disabled = true;
  [note.className, note.textContent] = ["dim", "Reading…"];
  [note.className, note.textContent] = await work().then(
    (words) => ["dim", words],
    (error) => ["bad", error.message],
  );
  for (const button of buttons) button.disabled = false;
}

async function list(asked) {
  const wanted = asked.at(-1);
  const page = JSON.parse(await ask(`keys?${new URLSearchParams(wanted)}`, SLOW));
  keys.replaceChildren(...page.keys.map((key) => html("li", {}, objectLink(key))));
  [pages, next] = [asked, { prefix: wanted.prefix, after: page.keys.at(-1) }];
  [back.hidden, more.hidden] = [pages.length === 1, !page.more];
  return `${count(page.keys.length)} of ${count(page.total)} keys`;
}

async function save() {
  const lines = await ask(`export?${new URLSearchParams({ prefix: prefix.value })}`, SLOW);
  const href = URL.createObjectURL(new Blob([lines]));
  html("a", { href, download: "objects.jsonl" }).click();
  URL.revokeObjectURL(href);
  return `Exported ${count(lines.split("\n").length - 1)} objects`;
}
