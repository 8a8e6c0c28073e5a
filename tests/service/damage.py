"""Damage to stored objects."""

DAMAGE_ACTIONS = ("corrupt", "delete")


async def damage_object(client, location, action):
    """Flip one bit in the middle of an existing object, or delete it."""
    data = bytearray(await client.get(location))
    if action == "delete":
        await client.delete([location])
    else:
        data[len(data) // 2] ^= 1
        await client.put(location, bytes(data))
