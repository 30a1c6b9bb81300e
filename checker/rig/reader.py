"""reader.py mount FILE, or reader.py nbd SOCKET: keeps a file or an export open, and reads from it on request.

Each line of input is an offset and a length. Each line of output is an error number, or 0 and the data in hex.
It is a process of its own, since one with a file open on a paused mount can neither close that nor start a program.
"""
import os
import socket
import struct
import sys
from collections.abc import Callable
from functools import cache, partial

Read = Callable[[int, int], bytes]  # takes a length and an offset

# From the NBD protocol. No library is used, since a client's cache would hide what the server answers.
GREETING, EXPORT_FACTS, REPLY = 18, 10, 16  # lengths in bytes
FIXED_NEWSTYLE_NO_ZEROES, OPTION_EXPORT_NAME, REQUEST_MAGIC = 3, 1, 0x25609513


def open_file(path: str) -> Read:
    return partial(os.pread, os.open(path, os.O_RDONLY))


def open_export(path: str) -> Read:
    server = socket.socket(socket.AF_UNIX)

    def receive(length: int) -> bytes:
        return server.recv(length, socket.MSG_WAITALL)

    def read(length: int, offset: int) -> bytes:
        server.sendall(struct.pack(">IHHQQI", REQUEST_MAGIC, 0, 0, 1, offset, length))
        _, error, _ = struct.unpack(">IIQ", receive(REPLY))
        if error:
            raise OSError(error, "the server refused")
        return receive(length)

    server.connect(path)
    receive(GREETING)
    server.sendall(struct.pack(">I8sII", FIXED_NEWSTYLE_NO_ZEROES, b"IHAVEOPT", OPTION_EXPORT_NAME, 0))
    receive(EXPORT_FACTS)
    return read


def main(way: str, path: str) -> None:
    opened = cache(open_file if way == "mount" else open_export)
    for line in sys.stdin:
        offset, length = map(int, line.split())
        try:
            print(0, opened(path)(length, offset).hex(), flush=True)
        except OSError as error:
            print(error.errno, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
