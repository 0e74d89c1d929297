// What Node imports. It has a WebSocket of its own only from version 22.

import { WebSocket } from "ws";

import { connect as connectWith } from "./index.js";

export * from "./index.js";

export const connect: typeof connectWith = (options) =>
  connectWith({ ...options, WebSocket: options.WebSocket ?? WebSocket });
