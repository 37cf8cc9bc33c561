"""The edits that a caller may make again under their ids, in any session of one client.

With its session's newer token, such a repeat would take what has been added since the first call.
"""

from collections import OrderedDict

from .sealed import Edit

MAX_REMEMBERED = 10_000

Key = tuple[str | None, str | None, str]


class FirstCopies:
    def __init__(self) -> None:
        self._copies: OrderedDict[Key, Edit] = OrderedDict()
        self._answered: set[Key] = set()

    def get(self, repeat: Edit) -> Edit | None:
        return self._copies.get(_key(repeat))

    def remember(self, edit: Edit) -> None:
        self._copies[_key(edit)] = edit
        if len(self._copies) > MAX_REMEMBERED:
            self._answered.discard(self._copies.popitem(last=False)[0])

    def note_answer(self, edit: Edit) -> None:
        if _key(edit) in self._copies:
            self._answered.add(_key(edit))

    def is_answered(self, edit: Edit) -> bool:
        return _key(edit) in self._answered

    def forget(self, edit: Edit) -> None:
        self._copies.pop(_key(edit), None)
        self._answered.discard(_key(edit))


def _key(edit: Edit) -> Key:
    return edit.get("list"), edit.get("counter"), edit["id"]
