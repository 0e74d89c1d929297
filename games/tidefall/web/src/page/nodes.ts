// Which node the page is on, and the buttons that kill one. The client has no need of any of this.

import type { Status } from "@unzoned/client";

import type { NodeState } from "../host/cluster.js";
import { add, byId, notify } from "./dom.js";

const POLL_MS = 500;

export class NodesPanel {
  readonly #cards;
  /** The node that the session is at, or was at last, and when it lost that one. */
  #url: string | undefined;
  #lostAt: number | undefined;
  /** What is told while nothing is wrong. A trouble is told only while it lasts. */
  #story = byId("story").textContent!;
  #trouble: string | undefined;
  #hasHost = true;

  static async load(): Promise<NodesPanel> {
    return new NodesPanel(await (await fetch("/nodes")).json());
  }

  private constructor(private nodes: NodeState[]) {
    this.#cards = nodes.map(({ name }) => {
      const card = add(byId("nodes"), "li");
      add(card, "b", name);
      return { card, state: add(card, "small"), button: add(card, "button") };
    });
    void this.#poll();
  }

  get urls(): string[] {
    return this.nodes.map((node) => node.url);
  }

  show(status: Status): void {
    const name = (url?: string) => this.nodes.find((node) => node.url === url)?.name;
    this.#trouble = undefined;
    if (status.state === "ended") {
      this.#trouble = `The session is over: ${status.error.message}. Reload the page.`;
    } else if (status.state === "reconnecting") {
      if (this.#url) this.#lostAt ??= performance.now();
      this.#trouble = "Looking for a node. Your orders will wait. The world needs two of the three.";
    } else {
      if (this.#lostAt !== undefined) {
        const tookMs = Math.round(performance.now() - this.#lostAt);
        this.#story = `Lost ${name(this.#url)}. The same session went on at ${name(status.url)} after ${tookMs} ms.`;
      }
      [this.#url, this.#lostAt] = [status.url, undefined];
    }
    this.#draw();
  }

  /** Shows how long a task took to be durable. */
  async time<Reply>(task: Promise<Reply>): Promise<Reply> {
    const sentAt = performance.now();
    const reply = await task;
    byId("latency").textContent = `last order on disk in ${Math.round(performance.now() - sentAt)} ms`;
    return reply;
  }

  async #poll(): Promise<void> {
    try {
      this.nodes = await (await fetch("/nodes")).json();
      this.#hasHost = true;
    } catch {
      this.#hasHost = false;
    }
    this.#draw();
    setTimeout(() => this.#poll(), POLL_MS);
  }

  #draw(): void {
    const story = this.#hasHost
      ? (this.#trouble ?? this.#story)
      : "The demo has ended. `make play` starts another.";
    if (byId("story").textContent !== story) byId("story").textContent = story;
    this.nodes.forEach(({ name, url, isUp }, nth) => {
      const { card, state, button } = this.#cards[nth]!;
      const isMine = url === this.#url && this.#lostAt === undefined;
      card.className = !isUp ? "dead" : isMine ? "mine" : "";
      state.textContent = !isUp ? "dead" : isMine ? "you are here" : "up";
      button.textContent = isUp ? "Kill" : "Restart";
      button.onclick = async () => {
        button.disabled = true;
        const response = await fetch(isUp ? `/kill/${name}` : "/restart", { method: "POST" }).catch(() => {});
        if (response?.ok === false) notify(await response.text());
        button.disabled = false;
      };
    });
  }
}
