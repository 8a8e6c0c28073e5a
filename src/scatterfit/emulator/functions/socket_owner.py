"""The user at the other end of a loopback TCP connection, from sock_diag(7).

`/proc/net/tcp` is only the fallback, because reading it takes time for each socket of the machine.
"""

import functools
import os
import socket
import struct
import sys
from collections.abc import Callable
from pathlib import Path

_Address = tuple[str, int]
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_TABLE_READ_COUNT = 5
_ALL_STATES = 2**32 - 1
_NO_COOKIE = 2**64 - 1
_HEADER = struct.Struct("=IHH8x")
"""`nlmsghdr`: the length, type and flags."""
_SOCKET_ID = struct.Struct("!HH16s16s")
"""The start of `inet_diag_sockid`: both ports and both addresses."""
_REQUEST = struct.Struct(f"=BB2xI{_SOCKET_ID.size}s4xQ")
"""`inet_diag_req_v2`: the family, protocol, states, socket id and cookie."""
_RESPONSE = struct.Struct("=64xII")
"""`inet_diag_msg`: the user id and the inode number, which is 0 for a closed socket."""


def is_own_connection(client: _Address, server: _Address) -> bool:
    """Return whether this user owns the client's socket, or True if the kernel names no owners."""
    if has_socket_diagnostics():
        return _find_owner(client, server) == os.geteuid()
    return not has_socket_table() or _find_owner_in_table(client, server) == os.geteuid()


@functools.cache
def has_socket_diagnostics() -> bool:
    return _finds_own_socket(_find_owner)


@functools.cache
def has_socket_table() -> bool:
    return _finds_own_socket(_find_owner_in_table)


def _finds_own_socket(find_owner: Callable[[_Address, _Address], int | None]) -> bool:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        try:
            return find_owner(listener.getsockname(), ("0.0.0.0", 0)) == os.geteuid()
        except OSError:
            return False


def _find_owner_in_table(local: _Address, remote: _Address) -> int | None:
    """Like `_find_owner`. A read can skip a line while other sockets close, so it is repeated."""
    addresses = [
        f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{port:04X}"
        for host, port in (local, remote)
    ]
    for _ in range(_TABLE_READ_COUNT):
        for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines()):
            if fields[1:3] == addresses and int(fields[9]):  # A closed socket has no inode.
                return int(fields[7])
    return None


def _find_owner(local: _Address, remote: _Address) -> int | None:
    """Return the user id of the open socket with these addresses, if there is one."""
    hosts = socket.inet_aton(local[0]), socket.inet_aton(remote[0])
    socket_id = _SOCKET_ID.pack(local[1], remote[1], *hosts)
    request = _REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, _ALL_STATES, socket_id, _NO_COOKIE)
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        response = netlink.recv(8192)
    if _HEADER.unpack_from(response)[1] != _SOCK_DIAG_BY_FAMILY:
        return None
    user_id, inode_number = _RESPONSE.unpack_from(response, _HEADER.size)
    return int(user_id) if inode_number else None
