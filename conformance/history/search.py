"""Searches for an order of operations that fits both their times and a model."""

import math
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

State = TypeVar("State", bound=Hashable)
MOST_STATES = 1_000_000


@dataclass(frozen=True, eq=False)
class Operation(Generic[State]):
    """It takes effect at one instant from `since` to `until`, and later than all in `after`.

    If `until` is infinite it may never do so. `step` gives the states that it can lead to, and
    none if its answer does not fit the state.
    """

    event: object
    since: float
    until: float
    step: Callable[[State], list[State]]
    only_reads: bool = False
    after: Sequence["Operation[State]"] = ()


def reading(
    event: object, since: float, until: float, fits: Callable[[State], bool],
    after: Sequence[Operation[State]] = (),
) -> Operation[State]:
    return Operation(event, since, until, lambda state: [state] * fits(state), True, after)


def misfit(start: State, operations: Sequence[Operation[State]]) -> object | None:
    """None if the operations are linearizable, or else the event that no order gets past.

    Raises OverflowError if there are too many orders to tell.
    """
    ranked = sorted(operations, key=lambda operation: operation.until)
    bits = {operation: 1 << place for place, operation in enumerate(ranked)}
    needs = [sum(bits[earlier] for earlier in set(operation.after)) for operation in ranked]
    begun_by = [
        [place for place in range(first, len(ranked)) if ranked[place].since <= operation.until]
        for first, operation in enumerate(ranked)
    ]
    furthest, stack, seen = 0, [(0, start)], {(0, start)}
    while stack:
        done, state = stack.pop()
        first = (~done & (done + 1)).bit_length() - 1
        if first == len(ranked) or math.isinf(ranked[first].until):
            return None
        furthest = max(furthest, first)
        due = [at for at in begun_by[first] if not done >> at & 1 and not needs[at] & ~done]
        # A read that fits now loses nothing by going now, so it needs no branch.
        reads = sum([1 << at for at in due if ranked[at].only_reads and ranked[at].step(state)])
        moves = [(done | reads, state)] if reads else [
            (done | 1 << at, later) for at in reversed(due) for later in ranked[at].step(state)
        ]
        stack += [move for move in moves if move not in seen]
        seen.update(moves)
        if len(seen) > MOST_STATES:
            raise OverflowError(f"over {MOST_STATES} states")
    return ranked[furthest].event
