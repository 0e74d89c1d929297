// The page. Its address may name the player and the nodes: ?name=ann&node=ws://127.0.0.1:7001/play

import { type Member, connect } from "@unzoned/client";

import { openFair, say } from "./fair.js";
import type { Game, Look } from "./game.js";
import { SIGHT, paint } from "./paint.js";

const STRIDE = 12;
const query = new URLSearchParams(location.search);
const name = query.get("name") ?? `guest${Math.floor(Math.random() * 10_000)}`;
const canvas = document.querySelector("canvas")!;
const hide = document.querySelector<HTMLInputElement>("#hide")!;

async function play(): Promise<never> {
  const urls = query.has("node") ? query.getAll("node") : ["ws://127.0.0.1:7001/play"];
  const client = await connect<Game>({ urls, token: `dev:${name}` });
  const id = Number(await client.call("arrive", { x: 0, y: 0 }));
  const { members } = client.near("meadow", name, { onRefused: say });
  await openFair(client, name);
  say(`Welcome, ${name}`);

  // What is left of the walk.
  let [dx, dy] = [0, 0];
  setInterval(() => {
    const share = Math.min(1, STRIDE / Math.hypot(dx, dy));
    const step = { dx: Math.round(dx * share), dy: Math.round(dy * share) };
    if ((dx === 0 && dy === 0) || client.unanswered > 3) return;
    [dx, dy] = [dx - step.dx, dy - step.dy];
    client.call("step", step).catch(say);
  }, 100);

  canvas.onclick = ({ offsetX, offsetY }) => {
    const me = members.get(id);
    if (!me) return;
    const away = (offset: number): number => Math.round(SIGHT * ((2 * offset) / canvas.clientWidth - 1));
    [dx, dy] = [away(offsetX), away(offsetY)];
    const isClicked = (it: Member<Look>): boolean => Math.hypot(it.x - me.x - dx, it.y - me.y - dy) < 20;
    for (const { look } of [...members.values()].filter(isClicked)) {
      if (look === "Rustle" || !("Sheep" in look)) continue;
      client.call("shear", { name: look.Sheep.name }).then(() => say("Shorn"), say);
    }
  };
  hide.onchange = () => client.call("hide", { hiding: hide.checked }).catch(say);

  requestAnimationFrame(function frame(): void {
    paint(canvas.getContext("2d")!, members, id);
    document.querySelector("#sight")!.textContent = `${members.size} in sight`;
    requestAnimationFrame(frame);
  });
  throw await client.ended;
}

play().catch(say);
