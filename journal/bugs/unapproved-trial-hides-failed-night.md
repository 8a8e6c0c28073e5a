# Unapproved trial hides failed night

**Found by:** a model that fixed related bugs.

**Symptom:** A refused or failed night is repeated with `registry.require_approval`.
`schedules --check` exits with 0, though no new model is served.

**Cause:** `awaiting_approval` counts as a good outcome.

**Status:** open. A change was undone, because an existing test requires that outcome.

**Test:** None.
