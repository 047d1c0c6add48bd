#!/usr/bin/env python3
"""Forwards loopback ports with the round trip and the TCP window of a distant host. Arguments: PORT:TARGET_PORT ..."""

import asyncio
import contextlib
import functools
import sys

ROUND_TRIP_SECONDS = 0.143
# What Linux's default buffers allow in flight.
WINDOW_BYTES = 3 << 20


async def forward_bytes(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    acknowledged_sizes: asyncio.Queue[int] = asyncio.Queue()
    free_bytes = WINDOW_BYTES

    def deliver_chunk(chunk: bytes) -> None:
        if not target.is_closing():
            target.write(chunk)

    with contextlib.suppress(ConnectionError):
        while chunk := await source.read(free_bytes):
            free_bytes -= len(chunk)
            loop.call_later(ROUND_TRIP_SECONDS / 2, deliver_chunk, chunk)
            loop.call_later(ROUND_TRIP_SECONDS, acknowledged_sizes.put_nowait, len(chunk))
            while free_bytes == 0 or not acknowledged_sizes.empty():
                free_bytes += await acknowledged_sizes.get()
            await target.drain()
    loop.call_later(ROUND_TRIP_SECONDS, target.close)


async def serve_connection(target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    await asyncio.sleep(ROUND_TRIP_SECONDS)
    target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port, limit=1 << 18)
    await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))


async def serve_ports() -> None:
    for port, target_port in (argument.split(":") for argument in sys.argv[1:]):
        await asyncio.start_server(functools.partial(serve_connection, int(target_port)), "127.0.0.1", int(port))
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(serve_ports())
