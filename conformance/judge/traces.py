"""Promise 4: what was acknowledged is on two stores, and what was deleted is on none."""

from collections import defaultdict

from conformance.judge.case import Case
from conformance.judge.verdict import Verdict
from conformance.record import (
    DAY, SECOND, Deleted, Exported, Receipt, Searched, ShowDeleted, Stored, Uploaded,
)

SAVED, REFUSED = 0, 1
ERASED_WITHIN = 20 * SECOND  # the manual says only "in the background"


def last_show_deletes(case: Case) -> dict[str, ShowDeleted]:
    events = case.record.get("operator", [])
    return {event.show: event for event in events if isinstance(event, ShowDeleted)}


def _holders(case: Case) -> dict[tuple[str, str, str], set[str]]:
    holders: dict[tuple[str, str, str], set[str]] = defaultdict(set)
    for store, events in case.record.items():
        for event in events:
            if isinstance(event, Stored):
                holders[event.show, event.viewer, event.key].add(store)
    return holders


def _read_back_times(case: Case) -> list[int]:
    return [e.t for events in case.record.values() for e in events if isinstance(e, Stored)]


def _kept_from(case: Case, read_at: list[int]) -> dict[str, int]:
    """For each show, the time before which an upload may have expired, or gone with its delete."""
    young = max(read_at, default=0) - case.keep_traces if case.keep_traces else 0
    cleared = {show: max(young, delete.t) for show, delete in last_show_deletes(case).items()}
    return defaultdict(lambda: young, cleared)


def traces(case: Case) -> Verdict:
    holders, kept_from = _holders(case), _kept_from(case, _read_back_times(case))
    verdict = Verdict()
    waits = []
    for visit in case.visits:
        who, owner = visit.name, (visit.joined.show, visit.joined.viewer)
        uploads = {event.key: event.t for event in visit.events if isinstance(event, Uploaded)}
        deleted = next((event.t for event in visit.events if isinstance(event, Deleted)), None)
        for event in visit.events:
            if isinstance(event, Uploaded) and deleted is not None:
                stores = holders[(*owner, event.key)]
                verdict.expect(not stores, who, f"deleted, yet on {sorted(stores)}:", event)
            if not isinstance(event, Receipt):
                continue
            if event.key not in uploads:
                verdict.expect(False, who, "for a chunk that it never sent:", event)
            elif deleted is not None and uploads[event.key] >= deleted:
                verdict.expect(event.outcome != SAVED, who, "saved after a delete:", event)
            elif event.outcome == REFUSED:
                verdict.expect(False, who, "a good chunk was refused:", event)
            elif event.outcome == SAVED and deleted is None:
                if uploads[event.key] < kept_from[visit.joined.show]:
                    continue
                stores = holders[(*owner, event.key)]
                verdict.expect(len(stores) >= 2, who, f"saved, yet on {sorted(stores)}:", event)
                waits.append(event.t - uploads[event.key])
    verdict.summarise("saved", waits)
    return verdict


def show_deletes(case: Case) -> Verdict:
    """What was saved before a show's delete is on no store. `traces` judges what came after."""
    holders, verdict = _holders(case), Verdict()
    for show, delete in last_show_deletes(case).items():
        verdict.expect(not delete.status, "operator", "never succeeded:", delete)
        before = after = 0
        for visit in (visit for visit in case.visits if visit.joined.show == show):
            late = {e.key for e in visit.events if isinstance(e, Uploaded) and e.t >= delete.t}
            for event in visit.events:
                if isinstance(event, Receipt) and event.outcome == SAVED:
                    after += event.key in late
                    if event.t < delete.since:
                        before += 1
                        stores = sorted(holders[show, visit.joined.viewer, event.key])
                        verdict.expect(not stores, visit.name, f"deleted, yet on {stores}:", event)
        verdict.expect(before > 0 and after > 0, "operator", "no saves on both sides of", delete)
    return verdict


def expiry(case: Case) -> Verdict:
    """What is past its time is on no store. `traces` judges what is not yet due."""
    holders, verdict, keep = _holders(case), Verdict(), case.keep_traces or 0
    due = min(_read_back_times(case), default=0) - keep - min(DAY, keep // 4) - ERASED_WITHIN
    for visit in case.visits:
        for event in visit.events:
            if isinstance(event, Receipt) and event.outcome == SAVED and event.t < due:
                stores = sorted(holders[visit.joined.show, visit.joined.viewer, event.key])
                verdict.expect(not stores, visit.name, f"expired, yet on {stores}:", event)
    return verdict


def purge(case: Case) -> Verdict:
    """No file of a store has the hash of a chunk that a delete took."""
    cleared, verdict, erased = last_show_deletes(case), Verdict(), set[str]()
    for visit in case.visits:
        if any(isinstance(event, Deleted) for event in visit.events):
            erased |= {event.key for event in visit.events if isinstance(event, Uploaded)}
        elif delete := cleared.get(visit.joined.show):
            receipts = [event for event in visit.events if isinstance(event, Receipt)]
            erased |= {it.key for it in receipts if it.outcome == SAVED and it.t < delete.since}
    for store, events in case.record.items():
        for search in (event for event in events if isinstance(event, Searched)):
            verdict.expect(search.purged, store, "never finished its purge")
            if not (found := set(search.keys)):
                verdict.cannot_tell(store, "the search found no chunk at all", "")
            for key in erased:
                verdict.expect(key not in found, store, "deleted, yet in a file:", key)
    return verdict


def export(case: Case) -> Verdict:
    """The export has every saved chunk, nothing of a deleted viewer, and nothing never sent."""
    exported: dict[tuple[str, str], set[str]] = defaultdict(set)
    for event in case.record.get("export", []):
        if isinstance(event, Exported):
            exported[event.show, event.viewer].add(event.key)

    verdict = Verdict()
    kept_from = _kept_from(case, [event.t for event in case.record.get("export", [])])
    for visit in case.visits:
        who, keys = visit.name, exported.pop((visit.joined.show, visit.joined.viewer), set())
        if any(isinstance(event, Deleted) for event in visit.events):
            verdict.expect(not keys, who, "deleted, yet exported:", len(keys))
            continue
        uploads = {event.key: event.t for event in visit.events if isinstance(event, Uploaded)}
        gone = {key for key, t in uploads.items() if t < kept_from[visit.joined.show]}
        for event in visit.events:
            if isinstance(event, Receipt) and event.outcome == SAVED and event.key not in gone:
                verdict.expect(event.key in keys, who, "saved, yet not exported:", event)
        for key in keys - uploads.keys():
            verdict.expect(False, who, "exported, yet never sent:", key)
    for _, viewer in exported:
        verdict.expect(False, viewer, "exported, yet never seen")
    return verdict
