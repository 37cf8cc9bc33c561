"""What the faults were at each moment, and what they excuse."""

import bisect, dataclasses, functools
from typing import Any
from record import NEVER

COPIED_WITHIN_S = 3  # Two running nodes that have had a link for this long are taken to have copied each other's new edits.
REJOINED_WITHIN_S = 6  # A restarted node that has had enough others in reach for this long has to count again.
TOLD_WITHIN_S = 10  # By then `accept-loss` has told every node, and they have told each other.
BARRED_WITHIN_S = 80  # `accept-loss` has waited out its minute by then. One that hangs excuses no later id.
BEARABLE_LOSS = 5  # In percent. A link that loses more may work, but nothing is demanded of it.
CHANGES = {
    "member",
    "gone",
    "start",
    "serving",
    "kill",
    "stop",
    "exit",
    "pause",
    "resume",
    "cut",
    "heal",
    "reset",
    "loss",
    "narrow",
    "starve",
    "feed",
    "disk",
    "page",
    "full",
    "room",
    "clock",
    "time",
    "add",
    "remove",
}


def region(node):
    return node.split("-")[0]


def rotten(harm):
    """The nodes whose disks rotted in this harm. Its others got old or empty ones."""
    return harm["nodes"] if harm["kind"].startswith("rot") else harm.get("rotten", [])


def unrepaired(events: list[dict[str, Any]]) -> set[str]:
    """The nodes whose disks were harmed since the last rest, and have not been seen to make up for it. Rot may show only at a later start."""
    nodes: set[str] = set()
    rotted: set[str] = set()
    for event in events:
        if event["what"] == "rest":
            nodes, rotted = set(), set()
        elif event["what"] == "disk":
            nodes, rotted = nodes | set(event["nodes"]), rotted | set(rotten(event))
        elif event["what"] == "repaired":
            nodes -= set(event["nodes"])
        elif event["what"] in ("kill", "stop", "exit"):
            nodes |= rotted & set(event["nodes"])
    return nodes


@dataclasses.dataclass(frozen=True)
class State:
    """How things stood between two changes."""

    start: float = 0
    end: float = NEVER
    members: frozenset = frozenset()
    running: frozenset = frozenset()
    serving: frozenset = frozenset()
    paused: frozenset = frozenset()
    blocked: frozenset = frozenset()
    wrong_clocks: frozenset = frozenset()
    full: frozenset = frozenset()
    starved: frozenset = frozenset()
    flaky: frozenset = frozenset()
    narrow: frozenset = frozenset()

    def after(self, event):
        what, nodes = event["what"], frozenset(event["nodes"])
        if what == "member":
            return {"members": self.members | nodes}
        if what == "gone":
            return {"members": self.members - nodes}
        if what == "start":
            return {"running": self.running | nodes}
        if what == "serving":
            return {"serving": self.serving | nodes}
        if what in ("kill", "stop", "exit"):
            return {"running": self.running - nodes, "serving": self.serving - nodes, "paused": self.paused - nodes}
        if what in ("pause", "resume"):
            return {"paused": self.paused | nodes if what == "pause" else self.paused - nodes}
        if what in ("cut", "heal"):
            return {"blocked": frozenset(map(tuple, event["links"]))}
        if what in ("full", "room"):
            return {"full": self.full | nodes if what == "full" else self.full - nodes}
        if what in ("starve", "feed"):
            return {"starved": nodes if what == "starve" else frozenset()}
        if what == "loss":
            return {"flaky": frozenset(map(tuple, event["links"] if event["percent"] > BEARABLE_LOSS else []))}
        if what == "narrow":
            return {"narrow": frozenset(map(tuple, event["links"]))}
        if what == "clock":
            return {"wrong_clocks": self.wrong_clocks | nodes if event["wrong_s"] else self.wrong_clocks - nodes}
        return {}

    @functools.cached_property
    def is_healthy(self):
        return self.members <= self.serving and not (self.paused or self.blocked or self.full or self.starved or self.flaky or self.narrow)

    @functools.cached_property
    def is_cut_by_regions(self):
        pairs = {(region(a), region(b)) for a, b in self.blocked}
        return all((a, b) in self.blocked for a in self.members for b in self.members if (region(a), region(b)) in pairs)

    def closure(self, node, leads_to):
        found, awake = {node}, self.running - self.paused
        while more := {other for other in awake - found if any(leads_to(known, other) for known in found)}:
            found |= more
        return found

    @functools.cache
    def reached_from(self, node):
        return self.closure(node, lambda a, b: (a, b) not in self.blocked)

    @functools.cache
    def may_talk_to(self, node):
        return {other for other in self.reached_from(node) if node in self.reached_from(other)}

    def are_linked(self, a, b):
        is_clear = not any(link in self.blocked or link in self.flaky or link in self.narrow for link in ((a, b), (b, a)))
        return is_clear and {a, b} <= self.serving - self.paused - self.full - self.starved

    @functools.cache
    def surely_talks_to(self, node):
        return self.closure(node, self.are_linked)


