// What is in sight. Each message of the watch says how that differs from the last, as docs/reference/protocol.md describes.

import type { Rejection } from "./errors.js";
import { unpack } from "./msgpack.js";
import { tell } from "./options.js";

/** A member of a space. A change makes a new one. */
export interface Member<Look> {
  readonly id: number;
  readonly x: number;
  readonly y: number;
  readonly look: Look;
}

export interface NearHandlers<Look> {
  onEnter?: (member: Member<Look>) => void;
  /** It has moved, or looks different. */
  onChange?: (member: Member<Look>) => void;
  /** With the member as it was last seen. */
  onLeave?: (member: Member<Look>) => void;
  /** The watch is over. By default that is logged as an error. */
  onRefused?: (rejection: Rejection) => void;
}

export interface Near<Look> {
  /** Those in sight, by id. It is kept up to date. */
  readonly members: ReadonlyMap<number, Member<Look>>;
  stop(): void;
}

type Changes = [
  isFirst: boolean,
  left: number[],
  entered: [slot: number, id: number, x: number, y: number, look: number[]][],
  moved: number[],
  edited: [slot: number, head: number, tail: number, middle: number[]][],
];

interface Slot {
  id: number;
  x: number;
  y: number;
  look: number[];
}

export class Scene<Look> {
  readonly members = new Map<number, Member<Look>>();
  isStopped = false;
  readonly #slots = new Map<number, Slot>();
  /** The bytes of each member's look. */
  readonly #looks = new Map<number, number[]>();

  constructor(private readonly handlers: NearHandlers<Look>) {}

  apply(value: unknown): void {
    const [isFirst, left, entered, moved, edited] = value as Changes;
    const slots = this.#slots;
    const gone = new Set(isFirst ? this.members.keys() : left.map((slot) => slots.get(slot)!.id));
    const touched: Slot[] = [];
    if (isFirst) slots.clear();
    for (const slot of left) slots.delete(slot);
    for (const [slot, id, x, y, look] of entered) {
      touched.push(slots.set(slot, { id, x, y, look }).get(slot)!);
      gone.delete(id);
    }
    for (let at = 0; at < moved.length; at += 3) {
      const slot = slots.get(moved[at]!)!;
      slot.x = (slot.x + moved[at + 1]!) | 0;
      slot.y = (slot.y + moved[at + 2]!) | 0;
      touched.push(slot);
    }
    for (const [number, head, tail, middle] of edited) {
      const slot = slots.get(number)!;
      slot.look = slot.look.slice(0, head).concat(middle, slot.look.slice(slot.look.length - tail));
      touched.push(slot);
    }
    for (const id of gone) this.#leave(id);
    for (const slot of touched) this.#show(slot);
  }

  #leave(id: number): void {
    const member = this.members.get(id)!;
    this.members.delete(id);
    this.#looks.delete(id);
    this.#tell(this.handlers.onLeave, member);
  }

  #show({ id, x, y, look }: Slot): void {
    const [before, bytes] = [this.members.get(id), this.#looks.get(id)];
    const looksSame =
      bytes === look || (bytes?.length === look.length && look.every((it, at) => it === bytes[at]));
    if (looksSame && before!.x === x && before!.y === y) return;
    const member = { id, x, y, look: looksSame ? before!.look : (unpack(Uint8Array.from(look)) as Look) };
    this.members.set(id, member);
    this.#looks.set(id, look);
    this.#tell(before ? this.handlers.onChange : this.handlers.onEnter, member);
  }

  #tell(handler: ((member: Member<Look>) => void) | undefined, member: Member<Look>): void {
    if (handler && !this.isStopped) tell(handler, member);
  }
}
