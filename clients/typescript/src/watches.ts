// The objects that a client watches. A node forgets them with the connection, so each is asked for again.

import { Rejection } from "./errors.js";
import { tell } from "./options.js";
import { MAX_KEY_BYTES, byteLength } from "./protocol.js";
import { stringify } from "./json.js";

export interface Watcher {
  onValue(value: unknown): void;
  onRefused(rejection: Rejection): void;
}

export class Watches {
  readonly #byKey = new Map<string, Set<Watcher>>();

  constructor(private readonly send: (frame: string) => void) {}

  /** Returns the function that takes the watcher off again. */
  add(key: string, watcher: Watcher): () => void {
    if (byteLength(key) > MAX_KEY_BYTES) throw new RangeError(`a key has at most ${MAX_KEY_BYTES} bytes`);
    // If the key is watched already, this starts it afresh, and so fetches the newcomer's first value.
    this.#ask("watch", key);
    const watchers = this.#byKey.get(key) ?? new Set();
    this.#byKey.set(key, watchers.add(watcher));
    return () => {
      if (watchers.delete(watcher) && watchers.size === 0) this.#forget(key);
    };
  }

  opened(): void {
    for (const key of this.#byKey.keys()) this.#ask("watch", key);
  }

  changed(key: string, value: unknown): void {
    const watchers = this.#byKey.get(key);
    // A callback may stop other watchers, or add some.
    for (const watcher of [...(watchers ?? [])]) if (watchers?.has(watcher)) tell(watcher.onValue, value);
  }

  refused(key: string, code: string, message: string): void {
    const watchers = this.#byKey.get(key);
    if (!watchers) return;
    const told = [...watchers];
    watchers.clear();
    this.#forget(key);
    for (const { onRefused } of told) tell(onRefused, new Rejection(code, message));
  }

  #forget(key: string): void {
    this.#byKey.delete(key);
    this.#ask("unwatch", key);
  }

  #ask(type: "watch" | "unwatch", key: string): void {
    this.send(stringify({ type, key }));
  }
}
