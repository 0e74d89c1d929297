// The sector's channel. The game joins and leaves it as the ship sails, and the page only listens.

import type { Client } from "@unzoned/client";

import { SECTORS, shipName } from "../chart.js";
import type { Game } from "../game.js";
import { add, byId } from "./dom.js";
import type { Sea } from "./sea.js";

const LINES_KEPT = 100;

export function showChat(client: Client<Game>, me: number, play: (task: Promise<unknown>) => void, sea: Sea) {
  const chat = byId("chat");

  function write(className: string, text: string, speaker?: string): void {
    const line = add(chat, "li");
    line.className = className;
    if (speaker) add(line, "b", speaker);
    add(line, "span", text);
    if (chat.children.length > LINES_KEPT) chat.firstElementChild?.remove();
    chat.scrollTop = chat.scrollHeight;
  }

  byId("say").onsubmit = (event) => {
    event.preventDefault();
    const input = byId("say").querySelector("input")!;
    if (input.value) play(client.call("say", { text: input.value }));
    input.value = "";
  };

  return client.listen((delivery) => {
    if (delivery.type === "message") {
      const { from, text } = delivery.body;
      write(from === me ? "mine" : "", text, from === me ? "You" : shipName(from));
      sea.speak(Number(from), text);
    } else if (delivery.type === "joined") {
      write("aside", `The ${shipName(me)} enters ${SECTORS[Number(delivery.channel.split("/")[1])]?.name}.`);
    } else if (delivery.type === "gap" && delivery.missed > 0) {
      write("aside", `${delivery.missed} lines were lost on the wind.`);
    }
  });
}
