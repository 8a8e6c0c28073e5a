"""Damage to stored objects."""

import asyncio

from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location

DAMAGE_ACTIONS = ("corrupt", "delete")


async def damage_object(client, location, action):
    """Flip one bit in the middle of an existing object, or delete it."""
    data = bytearray(await client.get(location))
    if action == "delete":
        await client.delete([location])
    else:
        data[len(data) // 2] ^= 1
        await client.put(location, bytes(data))


def list_locations(platform, prefix, min_size=0):
    connection = Connection(platform)
    return [
        Location(bucket, info.key)
        for bucket in connection.buckets
        for info in asyncio.run(connection.client.list_objects(Location(bucket, prefix)))
        if info.size >= min_size
    ]


def damage_objects(platform, prefix, action):
    """Damage all objects under `prefix`. An empty one cannot be corrupted."""
    locations = list_locations(platform, prefix, min_size=int(action == "corrupt"))
    assert locations
    client = Connection(platform).client
    for location in locations:
        asyncio.run(damage_object(client, location, action))
