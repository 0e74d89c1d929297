// The page: an island of 8 by 8 spots, which every player sees being dug.

import { connect } from "@unzoned/client";
import type { Game } from "./game.js";

const query = new URLSearchParams(location.search);
const me = query.get("as") ?? "ann";
const show = (id: string, text: string) => (document.getElementById(id)!.textContent = text);
const tell = (error: Error) => show("news", error.message);

async function play(): Promise<void> {
  const client = await connect<Game>({
    // `dev` prints its port, which is 7001 unless that is taken.
    urls: [`ws://127.0.0.1:${Number(query.get("port") ?? 7001)}/play`],
    // A real node takes only a token that your login service has signed.
    token: `dev:${me}`,
    onStatus: ({ state }) => show("news", state === "connected" ? "Click a spot to dig." : `${state}…`),
  });

  client.watch("digger", me, (digger) => show("gold", `${me} has ${digger?.gold ?? 0} gold`));

  for (let y = 0; y < 8; y++) {
    for (let x = 0; x < 8; x++) {
      const spot = document.getElementById("island")!.appendChild(document.createElement("button"));
      spot.ariaLabel = `Dig at ${x},${y}`;
      spot.onclick = () => client.call("dig", { x, y }).then(() => show("news", "Gold!"), tell);
      client.watch("hole", `${x},${y}`, (hole) => spot.classList.toggle("dug", hole !== null));
    }
  }
}

play().catch(tell);
