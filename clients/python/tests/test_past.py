"""Tokens go into the URL of a read, and those of a busy list are long."""

import time
import unittest

from trellis_client.past import NOTHING_SENT, Past


class LongTokens(unittest.TestCase):
    def test_they_are_joined_before_a_proxy_would_refuse_them(self):
        for count in range(1, 40):
            past = Past("")
            for answer in range(count):
                past.answered(NOTHING_SENT, f"{answer:0>400}", shows_list=False)
            text, _ = past.to_send(lambda *_: "joined", time.monotonic() + 60)
            self.assertLess(len(text), 7000)
