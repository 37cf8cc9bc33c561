"""The ids that make a retry safe."""

import secrets
import time
import uuid


def new_id() -> str:
    """A fresh UUIDv7. Store one before a call if you must be able to settle that call after a crash."""
    millis = time.time_ns() // 1_000_000
    version, variant = 7, 0b10
    bits = millis << 80 | version << 76 | secrets.randbits(12) << 64 | variant << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))
