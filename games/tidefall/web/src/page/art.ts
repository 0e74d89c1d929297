// Ships, shots and labels, drawn with paths. All positions are in pixels.

import type { Point } from "../chart.js";

export type Pen = CanvasRenderingContext2D;

const HULL = new Path2D("M29 0Q16-10-4-9L-22-6.5Q-24 0-22 6.5L-4 9Q16 10 29 0Z");
const SAIL = new Path2D("M-3-17L2-16Q14 0 2 16L-3 17Q1 0-3-17Z");
const YARD = new Path2D("M-4.5-18.5h1.6v37h-1.6Z");
const BOWSPRIT = new Path2D("M20-1.2L38 0L20 1.2Z");
const CABIN = new Path2D("M-20.5-5L-13-6V6L-20.5 5Z");
/** How far forward each stands, and its size. */
const MASTS = [
  [-6, 1.1],
  [11, 0.8],
];
const FLAGS = ["#ff7d70", "#86cfe6", "#b8e986", "#d9a6ff", "#ff9f5a"];
const GOLD = "#ffcf66";

export function disc(pen: Pen, x: number, y: number, radius: number, colour: string): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.fill();
}

export function ship(
  pen: Pen,
  at: Point & { heading: number },
  account: number,
  isMine: boolean,
  now: number,
) {
  const [heading, size] = [at.heading + 0.04 * Math.sin(2 * now + account), isMine ? 1.25 : 0.95];
  const part = (path: Path2D, colour: string, forward = 0, scale = 1, drop = 0) => {
    pen.save();
    pen.translate(at.x + drop, at.y + drop);
    pen.rotate(heading);
    pen.scale(size, size);
    pen.translate(forward, 0);
    pen.scale(scale, scale);
    pen.fillStyle = colour;
    pen.fill(path);
    pen.restore();
  };
  part(HULL, "#02121f55", 0, 1.05, 3);
  part(HULL, "#4a2c1a");
  part(HULL, "#b07d4b", -0.5, 0.78);
  part(BOWSPRIT, "#4a2c1a");
  part(CABIN, isMine ? GOLD : FLAGS[account % FLAGS.length]!);
  for (const [forward, scale] of MASTS) {
    part(SAIL, "#02121f44", forward, scale, 2);
    part(SAIL, isMine ? GOLD : "#f8f3e6", forward, scale);
    part(YARD, "#4a2c1a", forward, scale);
  }
}

export function wake(pen: Pen, points: Point[]): void {
  points.forEach(({ x, y }, nth) => {
    const freshness = nth / points.length;
    disc(pen, x, y, 12 - 6 * freshness, `rgb(220 245 255 / ${0.09 * freshness})`);
  });
}

export function ring(pen: Pen, { x, y }: Point, isMine: boolean, now: number): void {
  pen.save();
  pen.strokeStyle = isMine ? `${GOLD}aa` : "#ff7d70";
  pen.lineWidth = 2;
  pen.setLineDash(isMine ? [] : [12, 9.4]);
  pen.beginPath();
  pen.arc(x, y, isMine ? 42 : 34, now, now + 2 * Math.PI);
  pen.stroke();
  pen.restore();
}

export function ripple(pen: Pen, { x, y }: Point, progress: number): void {
  disc(pen, x, y, 6 + 24 * progress, `rgb(255 255 255 / ${0.35 * (1 - progress)})`);
}

export function shot(pen: Pen, from: Point, to: Point, progress: number): void {
  disc(pen, from.x, from.y, 10 + 22 * progress, `rgb(255 244 220 / ${0.1 * (1 - progress)})`);
  for (let trail = 12; trail >= 0; trail--) {
    const along = Math.max(0, progress - trail * 0.018);
    const x = from.x + (to.x - from.x) * along;
    const y = from.y + (to.y - from.y) * along - 90 * along * (1 - along);
    disc(pen, x, y, 4.5 - trail * 0.28, trail ? `rgb(255 190 90 / ${0.8 - trail * 0.06})` : "#fff6dc");
  }
}

export function blast(pen: Pen, { x, y }: Point, text: string, progress: number): void {
  const flash = Math.min(1, 2 * progress);
  disc(pen, x, y, 4 + 13 * flash, `rgb(255 205 110 / ${0.85 * (1 - flash)})`);
  for (let spark = 0; spark < 7; spark++) {
    const [angle, reach] = [spark * 0.9 + x, 8 + 22 * flash];
    disc(pen, x + Math.cos(angle) * reach, y + Math.sin(angle) * reach, 2.4 * (1 - flash), "#ffe2a0");
  }
  pen.globalAlpha = 1 - progress ** 2;
  label(pen, { x, y: y - 14 - 24 * progress }, text, 12, "#ffe2a0");
  pen.globalAlpha = 1;
}

export function label(pen: Pen, { x, y }: Point, text: string, size: number, colour = "#fff"): void {
  pen.font = `600 ${size}px system-ui, sans-serif`;
  pen.textAlign = "center";
  pen.fillStyle = "#02121f99";
  pen.fillText(text, x + 1, y + 1);
  pen.fillStyle = colour;
  pen.fillText(text, x, y);
}

export function gauge(pen: Pen, { x, y }: Point, width: number, share: number, colour: string): void {
  pill(pen, x - width / 2 - 1, y - 1, width + 2, 6, "#02121faa");
  pill(pen, x - width / 2, y, width * share, 4, colour);
}

export function bubble(pen: Pen, { x, y }: Point, text: string): void {
  const short = text.length > 48 ? `${text.slice(0, 47)}…` : text;
  pen.font = "12px system-ui, sans-serif";
  pen.textAlign = "center";
  const width = pen.measureText(short).width + 20;
  const middle = Math.max(width / 2 + 4, Math.min(x, pen.canvas.clientWidth - width / 2 - 4));
  pill(pen, middle - width / 2, y - 26, width, 22, "#f8f3e6");
  pen.fill(new Path2D(`M${x - 5} ${y - 5}h10l-5 7Z`));
  pen.fillStyle = "#12283a";
  pen.fillText(short, middle, y - 11);
}

function pill(pen: Pen, x: number, y: number, width: number, height: number, colour: string): void {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.roundRect(x, y, width, height, height / 2);
  pen.fill();
}
