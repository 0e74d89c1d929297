// All that lies below the meadow: the player's wool, the fair, the inn, and erasure.

import type { Client } from "@unzoned/client";

import type { Game } from "./game.js";

const LINES_SHOWN = 3;

export function say(news: string | Error): void {
  document.querySelector("#news")!.textContent = news instanceof Error ? news.message : news;
}

function onSubmit(id: string, action: (text: string) => Promise<unknown>): void {
  const form = document.getElementById(id) as HTMLFormElement;
  form.onsubmit = (event) => {
    event.preventDefault();
    action(form.querySelector("input")?.value ?? "").catch(say);
    form.reset();
  };
}

export async function openFair(client: Client<Game>, name: string): Promise<void> {
  client.watch(
    "shepherd",
    name,
    (wool) => (document.querySelector("#wool")!.textContent = `${wool ?? 0} wool`),
  );
  onSubmit("spin", () => client.call("spin").then(() => say("The wheel is turning")));
  onSubmit("sell", () => client.call("sell").then(([place, of]) => say(`You are number ${place} of ${of}`)));
  onSubmit("buy", async (receipt) => {
    // With the id, a player who reloads the page may enter the receipt again.
    await client.call("buy", { receipt }, { id: receipt });
    const stop = client.watch("receipt", receipt, (state) => {
      say(`Your receipt is ${state?.toLowerCase()}`);
      if (state !== "Pending") stop();
      if (state === "Paid") client.call("collect", { receipt }).catch(say);
    });
  });
  onSubmit("say", (text) => client.call("say", { text }));
  onSubmit("forget", async () => confirm("Erase your account for good?") && client.call("forget_me"));

  const talk = document.querySelector("#talk")!;
  await client.listen((delivery) => {
    if (delivery.type !== "message") return;
    talk.appendChild(document.createElement("p")).textContent =
      `${delivery.body.from}: ${delivery.body.text}`;
    if (talk.children.length > LINES_SHOWN) talk.firstElementChild!.remove();
  });
  await client.call("sit_down");
  document.querySelector("fieldset")!.disabled = false;
  void client.ended.then(() => (document.querySelector("fieldset")!.disabled = true));
}
