// The client for Unzoned game servers. Start with `connect`.

export { type Client, connect } from "./client.js";
export { Rejection, SessionError } from "./errors.js";
export type { Cursors, Delivery } from "./listener.js";
export type { Trail } from "./trail.js";
export type { Member, Near, NearHandlers } from "./near.js";
export type { Options, Status } from "./options.js";
export type { AnyGame, CallOptions } from "./game.js";
