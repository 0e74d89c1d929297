// The first few lots that are still open. Whoever leads may have the lot settled, and hope that nobody bids.

import type { Client } from "@unzoned/client";

import { LOTS, itemName, range, shipName } from "../chart.js";
import type { Game, LotView } from "../game.js";
import { add, byId, figure, notify } from "./dom.js";

const ROWS = 3;
const RAISE = 10;
const SETTLE_AFTER_MS = 3_000;

export function showAuctions(client: Client<Game>, me: number, play: (task: Promise<unknown>) => void): void {
  const lots = new Map<number, LotView>();
  // Rows are changed in place, since a button that is replaced between press and release loses the click.
  const rows = range(ROWS).map(() => {
    const row = add(byId("lots"), "li");
    return {
      row,
      name: add(row, "span"),
      price: add(row, "b"),
      button: add(row, "button"),
      bidder: add(row, "small"),
    };
  });

  function close(lot: number): void {
    play(client.call("close_lot", { lot, after_ms: SETTLE_AFTER_MS }));
    notify(`Going, going… the hammer falls in ${SETTLE_AFTER_MS / 1000} seconds.`);
  }

  function draw(): void {
    const open = LOTS.filter((n) => lots.get(n)?.open);
    rows.forEach(({ row, name, price, button, bidder }, nth) => {
      const n = open[nth] ?? -1;
      const lot = lots.get(n);
      row.hidden = !lot;
      if (!lot?.item) return;
      const leads = lot.bidder === me;
      row.className = leads ? "leading" : "";
      name.textContent = itemName(lot.item);
      price.textContent = figure(lot.price);
      bidder.textContent = leads ? "you lead" : lot.bidder === null ? "no bids" : shipName(lot.bidder);
      button.textContent = leads ? "Close" : `Bid +${RAISE}`;
      button.onclick = () => (leads ? close(n) : play(client.call("bid", { lot: n, raise: RAISE })));
    });
  }

  for (const n of LOTS) {
    client.watch("lot", n, (lot) => {
      if (!lot) return;
      const item = lots.get(n)?.item;
      if (item && !lot.item && lot.bidder !== null) {
        const winner = lot.bidder === me ? "You" : `The ${shipName(lot.bidder)}`;
        notify(`${winner} won the ${itemName(item)} for ${figure(lot.price)} gold.`);
      }
      lots.set(n, lot);
      draw();
    });
  }
}
