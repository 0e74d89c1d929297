// Serves the page, and the buttons that kill and restart nodes. No play goes through here: the page talks
// to the nodes itself.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { type IncomingMessage, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname } from "node:path";

import { BERTHS } from "../chart.js";
import type { Cluster } from "./cluster.js";

const ROOT = new URL("../../../", import.meta.url);
const FILES =
  /^\/(index\.html|style\.css|(dist\/src(\/page)?|node_modules\/@unzoned\/client\/dist)\/\w+\.js)$/;
const TYPES: Record<string, string> = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };

export interface Site {
  address: string;
  /** How long ago a page last asked for something. */
  idleMs(): number;
  close(): void;
}

/** Port 0 is any that is free. */
export async function serve(cluster: Cluster, port: number): Promise<Site> {
  let [visitedAt, visitors] = [Date.now(), 0];

  async function answer({ method, url = "/", headers }: IncomingMessage): Promise<[number, string, string]> {
    const json = (value: unknown): [number, string, string] => [
      200,
      "application/json",
      JSON.stringify(value),
    ];
    // Other sites that are open in the same browser may not press the buttons.
    const isLocal = /^(127\.0\.0\.1|localhost):\d+$/.test(headers.host ?? "");
    if (!isLocal || (method !== "GET" && headers.origin !== `http://${headers.host}`)) {
      return [403, "text/plain", "only the game's own page may ask for this"];
    }
    visitedAt = Date.now();
    const path = url.replace(/\?.*/, "").replace(/^\/$/, "/index.html");
    if (FILES.test(path))
      return [200, TYPES[extname(path)]!, await readFile(new URL(`.${path}`, ROOT), "utf8")];
    if (path === "/nodes") return json(await cluster.nodes());
    if (method === "POST") {
      if (path === "/berth") return json(BERTHS[visitors++ % BERTHS.length]);
      if (path.startsWith("/kill/"))
        return json(await cluster.kill(path.slice("/kill/".length)).then(() => true));
      if (path === "/restart") return json(await cluster.up().then(() => true));
    }
    return [404, "text/plain", "there is no such page"];
  }

  const server = createServer(async (request, response) => {
    const [status, type, body] = await answer(request).catch(
      (error) => [500, "text/plain", `${error}`] as const,
    );
    response
      .writeHead(status, { "content-type": `${type}; charset=utf-8`, "cache-control": "no-store" })
      .end(body);
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return {
    address: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    idleMs: () => Date.now() - visitedAt,
    close: () => server.close().closeAllConnections(),
  };
}
