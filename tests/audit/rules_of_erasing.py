"""Judges the record of `erasing.py`, and has a lie for each of its rules."""

import json
from typing import Any

from erasing import PREFIX
from record import NEVER, ORDERED, Attempt, Call, History, histories
from timeline import Timeline

Json = dict[str, Any]
RULES = ["erase_takes_seen", "erase_spares_unseen", "outcomes_are_erased"]


def own(lines: list[Json]) -> list[History]:
    return histories([line for line in lines if line["list"].startswith(PREFIX)])


def text_of(edit: Call) -> str:
    return edit.text or edit.item


def texts_in(view: Json) -> set[str]:
    return {*view["items"], *(text for fields in (view.get("fields", {}), *view.get("item_fields", {}).values()) for text in fields.values())}


class Erased:
    def __init__(self, history: History, timeline: Timeline, findings: Any) -> None:
        self.history, self.timeline, self.findings = history, timeline, findings
        self.erases = [call for call in history.operations if call.verb == "erase" and call.live]
        self.shown = {view: texts_in(view.view) for view in history.views}
        self.given: dict[Attempt, set[str]] = {}
        covers: dict[Attempt, set[str]] = {}
        for attempt in sorted(history.attempts, key=lambda attempt: attempt.ended):
            self.given[attempt] = set().union(*(covers[parent] for parent in attempt.parents))
            made = {text_of(attempt.call)} if attempt.verb in ("add", "put") else set()
            covers[attempt] = self.given[attempt] | self.shown.get(attempt, made)

    def demand(self, rule: str, holds: object, subject: object, *words: object) -> None:
        self.findings.count(rule)
        if not holds:
            self.findings.fail(rule, subject, " ".join(map(str, words)))

    def must_see(self, erase: Call, edit: Call) -> bool:
        if all(text_of(edit) in self.given[copy] for copy in erase.live):
            return True
        if any(view.verb in ORDERED and view.view["position"] < erase.outcome["position"] and text_of(edit) in texts for view, texts in self.shown.items()):
            return True
        answers = [attempt.answer for attempt in erase.answered if attempt.verb == "erase"]
        if not answers or erase.body["sync"] == "session":
            return False
        unheard = answers[0].get("unheard", [])
        return not (unheard and self.timeline.is_moving) and any(copy.ended < erase.sent and copy.region not in unheard for copy in edit.answered)

    def may_see(self, erase: Call, edit: Call) -> bool:
        return not erase.outcome or any(
            copy.sent < erase.known and not self.timeline.are_apart(copy.node, erase.answered[0].node, copy.sent, erase.known) for copy in edit.live
        )

    def check_edit(self, edit: Call) -> None:
        text = text_of(edit)
        owing = [view for view in self.shown if text in self.given[view] or view.final and edit.answered]
        takers = [erase.outcome["position"] if erase.outcome else 0 for erase in self.erases if self.may_see(erase, edit)]
        for view in owing:
            if view.view["position"] < min(takers, default=NEVER) or not view.view["round"]:
                self.demand("erase_spares_unseen", text in self.shown[view], edit, view, "lacks", edit)
        gone = [(erase.outcome["position"], erase) for erase in self.erases if erase.outcome and self.must_see(erase, edit)]
        gone += [(view.view["position"], view) for view in owing if text not in self.shown[view]]
        position, teller = min(gone, key=lambda pair: pair[0], default=(NEVER, None))
        rounds = {view.view["round"] for view, texts in self.shown.items() if text in texts}
        for view, texts in self.shown.items():
            if view.view["position"] >= position:
                self.demand("erase_takes_seen", text not in texts, edit, view, "shows", edit, "which was gone by", teller)
        for view in owing:
            if view.view["round"] in rounds:
                self.demand("erase_spares_unseen", text in self.shown[view], edit, view, "lacks", edit, "which another answer of that round has")

    def has_erase(self, attempt: Attempt, round: int) -> bool:
        """Whether the replica that answered had surely ended this round."""
        if attempt.view:
            return attempt.view["round"] > round
        return not self.timeline.is_moving and any(
            view.verb == "read" and view.node == attempt.node and view.ended < attempt.sent and view.view["round"] > round for view in self.shown
        )

    def check_operation(self, call: Call) -> None:
        for attempt in call.attempts + call.lookups:
            if attempt.code == "outcome_erased":
                later = [it for it in self.erases if it is not call and not (it.outcome and call.outcome and it.outcome["position"] < call.outcome["position"])]
                self.demand("outcomes_are_erased", any(it.sent < attempt.ended for it in later), call, attempt, "has no erase after it")
            elif call.outcome and (attempt.outcome or attempt.code in ("not_found", "id_expired") and attempt.sent > call.known):
                self.demand("outcomes_are_erased", attempt.outcome == call.outcome, call, attempt, "differs from", call)
                is_erased = attempt.sent > call.known and self.has_erase(attempt, call.outcome["round"] + (call.verb == "erase"))
                self.demand("outcomes_are_erased", not is_erased, call, attempt, "gives an outcome that its replica has erased")

    def check(self) -> None:
        for edit in self.history.edits:
            self.check_edit(edit)
        for call in self.history.operations:
            self.check_operation(call)
        won_in = {call.body["shopper"]: call.outcome["round"] for call in self.history.decided if call.verb == "claim"}
        for view in self.shown:
            round = view.view["round"]
            self.demand("erase_takes_seen", all(won_in.get(it, round) == round for it in view.view["claims"].values()), view, view, "has an erased claim")
        finals = [view for view in self.history.finals if view.view or view.last_try]
        for view in finals:
            self.demand("replicas_converge", view.view and view.view == finals[0].view, self.history.name, view, "differs from", finals[0])


def check(lines: list[Json], timeline: Timeline, findings: Any) -> None:
    """These rules know no excuse for a lost edit, so they judge only the lists whose sessions ended before any disk was at risk."""
    until = min((timeline.everywhere_before(harm["at"]) for harm in timeline.harms), default=NEVER)
    for history in own(lines):
        if all(attempt.final or attempt.ended < until for attempt in history.attempts):
            Erased(history, timeline, findings).check()


def with_a_lie(rule: str, lines: list[Json]) -> list[Json]:
    lines = json.loads(json.dumps(lines))
    for history in own(lines):
        if rule == "erase_takes_seen":
            history.finals[-1].view["items"] |= {edit.item: 1 for edit in history.edits[:5] if edit.verb == "add"}
        elif rule == "erase_spares_unseen":
            history.finals[-1].view["items"].clear()
        else:
            for attempt in (attempt for attempt in history.attempts if attempt.code == "outcome_erased" and attempt.call.outcome):
                attempt.answer["outcome"] = attempt.call.outcome
                del attempt.answer["error"]
    return lines
