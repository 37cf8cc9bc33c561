import unittest

from trellis_client.resending import ByItem, copy_of, needed
from trellis_client.unanswered import Entry


def queued(number: int, by: int) -> Entry:
    return Entry({"op": "change", "item": "milk", "by": by, "id": str(number)}, number=number, seen_at=number, saw=number - 1)


class Resending(unittest.TestCase):
    def test_only_two_queued_increases_do_not_name_each_other(self) -> None:
        resent = ByItem([queued(1, 5), queued(2, -1)])
        self.assertEqual(copy_of(queued(3, 1), resent, "")["after"], ["2"])
        self.assertEqual(copy_of(queued(3, -1), resent, "")["after"], ["1", "2"])

    def test_a_removed_add_is_sent_again_only_if_an_edit_names_it(self) -> None:
        add, remove = queued(1, 5), Entry({"op": "remove", "item": "milk", "id": "2"}, knew=1, number=2, seen_at=2)
        text = Entry({"op": "add", "item": "milk", "id": "3", "after": ["1"]})
        self.assertEqual(needed([add, remove], ByItem([remove]), []), [remove])
        self.assertEqual(needed([add, remove], ByItem([remove]), [text]), [add, remove])
