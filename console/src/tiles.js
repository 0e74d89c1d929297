// One small square for each node or cell, so that thousands can be taken in at once.

import { html } from "./dom.js";

/** Up to this many, the tiles have room for their names. */
const NAMED = 48;
/** About the room that all tiles share, in square pixels. */
const AREA = 110_000;
const SHADES = 12;

export class Tiles {
  #grid = html("div", { class: "tiles" });

  constructor(section, pick) {
    section.append(this.#grid);
    this.#grid.onclick = ({ target }) => target.dataset.name && pick(target.dataset.name);
  }

  /** Each has a `name`, a `load`, a `title`, and a `kind` if it is unwell or passing. */
  show(items) {
    const grid = this.#grid;
    const isNamed = items.length <= NAMED;
    const side = Math.max(5, Math.min(22, Math.floor(Math.sqrt(AREA / items.length)) + 1));
    const most = Math.max(100, ...items.map((item) => item.load));
    grid.classList.toggle("named", isNamed);
    grid.style.setProperty("--side", `${side}px`);
    while (grid.children.length > items.length) grid.lastElementChild.remove();
    items.forEach(({ name, load, title, kind = "" }, at) => {
      const tile = grid.children[at] ?? grid.appendChild(html("span", {}));
      // In steps, so that most tiles need no repainting most of the time.
      tile.style.setProperty("--load", `${Math.round((100 / SHADES) * Math.round((SHADES * load) / most))}%`);
      tile.className = kind || (load > most / 2 ? "bright" : "");
      tile.textContent = isNamed ? name : "";
      tile.title = title;
      tile.dataset.name = name;
    });
  }
}
