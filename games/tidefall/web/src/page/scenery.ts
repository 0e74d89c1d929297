// The water, its shores and its monster.

import type { Point } from "../chart.js";
import { type Pen, disc } from "./art.js";

/** From the outside in: how much of an island's radius each band has, and its colour. */
const SHORE: [number, string][] = [
  [1.7, "#7fe3d612"],
  [1.42, "#7fe3d61e"],
  [1.2, "#a5f0e033"],
  [1.05, "#ffffff88"],
  [1, "#ecd9a5"],
  [0.8, "#74a85c"],
  [0.55, "#548c4f"],
];

/** What never moves is painted once for each sector and size. */
const backdrop = document.createElement("canvas");
let painted = "";

/** Also fits the canvas to the screen. */
export function water(
  pen: Pen,
  sector: number,
  colours: { shallow: string; deep: string },
  now: number,
): void {
  const { clientWidth: width, clientHeight: height } = pen.canvas;
  const wanted = `${sector} ${width} ${height} ${devicePixelRatio}`;
  if (painted !== wanted) {
    painted = wanted;
    for (const canvas of [pen.canvas, backdrop]) {
      canvas.width = Math.max(1, width * devicePixelRatio);
      canvas.height = Math.max(1, height * devicePixelRatio);
      canvas.getContext("2d")!.scale(devicePixelRatio, devicePixelRatio);
    }
    shores(backdrop.getContext("2d")!, sector, width, height);
  }
  const depth = pen.createLinearGradient(0, height, width, 0);
  depth.addColorStop(0, colours.shallow);
  depth.addColorStop(1, colours.deep);
  pen.fillStyle = depth;
  pen.fillRect(0, 0, width, height);

  pen.lineWidth = 1.5;
  pen.lineCap = "round";
  for (let wave = 0; wave < (width * height) / 6000; wave++) {
    const swell = Math.sin(0.8 * now + 40 * noise(wave + 0.2));
    const [x, y] = [noise(wave) * width + 5 * swell, noise(wave + 0.5) * height];
    pen.strokeStyle = `rgb(255 255 255 / ${0.07 + 0.07 * swell})`;
    pen.beginPath();
    pen.arc(x, y, 7, 0.15 * Math.PI, 0.85 * Math.PI);
    pen.moveTo(x + 18.7, y + 3.2);
    pen.arc(x + 12.5, y, 7, 0.15 * Math.PI, 0.85 * Math.PI);
    pen.stroke();
  }
  pen.drawImage(backdrop, 0, 0, width, height);
}

function shores(pen: Pen, sector: number, width: number, height: number): void {
  const islands = [
    { x: 0, y: height, radius: 125 },
    { x: width + 10, y: height * (0.9 - 0.2 * sector), radius: 80 },
    { x: 5, y: height * (0.25 + 0.14 * sector), radius: 58 },
  ];
  islands.forEach(({ x, y, radius }, nth) => {
    const seed = 7 * sector + nth;
    for (const [share, colour] of SHORE) {
      pen.fillStyle = colour;
      pen.beginPath();
      for (let angle = 0; angle < 2 * Math.PI; angle += 0.04) {
        const bays = 0.13 * Math.sin(3 * angle + seed) + 0.07 * Math.sin(7 * angle + 2 * seed + share);
        const reach = radius * share * (1 + bays);
        pen.lineTo(x + Math.cos(angle) * reach, y + Math.sin(angle) * reach);
      }
      pen.fill();
    }
    for (let tree = 0; tree < radius / 2; tree++) {
      const [angle, reach] = [7 * noise(seed + tree), 0.62 * radius * Math.sqrt(noise(seed + tree + 0.5))];
      const [treeX, treeY] = [x + Math.cos(angle) * reach, y + Math.sin(angle) * reach];
      disc(pen, treeX + 2, treeY + 2, 7, "#1d402e66");
      disc(pen, treeX, treeY, 6.5, tree % 2 ? "#3b7546" : "#468450");
    }
  });
}

export function monster(pen: Pen, { x, y }: Point, hide: string, now: number): void {
  for (const radius of [135, 112, 88]) disc(pen, x, y, radius + 3 * Math.sin(now + radius), "#02121f22");
  for (let arm = 0; arm < 8; arm++) {
    let [angle, armX, armY] = [((arm + 0.5) * Math.PI) / 4, x, y];
    const joints = [];
    for (let joint = 0; joint < 44; joint++) {
      angle += 0.07 * Math.sin(1.3 * now + 1.7 * arm - joint / 7) + (arm % 2 ? 1 : -1) * (joint / 62) ** 4;
      [armX, armY] = [armX + 2.9 * Math.cos(angle), armY + 2.9 * Math.sin(angle)];
      joints.push({ armX, armY, radius: 14 - joint * 0.28 });
    }
    for (const { armX, armY, radius } of joints) disc(pen, armX, armY, radius + 1.5, "#1c1230");
    for (const { armX, armY, radius } of joints) disc(pen, armX, armY, radius, hide);
    joints.forEach(
      ({ armX, armY, radius }, nth) => nth % 4 || disc(pen, armX, armY, radius / 3, "#ffffff55"),
    );
  }
  const top = y - 8 + 2 * Math.sin(1.5 * now);
  disc(pen, x, top, 39.5, "#1c1230");
  disc(pen, x, top, 38, hide);
  disc(pen, x - 5, top - 8, 28, "#ffffff1a");
  for (const side of [-1, 1]) {
    disc(pen, x + 16 * side, top + 12, 9, "#ffe27a");
    pen.fillStyle = "#1c1230";
    pen.fillRect(x + 16 * side - 1.5, top + 5, 3, 14);
    pen.fill(new Path2D(`M${x + 4 * side} ${top + 10}l${24 * side} -12l${side} 5Z`));
  }
}

/** From 0 to 1, and always the same for one seed. */
function noise(seed: number): number {
  return Math.abs(Math.sin(seed * 91.7 + 1) * 9173.3) % 1;
}
