"""Reserves a TCP port for listeners that are created later, also by other processes."""

import socket
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def reserve_port(host: str, port: int = 0) -> Iterator[int]:
    """Yield `port`, or a free port if it is 0. Raise `OSError` if a server listens on it.

    The socket is bound but does not listen. So Linux assigns the port to no other socket, and
    still lets a server with `SO_REUSEADDR` bind it by number.
    """
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((host, port))
        yield reservation.getsockname()[1]
