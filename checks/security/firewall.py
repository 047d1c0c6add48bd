"""TCP relays that stand at the validators' announced addresses, and admit only one source host."""

import contextlib
import socket
import socketserver
import threading


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class Firewall(socketserver.ThreadingTCPServer):
    """Listens on 127.0.0.1, and counts the admitted and the rejected connections."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, port: int, target: tuple[str, int], admitted_host: str):
        super().__init__(("127.0.0.1", port), socketserver.BaseRequestHandler)
        self.target = target
        self.admitted_host = admitted_host
        self.source_hosts: list[str] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: socket.socket | tuple[bytes, socket.socket], client_address: tuple[str, int]) -> None:
        assert isinstance(request, socket.socket)
        self.source_hosts.append(client_address[0])
        if client_address[0] == self.admitted_host:
            with contextlib.suppress(OSError), socket.create_connection(self.target) as upstream:
                threading.Thread(target=copy_bytes, args=(upstream, request), daemon=True).start()
                copy_bytes(request, upstream)

    def count_admitted(self) -> int:
        return self.source_hosts.count(self.admitted_host)

    def count_rejected(self) -> int:
        return sum(host != self.admitted_host for host in self.source_hosts)

    def stop_server(self) -> None:
        self.shutdown()
        self.server_close()
