"""The edits that a caller may make again under their ids, in any session of one client.

With its session's newer token, such a repeat would take what has been added since the first call.
"""

from collections import OrderedDict

from .sealed import Edit, takes

MAX_REMEMBERED = 10_000

Key = tuple[str | None, str | None, str]


class FirstCopies:
    def __init__(self) -> None:
        self._copies: dict[Key, Edit] = {}
        # Oldest first. Increases are counted apart, so that they crowd out no edit that takes something.
        self._increases: OrderedDict[Key, None] = OrderedDict()
        self._others: OrderedDict[Key, None] = OrderedDict()
        self._answered: set[Key] = set()

    def get(self, repeat: Edit) -> Edit | None:
        return self._copies.get(_key(repeat))

    def remember(self, edit: Edit) -> None:
        keys = self._increases if takes(edit) == "nothing" else self._others
        self._copies[_key(edit)], keys[_key(edit)] = edit, None
        if len(keys) > MAX_REMEMBERED:
            self.forget(self._copies[next(iter(keys))])

    def note_answer(self, edit: Edit) -> None:
        if _key(edit) in self._copies:
            self._answered.add(_key(edit))

    def is_answered(self, edit: Edit) -> bool:
        return _key(edit) in self._answered

    def forget(self, edit: Edit) -> None:
        for keys in self._copies, self._increases, self._others:
            keys.pop(_key(edit), None)
        self._answered.discard(_key(edit))


def _key(edit: Edit) -> Key:
    return edit.get("list"), edit.get("counter"), edit["id"]
