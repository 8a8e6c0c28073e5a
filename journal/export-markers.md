# Overlapping exports to a URL

## Problem

An export is several objects, and the store has neither a lock, a conditional deletion nor, in the emulator, a conditional
overwrite. Table files are named after their content, so an export may need a file that another export is about to delete.
Pausing one real export showed that the URL can lose its only model.

## Options

Only the last was implemented. The others were rejected by reasoning about a process that pauses before any request.

| Option | Result |
| --- | --- |
| Check the table files after the commit, and upload the missing ones again | A paused deletion can arrive after that check |
| A lock with a lease | A killed export blocks all others for the lease, and a paused holder is unsafe after it |
| Never delete table files | Each export of a billion parameters leaves gigabytes |
| A random value in each table file, so that no name repeats | Safe, but exporting the same model again changes its files, which reloads servers and breaks a running `score` |
| Markers for uploads and for deletions | Chosen |

## Design

An upload stores a marker with its table files, and then lists the deletion markers. A deletion stores its marker, lists the
upload markers, and then reads the tensor file. So the deletion spares the files, or the upload waits. After 30 s the upload fails
and names the marker, which needs a deletion of that same model to be paused or killed. Markers expire after a day on the store's
clock, and an upload checks its own marker before it commits.

`model.json` is replaced with the description in the stored tensor file, until both agree. It was first deleted and created, but
[a delayed deletion removed a later one](bugs/delayed-deletion-removes-description.md). A paused export can still complete either
upload late, so the two can differ until that export's next requests, or until the next export if it is killed just then. No order
of unconditional writes to two keys avoids that.

## Cost

From the code: an export without table files sends about 12 more small requests, and lists nothing. One with table files also
lists its markers and, once, its prefix.
