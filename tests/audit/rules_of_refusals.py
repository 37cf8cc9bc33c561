"""When an edit may be refused, when it must be, and that a stranded session can go on."""

from record import EDITS, NEVER, Attempt
from rules_of_edits import Edits, reaches, union

ID_LIFE_S = 60
SUMMED_ABOVE, LEFT_UNSUMMED = 512, 256


def must_be_fresh(attempt):
    body = attempt.body
    return ("id" in body or "number" in body) and not body.get("only_seen")


def age_s(edits, attempt, call):
    first = call.attempts[0]
    drawn = getattr(first, "drawn", first.sent)
    return attempt.ended - drawn + sum(leap["seconds"] for leap in edits.timeline.between(drawn, attempt.ended, "time"))


def unseen(edits, attempt, part):
    """The edits of this part's item that the replica may have had, and the request need not have seen."""
    others = edits.of_item[part.item] & edits.sent.by(attempt.ended) & ~attempt.call.bit
    twins = edits.each(others & edits.repeated)
    return others & ~attempt.seen | union(twin.bit for twin in twins if not edits.names(attempt, twin))


def stale_token(edits, attempt):
    if not must_be_fresh(attempt):
        return "has no id, or says only_seen"
    if not attempt.answer["error"].get("token"):
        return "gives no fresh token"
    if not any(part.takes and unseen(edits, attempt, part) for part in attempt.call.parts):
        return "has seen every edit of what it takes from"


def token_too_old(edits, attempt):
    for part in attempt.call.parts:
        count = (edits.of_item[part.item] & edits.sent.by(attempt.ended)).bit_count()
        if part.takes and count > SUMMED_ABOVE and unseen(edits, attempt, part).bit_count() >= LEFT_UNSUMMED:
            return None
    return f"takes from no item with over {SUMMED_ABOVE} edits, {LEFT_UNSUMMED} of them unseen"


def id_expired(edits, attempt):
    body, calls = attempt.body, [attempt.call]
    if "id" not in body:
        of_writer = (call for call in edits.history.edit_calls if call.body.get("writer") == body["writer"])
        calls = [call for call in of_writer if call.body["number"] >= body["number"]]
    if max(age_s(edits, attempt, call) for call in calls) < ID_LIFE_S and not edits.timeline.were_all_ahead(attempt.ended):
        return "is not a minute old"


def behind(edits, attempt):
    timeline = edits.timeline
    if not attempt.answer["error"].get("unix_millis"):
        earlier = [edits.by_id.get(name) for name in attempt.body.get("after", [])]
        return "names nothing that the node can lack" if all(call and edits.had(attempt, call) for call in earlier) else None
    nodes = timeline.state_at(attempt.sent).members if timeline.is_moving else {attempt.node}
    if not any(nodes & set(event["nodes"]) for event in timeline.between(timeline.rested[0], attempt.ended, "start", "disk")):
        return "came from a node that never restarted"
    is_misdated = any(nodes & state.wrong_clocks for state in timeline.states_in(attempt.sent, attempt.ended))
    if age_s(edits, attempt, attempt.call) < ID_LIFE_S and not is_misdated:
        return "is not a minute old"


OF_EDITS = {rule.__name__: rule for rule in (stale_token, token_too_old, id_expired, behind)}


def check_freshness(edits, attempt):
    """A first copy that leaves standing what its replica shows must be refused, or its caller would be misled."""
    if [copy for copy in attempt.call.attempts if copy.sent < attempt.ended] != [attempt]:
        return
    standing = edits.increases & ~edits.sets & ~edits.removable.by(attempt.ended) & ~edits.bought.by(NEVER)
    for part in attempt.call.parts:
        for edit in edits.each(standing & edits.of_item[part.item]) if part.takes else []:
            if reaches(part, edit) and edits.had(attempt, edit):
                edits.findings.count("stale_tokens_refused")
                if not attempt.code:
                    edits.findings.fail("stale_tokens_refused", attempt, f"{attempt} was taken, but had not seen {edit}")


def check_moving_on(edits, attempt):
    """Such a session has read nothing, so all that it needs is at the node that took its edits again."""
    if all("answered" in parent.body and parent.node == attempt.node and edits.had(attempt, parent.call) for parent in attempt.parents):
        edits.findings.count("stranded_moves_on")
        if attempt.code == "session_unreachable" or attempt.code == "session_lost" and not attempt.predates_a_loss:
            edits.findings.fail("stranded_moves_on", attempt, f"{attempt}, though it had sent all its edits there again")


def check_telling(edits: Edits, attempt: Attempt) -> None:
    """In every profile that accepts a loss, each shard gives up disks."""
    for loss in edits.timeline.of("accept-loss"):
        if attempt.sent > loss["done"] and any(parent.position and parent.ended < loss["at"] for parent in attempt.parents):
            edits.findings.count("lost_sessions_are_told")
            if not attempt.code:
                edits.findings.fail("lost_sessions_are_told", attempt, f"{attempt} had seen an ordered step from before the loss")


def check(edits):
    for attempt in edits.history.attempts:
        if attempt.verb == "read":
            check_telling(edits, attempt)
        if attempt.verb == "claim" and attempt.parents:
            check_moving_on(edits, attempt)
        if attempt.verb not in EDITS:
            continue
        if must_be_fresh(attempt) and attempt.code in (None, "stale_token"):
            check_freshness(edits, attempt)
        if attempt.code in OF_EDITS:
            edits.findings.count("refusals_justified")
            if why := OF_EDITS[attempt.code](edits, attempt):
                edits.findings.fail("refusals_justified", attempt, f"{attempt} {why}")
