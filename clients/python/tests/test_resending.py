import unittest

from trellis_client.resending import ByItem, copy_of
from trellis_client.unanswered import Entry


def queued(number: int, by: int) -> Entry:
    return Entry({"op": "change", "item": "milk", "by": by, "id": str(number)}, number=number, seen_at=number, saw=number - 1)


class Resending(unittest.TestCase):
    def test_only_two_queued_increases_do_not_name_each_other(self) -> None:
        resent = ByItem([queued(1, 5), queued(2, -1)])
        self.assertEqual(copy_of(queued(3, 1), resent, "")["after"], ["2"])
        self.assertEqual(copy_of(queued(3, -1), resent, "")["after"], ["1", "2"])
