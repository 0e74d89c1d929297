// The objects that a client watches. A node forgets them with the connection, so each is asked for again.
//
// `changed` names only its key, so one of an earlier watch may still come when the key is watched again. A node
// answers `ping` in its turn, and so a `ping` between `unwatch` and `watch` puts a `pong` between their values.

import { Rejection } from "./errors.js";
import { tell } from "./options.js";
import { MAX_KEY_BYTES, byteLength } from "./protocol.js";
import { stringify } from "./json.js";
import { type Timer, after } from "./time.js";

/** A node may have no room for a fresh start, as for any new watch. For the older watchers' sake it is tried again. */
const MAX_RETRIES = 30;
const RETRY_MS = 1000;

export interface Watcher {
  onValue(value: unknown): void;
  onRefused(rejection: Rejection): void;
}

interface Watch {
  /** With each watcher, how many pongs must have come before anything is new enough for it. */
  readonly served: Map<Watcher, number>;
  /**
   * They need the watch to start afresh, which shows the others nothing for a while. So they wait until its last start
   * has shown something, or a stream of them would starve all.
   */
  readonly newcomers: Set<Watcher>;
  /** Until then, how many pongs come before that. */
  startsAfter?: number | undefined;
  retriesLeft: number;
  retry?: Timer;
}

export class Watches {
  readonly #byKey = new Map<string, Watch>();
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
    const watch = this.#byKey.get(key) ?? { served: new Map(), newcomers: new Set(), retriesLeft: 0 };
    watch.newcomers.add(watcher);
    if (this.#byKey.has(key)) this.#restartOrStop(key, watch);
    else this.#start(key, watch);
    return () => {
      if (watch.served.delete(watcher) || watch.newcomers.delete(watcher)) this.#restartOrStop(key, watch);
    };
  }

  opened(): void {
    [this.#pings, this.#pongs, this.#hasUnwatched] = [0, 0, false];
    for (const [key, watch] of this.#byKey) {
      for (const watcher of watch.served.keys()) watch.served.set(watcher, 0);
      clearTimeout(watch.retry);
      this.#start(key, watch);
    }
  }

  changed(key: string, value: unknown): void {
    const watch = this.#byKey.get(key);
    if (!watch) return;
    const told = this.#heard(watch);
    if (watch.startsAfter === undefined) watch.retriesLeft = 0;
    this.#restartOrStop(key, watch);
    // A callback may stop other watchers, or add some.
    for (const watcher of told) if (watch.served.has(watcher)) tell(watcher.onValue, value);
  }

  refused(key: string, code: string, message: string): void {
    const watch = this.#byKey.get(key);
    if (!watch) return;
    if (code === "too_many_watches" && watch.retriesLeft > 0) {
      watch.retriesLeft--;
      watch.retry = after(RETRY_MS, () => this.#start(key, watch));
      return;
    }
    const told = this.#heard(watch);
    for (const watcher of told) watch.served.delete(watcher);
    // The node has dropped the watch already.
    if (told.length > 0 && watch.served.size + watch.newcomers.size === 0) this.#byKey.delete(key);
    else this.#restartOrStop(key, watch);
    for (const { onRefused } of told) tell(onRefused, new Rejection(code, message));
  }

  /** Something has come for this watch. Returns those for whom it is new enough. */
  #heard(watch: Watch): Watcher[] {
    if ((watch.startsAfter ?? 0) <= this.#pongs) watch.startsAfter = undefined;
    return [...watch.served].filter(([, pongs]) => pongs <= this.#pongs).map(([watcher]) => watcher);
  }

  #restartOrStop(key: string, watch: Watch): void {
    const { served, newcomers, startsAfter } = watch;
    if (served.size > 0 && (newcomers.size === 0 || startsAfter !== undefined)) return;
    this.#unwatch(key);
    clearTimeout(watch.retry);
    watch.retriesLeft = served.size > 0 ? MAX_RETRIES : 0;
    if (newcomers.size > 0) this.#start(key, watch);
    else this.#byKey.delete(key);
  }

  /** Fetches the newcomers' first value. */
  #start(key: string, watch: Watch): void {
    const frame = stringify({ type: "watch", key });
    if (this.#hasUnwatched) {
      this.#hasUnwatched = false;
      this.#pings++;
      this.ping(() => this.#pongs++);
    }
    this.send(frame);
    for (const watcher of watch.newcomers) watch.served.set(watcher, this.#pings);
    watch.newcomers.clear();
    watch.startsAfter = this.#pings;
    this.#byKey.set(key, watch);
  }

  #unwatch(key: string): void {
    this.#hasUnwatched = true;
    this.send(stringify({ type: "unwatch", key }));
  }
}
