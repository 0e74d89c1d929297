// Keeps the page up to date. A page that is hidden or paused asks for nothing, and so costs the cluster nothing.

import { ask } from "./api.js";
import { html } from "./dom.js";
import { time } from "./format.js";
import * as inspector from "./inspector.js";
import * as objects from "./objects.js";
import { show } from "./views.js";

const INTERVAL_MS = 2000;

const [main, lost, pause] = ["main", "#lost", "#pause"].map((selector) => document.querySelector(selector));
let last;

pause.onclick = () => {
  pause.ariaPressed = `${pause.ariaPressed === "false"}`;
};
inspector.start();
objects.start();

for (;;) {
  if (!document.hidden && pause.ariaPressed === "false") await ask("overview").then(update, complain);
  await new Promise((wake) => setTimeout(wake, INTERVAL_MS));
}

function update(text) {
  last = JSON.parse(text);
  [main.hidden, main.className, lost.hidden] = [false, "", true];
  show(last);
}

/** What was last known stays on the page, with the way to other nodes' consoles. */
function complain(error) {
  [main.className, lost.hidden] = ["stale", false];
  Object.assign(document.getElementById("health"), { className: "badge bad", textContent: "out of touch" });
  const others = last?.nodes.filter((node) => node.state === "ready" && node.name !== last.served_by) ?? [];
  const link = ({ name, admin }) => html("a", { href: `${location.protocol}//${admin}/` }, name);
  lost.replaceChildren(
    error.message,
    last ? ` What you see is from ${time(last.at_ms)}.` : "",
    others.length > 0 ? " Any node has the same console:" : "",
    ...others.slice(0, 5).map(link),
  );
}
