"""The plain calls that a prepared edit waits for. Its text carries them, since after a crash nobody else could send them.

Their texts are parts of its token. A library that knows nothing of them passes them on, and a node skips them.
Each may name all before it. So its `after` may begin with `k:n`, which stands for the first n ids in that of call k.
"""

import re

from .parts import joined
from .sealed import PREFIX, Edit, parse, takes, to_text, without


def pack(edit: Edit, calls: list[Edit]) -> str:
    texts = []
    latest: dict[tuple[str, bool], int] = {}
    for number, call in enumerate(calls):
        if after := call.get("after"):
            kind = after[0], takes(call) == "nothing"
            if (like := latest.get(kind)) is not None:
                shared = _shared(after, calls[like]["after"])
                after = [f"{like}:{shared}", *after[shared:]]
            latest[kind] = number
        texts.append(to_text({**call, "after": after}))
    return to_text({**edit, "token": joined([edit["token"], *texts])})


def unpack(prepared: Edit) -> tuple[Edit, list[Edit]]:
    """Some stored texts have their calls in `earlier`."""
    parts, earlier = str(prepared["token"] or "").split(","), prepared.get("earlier")
    calls: list[Edit] = []
    for call in filter(None, (parse(str(text)) for text in (earlier if isinstance(earlier, list) else parts))):
        after = call.get("after")
        if after and (short := re.fullmatch(r"(\d+):(\d+)", str(after[0]))) and int(short[1]) < len(calls):
            call["after"] = calls[int(short[1])].get("after", [])[: int(short[2])] + after[1:]
        calls.append(call)
    return {**without(prepared, ("earlier",)), "token": joined(it for it in parts if not it.startswith(PREFIX))}, calls


def _shared(one: list[str], other: list[str]) -> int:
    return next((at for at, (a, b) in enumerate(zip(one, other, strict=False)) if a != b), min(len(one), len(other)))
