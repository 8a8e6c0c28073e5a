"""Faults of objects at rest: changed bytes, deletions and temporary 404s."""

from __future__ import annotations

import re
from random import Random
from typing import TYPE_CHECKING

from scatterfit.core.buffers import Buffer
from scatterfit.storage.interface import Location
from simulation.faults import Fault
from simulation.history import Damage

if TYPE_CHECKING:
    from simulation.store import StoredObject
    from simulation.world import World

BACKED_UP_KEY = re.compile(
    r"runs/[^/]+/(spec\.json|result\.json|(manifests|control|backups|replays)/)"
)
MAX_HARMLESS_SECONDS = 4.0
"""A shorter 404 is not recorded as damage, so the checker excuses nothing for it."""


def flip_bit(data: Buffer, random: Random) -> bytes:
    """Change a byte other than 0, since padding is zeros and no checksum covers it."""
    changed = bytearray(data)
    if any(changed):
        while not changed[index := random.randrange(len(changed))]:
            pass
        changed[index] ^= 1 << random.randrange(8)
    return bytes(changed)


class ObjectDamage:
    """With `Fault.seconds`, an object is restored after that time, as an operator would do it."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._random = world.create_random("damage")
        self._damaged_locations: set[Location] = set()
        """The objects that wait to be restored. A second fault would lose their original."""

    def damage_random_object(self, fault: Fault) -> None:
        """Apply `fault` to one of the objects whose key it matches, if there is any."""
        locations = [
            location
            for location in self._world.store.objects
            if fault.matches_key(location.key) and self._is_recoverable(location)
        ]
        if locations:
            self.damage_object(self._random.choice(locations), fault)

    def change_logs(self, fault: Fault) -> None:
        """Overwrite every input file, which gives it another ETag."""
        store = self._world.store
        for location, stored in list(store.objects.items()):
            if location.bucket not in self._world.buckets and self._is_recoverable(location):
                store.write_object(location, stored.data[::-1])
                self._record_damage(location, stored, fault)

    def damage_object(self, location: Location, fault: Fault) -> None:
        objects = self._world.store.objects
        if location not in objects or not self._is_recoverable(location):
            return
        self._world.faults.counts[fault.kind] += 1
        stored = objects[location]
        if fault.kind == "not_found":
            objects[location] = stored._replace(visible_time=self._world.loop.now + fault.seconds)
        elif fault.kind == "deleted_object":
            del objects[location]
        else:
            objects[location] = stored._replace(data=flip_bit(stored.data, self._random))
        if fault.kind != "not_found" or fault.seconds > MAX_HARMLESS_SECONDS:
            self._record_damage(location, stored, fault)

    def _is_recoverable(self, location: Location) -> bool:
        """A record loses only one of its two copies."""
        if location in self._damaged_locations:
            return False
        if not BACKED_UP_KEY.match(location.key):
            return True
        objects = self._world.store.objects
        readable = (stored for stored in objects.values() if self._world.store.is_visible(stored))
        return sum(stored.data == objects[location].data for stored in readable) > 1

    def _record_damage(self, location: Location, original: StoredObject, fault: Fault) -> None:
        objects = self._world.store.objects
        damaged = objects.get(location)

        def restore_object() -> None:
            self._damaged_locations.remove(location)
            if objects.get(location) is damaged:
                objects[location] = original

        self._world.history.damage.append(Damage(key=location.key, time=self._world.loop.now))
        if fault.seconds and fault.kind != "not_found":
            self._damaged_locations.add(location)
            self._world.loop.schedule(fault.seconds, restore_object)
