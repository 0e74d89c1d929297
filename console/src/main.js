// Keeps the page up to date. A page that is hidden or paused asks for nothing, and so costs the cluster nothing.

import { ask } from "./api.js";
import { html } from "./dom.js";
import { time } from "./format.js";
import * as inspector from "./inspector.js";
import * as objects from "./objects.js";
import { show } from "./views.js";

const INTERVAL_MS = 2000;
/** The interval, the 1.5 s for which a node waits for the others, and some more. */
const FRESH_MS = 4000;

const [main, lost, pause, badge] = ["main", "#lost", "#pause", "#health"].map((it) =>
  document.querySelector(it),
);
const isPaused = () => pause.ariaPressed === "true";
/** The last overview, when it came by this machine's clock, the health that it showed, and whether an ask has failed since. */
let last, heardAt, health, isLost;

pause.onclick = () => {
  pause.ariaPressed = `${!isPaused()}`;
  showBadge();
};
inspector.start();
objects.start();
setInterval(showBadge, 250);
document.addEventListener("visibilitychange", showBadge);

for (;;) {
  if (!document.hidden && !isPaused()) await ask("overview").then(update, complain);
  showBadge();
  await new Promise((wake) => setTimeout(wake, INTERVAL_MS));
}

function update(text) {
  if (isPaused() && last) return;
  [last, heardAt, isLost] = [JSON.parse(text), Date.now(), false];
  [main.hidden, main.className, lost.hidden] = [false, "", true];
  health = show(last);
}

/** It gives the cluster's health only while that is news. */
function showBadge() {
  const say = (kind, words) => {
    badge.className = `badge ${kind}`;
    if (badge.textContent !== words) badge.textContent = words;
  };
  if (isLost && !(isPaused() && last)) return say("bad", "out of touch");
  if (!last) return;
  const isStale = isPaused() ? Boolean(isLost) : Math.abs(Date.now() - heardAt) > FRESH_MS;
  main.classList.toggle("stale", isStale);
  if (isPaused()) say("", `paused at ${time(last.at_ms)}`);
  else if (isStale) say("warn", `no word since ${time(last.at_ms)}`);
  else say(...health);
}

/** What was last known stays on the page, with the way to other nodes' consoles. */
function complain(error) {
  [main.className, lost.hidden, isLost] = ["stale", false, true];
  const others = last?.nodes.filter((node) => node.state === "ready" && node.name !== last.served_by) ?? [];
  const link = ({ name, admin }) => html("a", { href: `${location.protocol}//${admin}/` }, name);
  lost.replaceChildren(
    error.message,
    last ? ` What you see is from ${time(last.at_ms)}.` : "",
    others.length > 0 ? " Any node has the same console:" : "",
    ...others.slice(0, 5).map(link),
  );
}
