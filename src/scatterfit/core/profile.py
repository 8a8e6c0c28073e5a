"""The stored form of what tasks have counted. `data/profile/` computes and decodes it."""

from typing import Any

InputProfile = dict[str, Any]
"""The JSON value of each `ProfileMember` by its name. A member that counted nothing is absent."""
