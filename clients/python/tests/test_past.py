"""Tokens go into the URL of a read, and those of a busy list are long."""

import unittest
from unittest.mock import AsyncMock

from trellis_client.past import NOTHING_SENT, Past


class LongTokens(unittest.IsolatedAsyncioTestCase):
    async def test_they_are_joined_before_a_proxy_would_refuse_them(self):
        for count in range(1, 40):
            past = Past("")
            for answer in range(count):
                await past.answered(NOTHING_SENT, f"{answer:0>400}", shows_list=False)
            text, _ = await past.to_send(AsyncMock(return_value="joined"))
            self.assertLess(len(text), 7000)
