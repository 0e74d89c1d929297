// The objects that a client watches. A node forgets them with the connection, so each is asked for again.
//
// `changed` names only its key, so one of an earlier watch may still come when the key is watched again. A node
// answers `ping` in its turn, and so a `ping` between `unwatch` and `watch` puts a `pong` between their values.

import { Rejection } from "./errors.js";
import { tell } from "./options.js";
import { MAX_KEY_BYTES, byteLength } from "./protocol.js";
import { stringify } from "./json.js";

export interface Watcher {
  onValue(value: unknown): void;
  onRefused(rejection: Rejection): void;
}

export class Watches {
  /** With each watcher, how many pongs must have come before anything is new enough for it. */
  readonly #byKey = new Map<string, Map<Watcher, number>>();
  /** On the present connection. */
  #pings = 0;
  #pongs = 0;
  /** Since the last ping. */
  #hasUnwatched = false;

  constructor(
    private readonly send: (frame: string) => void,
    private readonly ping: (onPong: () => void) => void,
  ) {}

  /** Returns the function that takes the watcher off again. */
  add(key: string, watcher: Watcher): () => void {
    if (byteLength(key) > MAX_KEY_BYTES) throw new RangeError(`a key has at most ${MAX_KEY_BYTES} bytes`);
    // If the key is watched already, this starts it afresh, and so fetches the newcomer's first value.
    const frame = stringify({ type: "watch", key });
    if (this.#byKey.has(key)) this.#unwatch(key);
    if (this.#hasUnwatched) {
      this.#hasUnwatched = false;
      this.#pings++;
      this.ping(() => this.#pongs++);
    }
    this.send(frame);
    const watchers = this.#byKey.get(key) ?? new Map<Watcher, number>();
    this.#byKey.set(key, watchers.set(watcher, this.#pings));
    return () => {
      if (watchers.delete(watcher) && watchers.size === 0) this.#forget(key);
    };
  }

  opened(): void {
    [this.#pings, this.#pongs, this.#hasUnwatched] = [0, 0, false];
    for (const [key, watchers] of this.#byKey) {
      for (const watcher of watchers.keys()) watchers.set(watcher, 0);
      this.send(stringify({ type: "watch", key }));
    }
  }

  changed(key: string, value: unknown): void {
    const watchers = this.#byKey.get(key);
    // A callback may stop other watchers, or add some.
    for (const watcher of this.#waitingFor(key)) if (watchers?.has(watcher)) tell(watcher.onValue, value);
  }

  refused(key: string, code: string, message: string): void {
    const [watchers, told] = [this.#byKey.get(key), this.#waitingFor(key)];
    for (const watcher of told) watchers?.delete(watcher);
    if (watchers?.size === 0) this.#forget(key);
    for (const { onRefused } of told) tell(onRefused, new Rejection(code, message));
  }

  #waitingFor(key: string): Watcher[] {
    const watchers = [...(this.#byKey.get(key) ?? [])];
    return watchers.filter(([, pongs]) => pongs <= this.#pongs).map(([watcher]) => watcher);
  }

  #forget(key: string): void {
    this.#byKey.delete(key);
    this.#unwatch(key);
  }

  #unwatch(key: string): void {
    this.#hasUnwatched = true;
    this.send(stringify({ type: "unwatch", key }));
  }
}
