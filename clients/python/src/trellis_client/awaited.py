"""The queued edits that a call was still waiting for when it ended in Unknown.

They had no ids yet, so its first copy has `QUEUED` in its `after`. No copy is sent until their ids have replaced that.
"""

from collections import OrderedDict

from .backlog import Pending, wait_until_ended
from .errors import Failed
from .first_copies import MAX_REMEMBERED
from .sealed import MAX_AFTER, Edit, takes

QUEUED = "queued"


def lacks_ids(edit: Edit) -> bool:
    return QUEUED in edit.get("after", [])


class Awaited:
    def __init__(self) -> None:
        self._ahead: OrderedDict[tuple[str, str], list[Pending]] = OrderedDict()

    def remember(self, edit: Edit, ahead: list[Pending]) -> Edit:
        """Gives the first copy."""
        self._ahead[edit["list"], edit["id"]] = ahead
        if len(self._ahead) > MAX_REMEMBERED:
            self._ahead.popitem(last=False)
        return {**edit, "after": [*edit.get("after", []), QUEUED]}

    def with_ids(self, edit: Edit) -> Edit:
        """It stays as it is unless they have all been answered or have failed."""
        if not (ahead := self._ahead_of(edit)) or any(it.is_abandoned or not it.ended.is_set() for it in ahead):
            return edit
        after = [id for id in dict.fromkeys([*edit["after"], *(it.id for it in ahead)]) if id not in ("", QUEUED)]
        return {**edit, "after": after} if len(after) <= MAX_AFTER else edit

    async def to_send(self, edit: Edit, until: float) -> Edit:
        await wait_until_ended(self._ahead_of(edit), until)
        if lacks_ids(edit := self.with_ids(edit)):
            if takes(edit) == "nothing":
                # An increase takes nothing, so it is not refused. It may then be concurrent with the queued decrease.
                return {**edit, "after": [id for id in edit["after"] if id != QUEUED]}
            raise Failed("stale_token", "this client cannot tell which edits this one had waited for; read the list, and decide again")
        return edit

    def _ahead_of(self, edit: Edit) -> list[Pending]:
        return self._ahead.get((edit["list"], edit["id"]), []) if lacks_ids(edit) else []
