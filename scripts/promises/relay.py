"""A slow link between one client and the coordinators."""

import contextlib
import re
import socket
import threading
import time

BYTES_PER_S = 125_000
PIECE_BYTES = 4096


def slow_profile(source, target):
    """Copies a profile, with a relay in the place of each coordinator."""
    def relayed(addresses):
        return re.sub(r"127\.0\.0\.1:(\d+)", lambda it: f"127.0.0.1:{relay(int(it[1]))}", addresses[0])
    text, parties = re.subn(r"coordinators = \[[^\]]*\]", relayed, source.read_text())
    assert parties == 3
    target.write_text(text)


def relay(port):
    listener = socket.create_server(("127.0.0.1", 0))

    def accept():
        while True:
            threading.Thread(target=join, args=[listener.accept()[0], port], daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def join(near, port):
    with near, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as far:
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        back = threading.Thread(target=carry, args=[far, near], daemon=True)
        back.start()
        carry(near, far)
        back.join()


def carry(source, target):
    with contextlib.suppress(OSError):
        while piece := source.recv(PIECE_BYTES):
            time.sleep(len(piece) / BYTES_PER_S)
            target.sendall(piece)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)
