"""Keeps machines in step, though none can tell another what to do.

Each one posts notes on a board of its own, which the others can only read. At a meeting, the first machine reads
everybody's note and posts them together, and the rest read that. What a machine does next is in its own plan.
"""

import http.client
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# A read of a note that is not there yet waits this long, so that waiting machines send next to nothing during a run.
HOLD_S = 10
# How long a machine may take to start, and how long it may be out of reach after that.
START_WITHIN_S = 300
SILENT_FOR_S = 30
# How long the first machine may still show the board of an earlier series, which it leaves last.
LINGERS_FOR_S = 5


class OutOfStep(Exception):
    """The machines cannot go on together."""


def get(host: str, port: int, path: str, timeout_s: float) -> tuple[int, bytes]:
    """The status and the body. It goes through no proxy, whatever the environment says."""
    connection = http.client.HTTPConnection(host, port, timeout=timeout_s)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read()
    except http.client.HTTPException as error:
        raise OSError(f"it does not speak HTTP: {error!r}") from error
    finally:
        connection.close()


class Board(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, address, fingerprint):
        super().__init__(address, Reading)
        self.fingerprint, self.notes, self.posted = fingerprint, {}, threading.Condition()

    def post(self, name, note):
        with self.posted:
            self.notes[name] = note
            self.posted.notify_all()

    def handle_error(self, request, client_address):
        """A reader that hung up will ask again."""


class Reading(BaseHTTPRequestHandler):
    def do_GET(self):
        board = self.server
        fingerprint, _, name = self.path[1:].partition("/")
        status, note = 409, b""
        if fingerprint == board.fingerprint:
            with board.posted:
                board.posted.wait_for(lambda: name in board.notes, HOLD_S)
                status, note = (200, board.notes[name]) if name in board.notes else (404, b"")
        self.send_response(status)
        self.send_header("Content-Length", str(len(note)))
        self.end_headers()
        self.wfile.write(note)

    def log_message(self, *_):
        pass


class Lockstep:
    def __init__(self, hosts, index, port, fingerprint):
        self.hosts, self.index, self.port, self.patience_s = hosts, index, port, START_WITHIN_S
        try:
            # In a rehearsal the machines are loopback addresses, and each must keep to its own.
            self.board = Board((hosts[index] if hosts[index].startswith("127.") else "", port), fingerprint)
        except OSError as error:
            raise OutOfStep(f"cannot listen on port {port}: {error}. Stop the earlier run.py, or change --port")
        threading.Thread(target=self.board.serve_forever, daemon=True).start()

    def read(self, host, name, patience_s=None):
        """Waits for a note, for as long as that machine answers."""
        heard_at, differs_since = time.monotonic(), None
        while differs_since is None or (self.index != 0 and time.monotonic() - differs_since < LINGERS_FOR_S):
            try:
                status, note = get(host, self.port, f"/{self.board.fingerprint}/{name}", HOLD_S + SILENT_FOR_S)
            except OSError as error:
                if time.monotonic() - heard_at >= (self.patience_s if patience_s is None else patience_s):
                    raise OutOfStep(f"{host} does not answer ({error}): see what run.py printed there")
                time.sleep(0.2)
                continue
            if status == 200:
                return note
            heard_at = time.monotonic()
            differs_since = None if status == 404 else differs_since or heard_at
            if differs_since:
                time.sleep(0.2)
        raise OutOfStep(f"{host} has other runs in mind: give all machines the same flags, but for --index")

    def meet(self, name, note=None):
        """Returns once every machine has come this far, with the note of each."""
        self.board.post(name, json.dumps(note).encode())
        if self.index == 0:
            notes = [json.loads(self.read(host, name)) for host in self.hosts]
            self.board.post(f"{name}/all", json.dumps(notes).encode())
        else:
            notes = json.loads(self.read(self.hosts[0], f"{name}/all"))
        self.patience_s = SILENT_FOR_S
        return notes

    def part(self):
        """The first machine leaves last, since the others may still have to read of the last meeting."""
        def await_leaving(host):
            try:
                self.read(host, "never", patience_s=0)
            except OutOfStep:
                pass

        if self.index == 0:
            with ThreadPoolExecutor() as pool:
                list(pool.map(await_leaving, self.hosts[1:]))
