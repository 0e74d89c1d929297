#!/usr/bin/env python3
"""delay.py IP FILE: passes what comes to IP:7013 on to IP:7003, late.

FILE holds [least, most, share]. That share of the connections holds what it gets, either way, for so many seconds. What is
held is still delivered after its sender has hung up, so it can arrive long after what a newer connection has carried.
"""

import asyncio
import contextlib
import json
import random
import sys
import time

ip, path = sys.argv[1:]
rule = [0, 0, 0]


async def carry(reader, writer, lot):
    held = asyncio.Queue()

    async def deliver():
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (item := await held.get())[1]:
                if (wait := item[0] - time.monotonic()) > 0:
                    await asyncio.sleep(wait)
                if writer.is_closing():
                    break
                writer.write(item[1])

    delivery = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            held.put_nowait((time.monotonic() + random.uniform(*rule[:2]) * (lot < rule[2]), data))
    held.put_nowait((0, b""))
    await delivery


async def serve(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        node_reader, node_writer = await asyncio.open_connection(ip, 7003)
        lot = random.random()
        await asyncio.gather(carry(reader, node_writer, lot), carry(node_reader, writer, random.choice([lot, 1])))


async def main():
    await asyncio.start_server(serve, "0.0.0.0", 7013)  # The address may not be there yet.
    for _ in range(18_000):
        with contextlib.suppress(OSError, ValueError), open(path) as file:
            rule[:] = json.load(file)
        await asyncio.sleep(0.05)


asyncio.run(main())
