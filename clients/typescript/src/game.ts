// How the client reads the `Game` type that a server's `types` command writes.

/** A game without generated types: any task, and replies that are `unknown`. */
export type AnyGame = {
  tasks: { [name: string]: { args: object; reply: unknown } };
  objects: { [kind: string]: unknown };
  message: unknown;
};

/** A game's live queries, which look like its tasks. Generated types have none if the game has none. */
export type Queries<Game extends AnyGame> = Game extends { live: infer Live extends AnyGame["tasks"] }
  ? Live
  : string extends keyof Game["tasks"]
    ? AnyGame["tasks"]
    : Record<never, never>;
/** The arguments or the reply of one. */
export type Live<Game extends AnyGame, Name extends keyof Queries<Game>, Part extends "args" | "reply"> =
  Queries<Game>[Name] extends Record<Part, infer Type> ? Type : never;

type SpaceOf<Kind> = string extends Kind ? string : Kind extends `@eye:${infer Name}` ? Name : never;
/** The names of a game's spaces. */
export type Space<Game extends AnyGame> = SpaceOf<keyof Game["objects"]>;
/** What is shown of a space's members. */
export type Look<Game extends AnyGame, Name extends string> = Game["objects"][`@eye:${Name}`];

export interface CallOptions {
  /** Your own name for the task. For one account it commits at most once, whatever the session. */
  id?: string | number | bigint;
  /** After this long, the task is given up and rejected as `expired`, unless a node has taken it already. */
  timeToLiveMs?: number;
  /** If an earlier task with the same slot has not been sent yet, that one is rejected as `replaced`. */
  slot?: string;
}

/** What follows a task's name. Its arguments may be left out if none is required. */
export type CallRest<Args> = {} extends Args
  ? [args?: Args, options?: CallOptions]
  : [args: Args, options?: CallOptions];
