"""A caller who gave no id is never told `stale_token`, since the library cures that."""

import time
import unittest
from unittest.mock import Mock

from trellis_client.errors import Failed
from trellis_client.retry import Attempts, Call


class StaleTokenAtTheDeadline(unittest.IsolatedAsyncioTestCase):
    async def test_it_is_reported_only_under_the_callers_id(self):
        for is_given, due in (False, "no_replica"), (True, "stale_token"):
            call = Call("home", "edit", time.monotonic(), is_given=is_given, node=Mock(), edit={"op": "remove", "item": "milk"})
            with self.assertRaises(Failed) as raised:
                await Attempts(Mock(nodes=[]), call).failed(Failed("stale_token", "", token="fresh"))
            self.assertEqual(raised.exception.code, due)
