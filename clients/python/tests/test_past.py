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


class ForeignEdits(unittest.TestCase):
    def test_a_list_that_was_asked_for_before_one_does_not_hide_it_from_a_repeated_remove(self):
        past = Past("opened")
        _, before = past.to_send(lambda *_: "joined", time.monotonic() + 60)
        past.answered(before, "added", shows_list=False)
        past.take_edit_of("another writer")
        past.answered(before, "older", shows_list=True)
        self.assertEqual(past.place_edit().shown, "added,older")
        past.answered(past.to_send(lambda *_: "joined", time.monotonic() + 60)[1], "newer", shows_list=True)
        self.assertEqual(past.place_edit().shown, "newer")
