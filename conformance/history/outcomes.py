"""What a command's exit status and words claim."""

import re

from conformance.history.events import Command

COMMITTED, NEVER, UNKNOWN = "committed", "never", "unknown"
BAD_INPUT, FAILED = 2, 3
SAYS_NEVER = "Nothing was changed"
SAYS_PERHAPS = "may still take effect"


def outcome(command: Command) -> str:
    said = command.said
    if command.status == BAD_INPUT or SAYS_NEVER in said:
        return NEVER
    if command.verb == "publish":
        return UNKNOWN if command.status or "not on sale yet" in said else COMMITTED
    return COMMITTED if re.search(r"^(Revoked|Unpublished) ", said, re.MULTILINE) else UNKNOWN


def binds(command: Command, site: str) -> bool:
    """Whether the site must obey the change once the command has ended."""
    named = re.search(rf"(not confirmed by|not yet known to) {site}\b", command.said)
    return outcome(command) == COMMITTED and not named


def shows_named(command: Command) -> set[str]:
    return set(re.findall(r"^Unpublished (\w{64})", command.said, re.MULTILINE))