class Timeline:
    def __init__(self, events):
        self.events, self.states = events, [State()]
        for event in events:
            if event["what"] in CHANGES:
                last = self.states[-1] = dataclasses.replace(self.states[-1], end=event["at"])
                self.states.append(dataclasses.replace(last, start=event["done"], end=NEVER, **last.after(event)))
        self.starts, self.is_moving = [state.start for state in self.states], bool(self.of("moving"))
        self.rests, self.harms = self.of("rest"), self.of("disk")
        self.rotted = {node for harm in self.harms for node in rotten(harm)}
        self.rested = [rest["done"] for rest in self.rests]
        self.rejoining = dict(zip(self.starts, self.follow_restarts()))
        self.copied_until = [{node: self.last_copied(node, harm) for node in harm["nodes"]} for harm in self.harms]

    @functools.cache
    def of(self, *whats):
        return [event for event in self.events if event["what"] in whats]

    def state_at(self, time):
        return self.states[bisect.bisect(self.starts, time) - 1]

    def states_in(self, start, end):
        return self.states[max(0, bisect.bisect(self.starts, start) - 1) : bisect.bisect(self.starts, end) + 1]

    def steady_in(self, start, end):
        return state if end < (state := self.state_at(start)).end else None

    def between(self, start, end, *whats):
        return [event for event in self.of(*whats) if event["done"] >= start and event["at"] <= end]

    def may_be_barred(self, drawn: float, answered: float) -> bool:
        """Whether an id of that time is from before `accept-loss` had waited out its minute."""
        return any(drawn < loss["at"] + BARRED_WITHIN_S for loss in self.between(drawn, answered, "accept-loss"))

    def may_be_of_an_earlier_epoch(self, given: float, answered: float) -> bool:
        """Whether a token of that time is from before all nodes had taken the word."""
        return any(given < loss["at"] + TOLD_WITHIN_S and loss["at"] <= answered for loss in self.of("accept-loss"))

    def last_rest(self, time):
        return self.rests[max(0, bisect.bisect(self.rested, time) - 1)]

    def next_rest(self, time: float) -> float:
        return next((rested for rested in self.rested if rested > time), NEVER)

    def undone_at(self, harm: dict[str, Any]) -> float:
        """When a folder that this harm took away was put back, if ever."""
        returns = (later for later in self.harms if later["kind"] == "real" and later["at"] > harm["done"])
        return next((later["at"] for later in returns if set(later["nodes"]) & set(harm["nodes"])), NEVER)

    def since_rest(self, time, *whats):
        return self.between(self.last_rest(time)["done"], time, *whats)

    def touched_since_rest(self, time, *whats):
        return {node for event in self.since_rest(time, *whats) for node in event["nodes"]}

    def follow_restarts(self):
        """For each state, the nodes that have restarted and may not count yet as it begins.

        The rule: such a node counts again once it has heard from three other regions that count, or from all four, or has been vouched for.
        A harmed disk has more to make up, so here it counts only once it is seen to be repaired, and nobody relies on it before the next rest.
        """
        rejoining, words, last = {}, self.of("start", "vouch", "rejoined", "repaired", "rest"), 0  # Each node, with since when it has had enough in reach.
        for state in self.states:
            for event in (event for event in words if last < event["done"] <= state.start):
                if event["what"] == "start":
                    rejoining |= dict.fromkeys(event["nodes"])
                elif event["what"] == "rest":
                    rejoining = {}
                elif not event.get("answer"):
                    rejoining = {node: since for node, since in rejoining.items() if node not in event["nodes"]}
            yield set(rejoining)
            last, harmed = state.start, self.touched_since_rest(state.start, "disk")
            for node, since in rejoining.items():
                side = state.surely_talks_to(node) - harmed
                heard, counting = set(map(region, side - {node})), set(map(region, side - set(rejoining)))
                has_enough = node in side and (state.is_healthy and not harmed if self.is_moving else len(heard) == 4 or len(counting) >= 3)
                rejoining[node] = (since or state.start) if has_enough else None
            rejoining = {node: since for node, since in rejoining.items() if not since or state.end - since < REJOINED_WITHIN_S}

    def may_be_rejoining(self, state, time):
        """The nodes that need not count yet at this time of this state."""
        words = [word for word in self.between(state.start, time, "vouch") if word["done"] + REJOINED_WITHIN_S < time and not word["answer"]]
        return self.rejoining[state.start] - {node for word in words for node in word["nodes"]}

    def is_outage_beside_harm(self, uncounted, time):
        """Whether these nodes, which do not count, are of three regions and have an unrepaired disk among them. Claims may then wait for a word."""
        return len(set(map(region, uncounted))) >= 3 and bool(uncounted & unrepaired([event for event in self.events if event["at"] <= time]))

    def may_need_words(self, time):
        """Whether that has been so at any one moment since the last rest."""
        states = self.states_in(self.last_rest(time)["done"], time) if self.rests else []
        return any(self.is_outage_beside_harm(self.rejoining[state.start] | state.members - state.running, state.start) for state in states)

    def were_all_ahead(self, time):
        """Whether every node's clock has been ahead at once, by then. If all clocks are wrong alike, that is the time."""
        wrong_s = {}
        for event in self.between(0, time, "clock"):
            wrong_s |= dict.fromkeys(event["nodes"], event["wrong_s"])
            if all(wrong_s.get(node, 0) > 0 for node in self.state_at(event["at"]).members):
                return True
        return False

    def is_calm(self, attempt):
        state = self.steady_in(attempt.sent, attempt.ended)
        return state and any(state.start < rest["calm_from"] < attempt.sent for rest in self.rests)

    def is_awake(self, attempt):
        states = (state for state in self.states_in(attempt.sent, attempt.ended) if state.start <= attempt.ended or self.state_at(attempt.ended).end < attempt.ended)
        return all(attempt.node in state.serving - state.paused - state.starved for state in states)

    def is_refilling(self, attempt):
        """At such a node a remove or set may count as `only_seen`."""
        return any(harm["since"].get(attempt.node) == 0 and attempt.node not in rotten(harm) for harm in self.since_rest(attempt.ended, "disk"))

    def everywhere_before(self, time):
        """What was acknowledged before the moment that this gives had, by `time`, had seconds of calm to reach every node."""
        return self.last_rest(time)["calm_from"]

    def are_apart(self, source, target, start, end):
        """Nothing that came to `source` after `start` can have reached `target` by `end`."""
        return (state := self.steady_in(start, end)) is not None and source in state.running and target not in state.reached_from(source)

    def last_copied(self, node, harm):
        """What this node acknowledged before the moment that this gives is also on a disk that the harm spared."""
        latest = self.everywhere_before(harm["at"])
        for peer in set() if self.is_moving else self.states[-1].members - self.touched_since_rest(harm["done"], "disk"):
            since = None
            for state in self.states_in(latest, harm["at"]):
                if not state.are_linked(node, peer) or state.start > harm["at"]:
                    since = None
                elif state.end - (since := since or state.start) > 2 * COPIED_WITHIN_S:
                    latest = max(latest, state.end - COPIED_WITHIN_S)
        return latest if not self.is_moving or not (state := self.state_at(latest)).is_healthy else max(latest, state.end - COPIED_WITHIN_S)

    def risks(self, attempt):
        """The harms that may have taken the only copy of this attempt's edit. Where shards move, any node may have passed it on to the harmed one."""
        return [
            harm
            for harm, copied in zip(self.harms, self.copied_until)
            if attempt.sent < harm["done"]
            and any(attempt.ended > max(copied[node], since) for node, since in harm["since"].items() if self.is_moving or node == attempt.node)
        ]
