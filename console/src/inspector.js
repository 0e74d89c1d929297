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

export function start() {
  const search = document.getElementById("search");
  search.onsubmit = (event) => {
    event.preventDefault();
    open(search.elements.key.value.trim());
  };
  panel.querySelector("[name=again]").onclick = read;
  panel.querySelector("[name=close]").onclick = () => open("");
  addEventListener("keydown", ({ key }) => key === "Escape" && open(""));
  addEventListener("hashchange", read);
  read();
}

function open(key) {
  history.pushState(null, "", key ? `#${new URLSearchParams({ object: key })}` : location.pathname);
  read();
}

async function read() {
  const key = new URLSearchParams(location.hash.slice(1)).get("object");
  const turn = ++latest;
  panel.hidden = !key;
  if (!key) return;
  title.textContent = key;
  body.replaceChildren(html("p", { class: "dim" }, "Reading…"));
  const parts = await ask(`object?${new URLSearchParams({ key })}`).then(describe, (error) => [
    html("p", { class: "bad" }, error.message),
  ]);
  if (turn === latest) body.replaceChildren(...parts);
}

function describe(text) {
  const { slot, home, owner, borrower, may_lag, copies, weight, pinned, stored } = JSON.parse(text);
  const place = ({ cell, node }) => `cell ${cell}${node ? `, led by ${node}` : ""}`;
  const facts = {
    owner: place(owner),
    home: `cell ${home}, slot ${slot}`,
    "lent to": borrower ? place(borrower) : "nobody",
    "copies in": copies.length > 0 ? `cells ${some(copies, 24)}` : "no cell",
    weight: `${tenths(weight)}${pinned ? ", and tasks are waiting for it" : ""}`,
    size: stored ? `${bytes(stored.bytes)}, as version ${stored.version} of its type` : "–",
  };
  const list = Object.entries(facts).flatMap(([name, fact]) => [html("dt", {}, name), html("dd", {}, fact)]);
  const note = may_lag
    ? html(
        "p",
        { class: "warn" },
        "The borrower did not answer. This is the committed value that it was lent.",
      )
    : html("p", { class: "dim" }, `As committed at ${time(Date.now())}`);
  const value = stored
    ? html("pre", {}, coloured(exactValue(text)))
    : html("p", {}, "There is no such object.");
  return [html("dl", {}, list), note, value];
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
