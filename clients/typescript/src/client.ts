// What a game calls: tasks, watches and messages, all typed by the game's generated `Game`.

import { type Rejection, SessionError } from "./errors.js";
import type { AnyGame, CallRest, Live, Look, Queries, Space } from "./game.js";
import { stringify } from "./json.js";
import { type Cursors, type Delivery, Listener } from "./listener.js";
import { type Near, type NearHandlers, Scene } from "./near.js";
import { type Options, type Settings, type Status, settle } from "./options.js";
import type { ServerMessage } from "./protocol.js";
import { Session } from "./session.js";
import { after } from "./time.js";
import { Watches } from "./watches.js";

/** Opens a session. Fails with a {@link SessionError} if the login is refused, or no node answers in time. */
export async function connect<Game extends AnyGame = AnyGame>(options: Options): Promise<Client<Game>> {
  const settings = settle(options);
  return new Promise((resolve, reject) => {
    const client: Client<Game> = new Client(settings, (error) => (error ? reject(error) : resolve(client)));
  });
}

/** One session. It outlives its connections, and ends only by `close`, `logout` or a {@link SessionError}. */
export class Client<Game extends AnyGame = AnyGame> {
  /** Resolves with the reason when the session is over. */
  readonly ended: Promise<SessionError>;
  readonly #session: Session;
  readonly #watches = new Watches(
    (frame) => this.#session.send(frame),
    (onPong) => this.#session.ping(onPong),
  );
  #listener: Listener | undefined;
  #onListening: (() => void) | undefined;
  #isLeaving = false;

  /** @internal Use {@link connect}. */
  constructor(settings: Settings, done: (error?: SessionError) => void) {
    pin(this);
    const deadline = after(settings.openTimeoutMs, () => {
      const { status } = this.#session;
      const why = status.state === "reconnecting" ? `${status.url}: ${status.reason}` : "";
      this.#session.end("unreachable", `cannot open a session. The last try was ${why}`);
    });
    let end: (error: SessionError) => void;
    this.ended = new Promise((resolve) => (end = resolve));
    this.#session = new Session(settings, {
      opened: () => {
        clearTimeout(deadline);
        this.#watches.opened();
        if (this.#listener) this.#session.send(this.#listener.request());
        done();
      },
      pushed: (message) => this.#pushed(message),
      ended: (error) => {
        clearTimeout(deadline);
        done(error);
        end(error);
      },
    });
  }

  /** Whether it is connected, and to which node. */
  get status(): Status {
    return this.#session.status;
  }

  /** The cluster's name for the session, which `takeOver` takes. */
  get session(): string {
    return this.#session.login.session!;
  }

  /** How many tasks are waiting for their answers. */
  get unanswered(): number {
    return this.#session.outbox.unanswered;
  }

  /** How far `listen` has got. Give these to a later session to get exactly what follows. */
  get cursors(): Cursors | undefined {
    return this.#listener?.cursors;
  }

  /**
   * Sends a task, and resolves with its reply once it is durable. Tasks run in the order of these calls,
   * once each, so there is no need to wait for one before the next.
   *
   * Fails with a {@link Rejection} if the task changed nothing, and with a {@link SessionError} if the
   * session ended before its fate was known.
   */
  call<Name extends keyof Game["tasks"] & string>(
    name: Name,
    ...[args, options]: CallRest<Game["tasks"][Name]["args"]>
  ): Promise<Game["tasks"][Name]["reply"]> {
    const { status } = this;
    if (status.state === "ended") return Promise.reject(status.error);
    if (this.#isLeaving) return Promise.reject(new SessionError("logged_out", "the session is logging out"));
    return this.#session.outbox.submit(name, args ?? {}, options ?? {});
  }

  /**
   * Calls `onValue` with the object now, and after it changes, until the returned function is called. The
   * value is `null` while the object does not exist. The name of the only object of its kind is `""`.
   *
   * If the game forbids the watch, now or later, it ends with `onRefused`, which by default logs an error.
   */
  watch<Kind extends keyof Game["objects"] & string>(
    kind: Kind,
    name: string | number | bigint,
    onValue: (value: Game["objects"][Kind] | null) => void,
    onRefused: (rejection: Rejection) => void = (rejection) => console.error(rejection),
  ): () => void {
    // A reference is written as its whole key if its name has a slash.
    const key = name === "" ? kind : `${name}`.startsWith(`${kind}/`) ? `${name}` : `${kind}/${name}`;
    return this.#watches.add(key, { onValue, onRefused });
  }

  /**
   * Calls `onValue` with what a live query replies now, and after that changes, until the returned function is called.
   *
   * If the game forbids or rejects the query, now or later, it ends with `onRefused`, which by default logs an error.
   */
  live<Name extends keyof Queries<Game> & string>(
    name: Name,
    args: Live<Game, Name, "args">,
    onValue: (value: Live<Game, Name, "reply">) => void,
    onRefused: (rejection: Rejection) => void = (rejection) => console.error(rejection),
  ): () => void {
    // Those who spell the arguments alike share a run.
    const sorted = Object.entries(args as object).sort(([one], [other]) => (one < other ? -1 : 1));
    return this.#watches.add(`@live:${name}/${stringify(Object.fromEntries(sorted))}`, {
      onValue,
      onRefused,
    });
  }

  /**
   * Watches what the account sees of a space. A player may name only its own account. After a lost connection,
   * the handlers are told only what has changed meanwhile.
   */
  near<Name extends Space<Game>>(
    space: Name,
    account: string | number | bigint,
    handlers: NearHandlers<Look<Game, Name>> = {},
  ): Near<Look<Game, Name>> {
    const scene = new Scene(handlers);
    const unwatch = this.#watches.add(`@eye:${space}/${account}`, {
      onValue: (value) => scene.apply(value),
      onRefused: handlers.onRefused ?? ((rejection) => console.error(rejection)),
    });
    return {
      members: scene.members,
      stop: () => {
        scene.isStopped = true;
        unwatch();
      },
    };
  }

  /**
   * Starts the delivery of the account's direct messages and channels, each in order and once. It starts
   * from `cursors`, or else from now: nothing is missed that is sent after the promise resolves.
   */
  async listen(onDelivery: (delivery: Delivery<Game["message"]>) => void, cursors?: Cursors): Promise<void> {
    if (this.#listener) throw new TypeError("a client listens once: share the one callback");
    this.#listener = new Listener(onDelivery);
    if (cursors) this.#listener.start(cursors);
    this.#session.send(this.#listener.request());
    if (cursors) return;
    const error = await Promise.race([
      new Promise<void>((resolve) => (this.#onListening = resolve)),
      this.ended,
    ]);
    if (error) throw error;
  }

  /** Waits for every answer, and then ends the session for good. The game sees the player leave. */
  async logout(): Promise<void> {
    this.#isLeaving = true;
    this.#session.logOut();
    const error = await this.ended;
    if (error.code !== "logged_out") throw error;
  }

  /** Hangs up at once. The game sees the player drop, and unanswered tasks may or may not run. */
  close(): void {
    this.#session.end("closed", "the client was closed");
  }

  #pushed(message: ServerMessage): void {
    switch (message.type) {
      case "changed":
        return this.#watches.changed(message.key, message.value);
      case "error":
        return this.#watches.refused(message.key!, message.code, message.message);
      case "listening":
        this.#listener?.start(message.cursors);
        return this.#onListening?.();
      case "message":
      case "gap":
      case "joined":
      case "left":
        return this.#listener?.deliver(message);
    }
  }
}

/** Frameworks such as Vue wrap objects in proxies, which have no private fields. So each member is tied to the real one. */
function pin(client: object): void {
  const { constructor: _, ...members } = Object.getOwnPropertyDescriptors(Client.prototype as object);
  for (const [name, { get, value }] of Object.entries<PropertyDescriptor>(members)) {
    const tied = get ? { get: get.bind(client) } : { value: value.bind(client), writable: true };
    Object.defineProperty(client, name, { ...tied, configurable: true });
  }
}
