"""TCP proxies on the loopback interface that hold, reset or throttle the links between named processes."""

import asyncio
import contextlib
import multiprocessing
import threading
from collections.abc import Iterable, Iterator
from multiprocessing.connection import Connection
from typing import Literal

Direction = tuple[str, str]
Mode = Literal["hold", "reset", "throttle"]

THROTTLED_BYTES_PER_SECOND = 400_000
CHUNK_BYTES = 65536


class ProxyServer:
    """Runs in a process of its own, so that the load's threads do not delay it."""

    def __init__(self, commands: Connection):
        self.commands = commands
        self.modes: dict[Direction, Mode] = {}
        self.directions: dict[asyncio.StreamWriter, Direction] = {}

    def run_server(self) -> None:
        asyncio.run(self.serve_commands())

    async def serve_commands(self) -> None:
        while True:
            command = await asyncio.to_thread(self.commands.recv)
            if isinstance(command, dict):
                self.modes = command
                for writer, direction in self.directions.items():
                    if self.modes.get(direction) == "reset":
                        writer.transport.abort()
            else:
                await self.start_listener(*command)
            self.commands.send(None)

    async def start_listener(self, direction: Direction, listen_port: int, target_port: int) -> None:
        async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                if self.modes.get(direction) != "reset":
                    target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
                    await asyncio.gather(
                        self.copy_stream(direction, reader, target_writer),
                        self.copy_stream(direction[::-1], target_reader, writer),
                    )

        await asyncio.start_server(handle_connection, "127.0.0.1", listen_port)

    async def copy_stream(self, direction: Direction, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.directions[writer] = direction
        with contextlib.suppress(OSError):
            while True:
                data = await reader.read(CHUNK_BYTES)
                # The end of the stream is held too.
                while self.modes.get(direction) == "hold":
                    await asyncio.sleep(0.05)
                if not data or writer.is_closing():
                    break
                if self.modes.get(direction) == "throttle":
                    await asyncio.sleep(len(data) / THROTTLED_BYTES_PER_SECOND)
                writer.write(data)
                await writer.drain()
        del self.directions[writer]
        writer.close()


class LinkProxy:
    """The thread-safe handle of a ProxyServer."""

    def __init__(self, cleanups: contextlib.ExitStack):
        self.commands, server_end = multiprocessing.Pipe()
        process = multiprocessing.Process(target=ProxyServer(server_end).run_server)
        process.start()
        server_end.close()
        cleanups.callback(process.kill)
        self.lock = threading.Lock()
        self.rules: list[dict[Direction, Mode]] = []

    def add_route(self, source: str, destination: str, listen_port: int, target_port: int) -> None:
        with self.lock:
            self.send_command(((source, destination), listen_port, target_port))

    @contextlib.contextmanager
    def apply_mode(self, mode: Mode, directions: Iterable[Direction]) -> Iterator[None]:
        rule = dict.fromkeys(directions, mode)
        with self.lock:
            self.rules.append(rule)
            self.send_rules()
        yield
        with self.lock:
            self.rules.remove(rule)
            self.send_rules()

    def send_rules(self) -> None:
        self.send_command({direction: mode for rule in self.rules for direction, mode in rule.items()})

    def send_command(self, command: object) -> None:
        self.commands.send(command)
        self.commands.recv()
