"""What every client must do for an app's back end: erasing, the feed of receipts, and watching many lists."""

from collections.abc import Callable
from typing import Any

from demo import eventually
from driver import Session, without_nulls


class Apps:
    """Mixed into the suite, whose helpers it uses."""

    name: str
    open: Callable[..., Session]

    def test_an_erase_takes_the_list_its_outcomes_and_its_receipts(self) -> None:
        ann = self.open("west")
        ann.add("milk", 2), ann.checkout("ann", 0), ann.add("tea", 1), ann.put(None, "title", "Picnic")
        won, late = ann.claim("tea", "ann"), ann.prepare({"op": "add", "item": "jam"})
        ann.send(late)
        erased = ann.erase()
        self.assertEqual((erased["outcome"]["verdict"], erased["outcome"]["round"]), ("erased", 1))
        ann.add("soap", 1)
        elsewhere = self.open("east", token=ann.token())
        elsewhere.send(late)
        elsewhere.read()
        self.assertEqual(elsewhere.erase(id=erased["id"])["outcome"], erased["outcome"])
        self.assertEqual(self.unknown("outcome_erased", lambda: elsewhere.claim("tea", "ann", id=won["id"])).id, won["id"])
        self.unknown("outcome_erased", lambda: elsewhere.outcome(won["id"]))
        with self.refused("outcome_erased"):
            elsewhere.receipt(0)
        self.assertEqual(elsewhere.read()["list"], {"items": {"soap": 1}, "claims": {}, "round": 2, "position": 3})

    def test_the_feed_gives_every_receipt_in_one_of_its_parts_to_whoever_has_the_cursor(self) -> None:
        first = self.open("west")
        lists = [first.driver.open(f"{self.name}/{number}") for number in range(6)]
        cursors, fed, due = {"1/2": "", "2/2": ""}, {}, {}

        def has_read_all(reader: Session) -> bool:
            for part, cursor in cursors.items():
                page = reader.receipts(cursor=cursor, part=part)
                cursors[part] = page["cursor"]
                for receipt in (it for it in page["receipts"] if it["list"].startswith(self.name)):
                    fed.setdefault(receipt["list"], []).append(without_nulls(receipt))
            return sum(map(len, fed.values())) >= sum(map(len, due.values()))

        for round, reader in enumerate([first, self.open("east")]):
            for each in lists:
                each.add("milk", 1)
                checkout = {"shopper": "ann", "outcome": each.checkout("ann", round)["outcome"]}
                due.setdefault(each.name, []).append({"list": each.name, "round": round, "checkout": checkout})
            eventually("the feed has every receipt", lambda reader=reader: has_read_all(reader))
            self.assertEqual(fed, due)

        def is_fed_without_its_text() -> bool:
            cursors.update(dict.fromkeys(cursors, ""))
            fed.clear()
            eventually("the feed has them again", lambda: has_read_all(first))
            return fed == {**due, lists[0].name: [{"list": lists[0].name, "round": round} for round in range(2)]}

        lists[0].erase()
        eventually("the feed gives only the list and the round", is_fed_without_its_text)
        for bad in {"cursor": "nonsense"}, {"part": "3/2"}, {"wait_s": 51}:
            with self.refused("invalid"):
                first.receipts(**bad)

    def test_one_watch_follows_many_lists_through_the_loss_of_its_node(self) -> None:
        first = self.open("west", "central")
        lists = [first.driver.open(f"{self.name}/{number}") for number in range(30)]
        shown: dict[str, Any] = {}

        def await_everywhere(items: dict[str, int]) -> None:
            while any(shown.get(each.name, {}).get("items") != items for each in lists):
                news = first.next_of(*(each.number for each in lists))
                shown[news["name"]] = news["shown"]["list"]

        await_everywhere({})
        for each in lists:
            each.add("milk", 1)
        await_everywhere({"milk": 1})
        for each in lists:
            each.read(ordered=True)
        self.disturb().kill("west")
        for each in lists:
            each.add("milk", 1)
        # Nothing that it gives is older than what the list's own session has been told.
        self.assertEqual(first.next_of(*(each.number for each in lists))["shown"]["list"]["items"], {"milk": 2})
        shown.clear()
        for each in lists:
            each.add("tea", 1)
        await_everywhere({"milk": 2, "tea": 1})
