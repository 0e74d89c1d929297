// Draws what is in sight, with the player in the middle. Each member glides towards where it was last seen.

import type { Member } from "@unzoned/client";

import type { Look } from "./game.js";

export const SIGHT = 500;
const TUFTS_APART = 100;

let drawn = new Map<number, Member<Look>>();

export function paint(
  pen: CanvasRenderingContext2D,
  members: ReadonlyMap<number, Member<Look>>,
  own: number,
): void {
  drawn = new Map([...members].map(([id, member]) => [id, glide(drawn.get(id) ?? member, member)]));
  const me = drawn.get(own);
  pen.clearRect(0, 0, 2 * SIGHT, 2 * SIGHT);
  if (!me) return;
  for (let x = -me.x % TUFTS_APART; x < 2 * SIGHT; x += TUFTS_APART) {
    for (let y = -me.y % TUFTS_APART; y < 2 * SIGHT; y += TUFTS_APART) disc(pen, x, y, 4, "#4f803d");
  }
  for (const { x, y, look } of drawn.values()) figure(pen, x - me.x + SIGHT, y - me.y + SIGHT, look);
}

function glide(from: Member<Look>, to: Member<Look>): Member<Look> {
  return { ...to, x: from.x + (to.x - from.x) / 5, y: from.y + (to.y - from.y) / 5 };
}

function figure(pen: CanvasRenderingContext2D, x: number, y: number, look: Look): void {
  if (look === "Rustle") return disc(pen, x, y, 14, "#3f6b31");
  if ("Sheep" in look) {
    disc(pen, x, y, look.Sheep.woolly ? 14 : 9, look.Sheep.woolly ? "#f7f5ec" : "#e5b9ad");
    return disc(pen, x + 11, y - 5, 6, "#2b2b2b");
  }
  disc(pen, x, y, 13, look.Shepherd.hiding ? "#f2b13466" : "#f2b134");
  Object.assign(pen, { font: "20px system-ui", textAlign: "center", fillStyle: "white" });
  pen.fillText(look.Shepherd.name, x, y - 20);
}

function disc(pen: CanvasRenderingContext2D, x: number, y: number, radius: number, colour: string): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.fill();
}
