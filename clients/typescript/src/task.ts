// One task, from the game's call until its final answer.

import { Rejection } from "./errors.js";
import type { CallOptions } from "./game.js";
import { stringify } from "./json.js";
import { MAX_DEPTH, MAX_EARLY_TASK_BYTES, MAX_FRAME_BYTES, MAX_NAME_BYTES, byteLength } from "./protocol.js";
import { type Timer, after, isWait, startStopwatch } from "./time.js";

/** Room in a frame for `type`, `seq` and `ack`. */
const HEADER_BYTES = 80;
/** No game has this task. See "Giving a task up" in docs/reference/protocol.md. */
const STAND_IN = '"name":"$expired","args":{}}';

export type Answer = { reply: unknown } | Rejection;

export class Task {
  /** An answer that overtakes an earlier task's waits here. */
  answer: Answer | undefined;
  isExpired = false;
  readonly slot: string | undefined;
  /** The frame's other fields. They are encoded once, since every copy of a task must be the same. */
  readonly #fields: string;
  #expiry: Timer | undefined;
  #isLate: (() => boolean) | undefined;

  constructor(
    private readonly name: string,
    args: object,
    { id, slot, timeToLiveMs }: CallOptions,
    private readonly resolve: (reply: unknown) => void,
    private readonly reject: (error: Error) => void,
  ) {
    if (!isWait(timeToLiveMs ?? 0)) throw new Rejection("bad_arguments", "`timeToLiveMs` is 0 or more");
    this.#fields = encode(name, args, id?.toString());
    this.slot = slot ?? undefined;
  }

  expireAfter(ms: number, onExpired: () => void): void {
    const elapsedMs = startStopwatch();
    this.#isLate = () => elapsedMs() > ms;
    this.#expiry = after(ms, onExpired);
  }

  /** Call it before each send: input may be handled before a timer that is long overdue. */
  checkClock(): void {
    if (this.#isLate?.()) this.isExpired = true;
  }

  get mayGoEarly(): boolean {
    return this.isExpired || byteLength(this.#fields) <= MAX_EARLY_TASK_BYTES;
  }

  frame(seq: number, ack: number): string {
    return `{"type":"task","seq":${seq},"ack":${ack},${this.isExpired ? STAND_IN : this.#fields}`;
  }

  expired(): Rejection {
    return new Rejection("expired", `\`${this.name}\` was given up after its time to live`);
  }

  /** Hands out its answer, or this error if it has none. */
  finish(otherwise?: Error): void {
    const { answer } = this;
    clearTimeout(this.#expiry);
    if (!answer) this.reject(otherwise!);
    else if (!(answer instanceof Rejection)) this.resolve(answer.reply);
    else this.reject(this.isExpired && answer.code === "unknown_task" ? this.expired() : answer);
  }
}

/** A task that a node cannot read would never be answered, so it is rejected before it takes a number. */
function encode(name: string, args: object, id: string | undefined): string {
  const refuse = (problem: string) => new Rejection("bad_arguments", `cannot send \`${name}\`: ${problem}`);
  if (typeof name !== "string" || byteLength(name) > MAX_NAME_BYTES) {
    throw refuse(`a name is a string of up to ${MAX_NAME_BYTES} bytes`);
  }
  if (id === "" || byteLength(id ?? "") > MAX_NAME_BYTES) {
    throw refuse(`an id has 1 to ${MAX_NAME_BYTES} bytes`);
  }
  let fields;
  try {
    fields = stringify({ name, args, id }).slice(1);
  } catch (error) {
    throw refuse((error as Error).message);
  }
  if (byteLength(fields) + HEADER_BYTES > MAX_FRAME_BYTES) {
    throw new Rejection("too_large", `cannot send \`${name}\`: a task has at most ${MAX_FRAME_BYTES} bytes`);
  }
  if (depth(fields) > MAX_DEPTH) throw refuse(`arguments may nest at most ${MAX_DEPTH} deep`);
  return fields;
}

function depth(json: string): number {
  let [now, deepest] = [0, 0];
  for (const [token] of json.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]/g)) {
    if (token === "[" || token === "{") deepest = Math.max(deepest, ++now);
    else if (token === "]" || token === "}") now -= 1;
  }
  return deepest;
}
