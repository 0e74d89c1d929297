// The panel that shows one object. The address says which, so it can be shared, and Back works.

import { ask } from "./api.js";
import { html } from "./dom.js";
import { bytes, count, some, tenths, time } from "./format.js";

/** A value may be a megabyte. Beyond this many characters it is not coloured. */
const COLOURED = 100_000;
const FOLDED = 160;
const TOKEN = /("(?:[^"\\]|\\.)*":?|[-\w.+]+)/;

const panel = document.getElementById("inspector");
const [title, body] = [panel.querySelector("h2"), panel.querySelector("div")];
let latest = 0;
/** What had the keyboard before the panel did. */
let opener;

export function start() {
  const search = document.getElementById("search");
  search.onsubmit = (event) => {
    event.preventDefault();
    open(search.elements.key.value.trim());
  };
  panel.querySelector("[name=again]").onclick = read;
  panel.querySelector("[name=close]").onclick = () => open("");
  addEventListener("keydown", ({ key }) => key === "Escape" && open(""));
  // The panel stays below the search box, however many lines that bar takes.
  const bar = document.querySelector("body > header");
  new ResizeObserver(() => panel.style.setProperty("top", `${bar.offsetHeight}px`)).observe(bar);
  addEventListener("hashchange", read);
  read();
}

function open(key) {
  if (key) history.pushState(null, "", `#${new URLSearchParams({ object: key })}`);
  else history.replaceState(null, "", location.pathname);
  read();
}

async function read() {
  const key = new URLSearchParams(location.hash.slice(1)).get("object");
  const turn = ++latest;
  const hasKeyboard = panel.contains(document.activeElement);
  panel.hidden = !key;
  if (!key) {
    if (hasKeyboard) opener?.focus({ preventScroll: true });
    return;
  }
  title.textContent = key;
  if (!hasKeyboard) {
    opener = document.activeElement;
    title.focus({ preventScroll: true });
  }
  body.replaceChildren(html("p", { class: "dim" }, "Reading…"));
  const parts = await ask(`object?${new URLSearchParams({ key })}`).then(describe, (error) => [
    html("p", { class: "bad" }, error.message),
  ]);
  if (turn === latest) body.replaceChildren(...parts);
}

function describe(text) {
  const { slot, home, owner, borrower, may_lag, copies, weight, pinned, stored } = JSON.parse(text);
  if (!stored) return [html("p", {}, "There is no such object.")];
  const place = ({ cell, node }) => `cell ${cell}${node ? `, led by ${node}` : ""}`;
  const facts = {
    owner: place(owner),
    home: `cell ${home}, slot ${slot}`,
    "lent to": borrower ? place(borrower) : "nobody",
    "copies in": copies.length > 0 ? `cells ${some(copies, 24)}` : "no cell",
    weight: `${tenths(weight)}${pinned ? ", and tasks are waiting for it" : ""}`,
    size: `${bytes(stored.bytes)}, as version ${stored.version} of its type`,
  };
  const list = Object.entries(facts).flatMap(([name, fact]) => [html("dt", {}, name), html("dd", {}, fact)]);
  const note = may_lag
    ? html(
        "p",
        { class: "warn" },
        "The borrower did not answer. This is the committed value that it was lent.",
      )
    : html("p", { class: "dim" }, `As committed at ${time(Date.now())}`);
  return [html("dl", {}, list), note, html("pre", {}, coloured(exactValue(text)))];
}

/** Laid out, with every digit of numbers that JavaScript would round. */
function exactValue(text) {
  const exact = (_, value, { source } = {}) =>
    typeof value === "number" && source ? JSON.rawJSON(source) : value;
  return JSON.stringify(JSON.parse(text, exact).stored.value, null, 2);
}

function coloured(json) {
  if (json.length > COLOURED) return json;
  const kind = (token) => (token.endsWith(":") ? "field" : token.startsWith('"') ? "string" : "literal");
  return json
    .split(TOKEN)
    .map((part, at) => (at % 2 ? html("span", { class: kind(part) }, folded(part)) : part));
}

/** One long string must not push all other fields out of sight. */
function folded(text) {
  if (text.length <= FOLDED) return text;
  const more = html("button", { class: "quiet" }, `… ${count(text.length - FOLDED / 4)} more`);
  more.onclick = () => more.replaceWith(text.slice(FOLDED / 4));
  return [text.slice(0, FOLDED / 4), more];
}
