"""delay_line.py CONFIG COPY N: a slow path between one client and a development cluster.

COPY becomes a config that reaches the nodes through this process. The first connection to get as far as its Nth call
after the handshake stalls there, so the client gives up on it and asks another node. When the file COPY.go appears,
that TLS record is delivered late. COPY.held holds the record's length. Nothing is read, changed or repeated.
"""
import contextlib
import json
import os
import socket
import sys
import threading
import time

HANDSHAKE = 3  # encrypted records that a client sends in a full handshake
BARE = 5 + 12 + 17  # the length of a record whose frame has no body: a ping or a cancellation
APPLICATION_DATA = 23  # the type of an encrypted record


class DelayLine:
    def __init__(self, copy: str, nth: int) -> None:
        self.copy, self.nth = copy, nth
        self.first = threading.Lock()  # taken by the one connection that is held up

    def serve(self, listener: socket.socket, address: tuple[str, int]) -> None:
        while True:
            threading.Thread(target=self.pass_requests, args=(listener.accept()[0], address), daemon=True).start()

    def pass_requests(self, client: socket.socket, address: tuple[str, int]) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(address) as node:
            node.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pass_answers, args=(node, client), daemon=True).start()
            with client.makefile("rb") as stream:
                count = 0
                while len(head := stream.read(5)) == 5:
                    record = head + stream.read(int.from_bytes(head[3:], "big"))
                    counts = head[0] == APPLICATION_DATA and (count < HANDSHAKE or len(record) > BARE)
                    count += counts
                    if counts and count == HANDSHAKE + self.nth and self.first.acquire(blocking=False):
                        self.deliver_late(node, record)
                        break
                    node.sendall(record)
            node.shutdown(socket.SHUT_RDWR)

    def deliver_late(self, node: socket.socket, record: bytes) -> None:
        publish(self.copy + ".held", str(len(record)))
        while not os.path.exists(self.copy + ".go"):
            time.sleep(0.05)
        node.sendall(record)
        time.sleep(3)


def pass_answers(node: socket.socket, client: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := node.recv(65536):
            with contextlib.suppress(OSError):  # the node must not notice that the client has gone
                client.sendall(data)
        client.shutdown(socket.SHUT_RDWR)


def publish(path: str, text: str) -> None:
    """Makes a private file appear whole."""
    with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(text)
    os.rename(path + ".new", path)


def main(original: str, copy: str, nth: str) -> None:
    with open(original) as file:
        config = json.load(file)
    line = DelayLine(copy, int(nth))
    for entry in config["map"]["nodes"]:
        host, port = entry["address"].rsplit(":", 1)
        listener = socket.create_server(("127.0.0.1", 0))
        entry["address"] = f"127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=line.serve, args=(listener, (host, int(port))), daemon=True).start()
    config["map"]["version"] += 1000  # so that the client keeps to these addresses
    publish(copy, json.dumps(config))
    while os.path.exists(copy):  # it ends with the run's folder
        time.sleep(0.2)


if __name__ == "__main__":
    main(*sys.argv[1:])
