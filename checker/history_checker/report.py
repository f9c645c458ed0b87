"""The result of a check."""

from collections import Counter, defaultdict
from enum import StrEnum

MAX_EXAMPLE_COUNT = 10


class Rule(StrEnum):
    """What a violation breaks. The prefix names the promise."""

    INVALID_HISTORY = "history/invalid"
    INVALID_BLOCK = "ledger/invalid_block"
    UNSUBMITTED_TRANSFER = "ledger/unsubmitted_transfer"
    CONFLICTING_BLOCK = "P1/conflicting_block"
    CONFLICTING_STATEMENTS = "P1/conflicting_statements"
    FALLING_HEIGHT = "P1/falling_height"
    LOST_BLOCK = "P2/lost_block"
    LOST_TRANSFER = "P2/lost_transfer"
    INVALID_PROOF = "P3/invalid_proof"
    UNPROVEN_HEIGHT = "P3/unproven_height"
    LAG = "P4/lag"
    STALL = "P4/stall"
    TRAILING_NODE = "P4/trailing_node"
    NOT_CAUGHT_UP = "P4/not_caught_up"
    NO_RECOVERY = "P4/no_recovery"
    UNJUSTIFIED_FENCE = "P4/unjustified_fence"
    FINALITY_WITHOUT_QUORUM = "P4/finality_without_quorum"
    DOUBLE_EXECUTION = "P5/double_execution"
    DOUBLE_RELEASE = "P5/double_release"
    MISSING_RELEASE = "P5/missing_release"
    WRONG_RELEASE = "P5/wrong_release"
    WRONG_PAYOUT = "P5/wrong_payout"


class Report:
    """Counts of what was checked, and each rule's violation count with the first examples."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.violation_counts: Counter[Rule] = Counter()
        self.examples: defaultdict[Rule, list[str]] = defaultdict(list)

    def add_violation(self, rule: Rule, evidence: str) -> None:
        self.violation_counts[rule] += 1
        if len(self.examples[rule]) < MAX_EXAMPLE_COUNT:
            self.examples[rule].append(evidence)

    def record_maximum(self, name: str, value: int) -> None:
        self.counts[name] = max(self.counts[name], value)

    def merge_report(self, other: "Report") -> None:
        self.counts.update(other.counts)
        self.violation_counts.update(other.violation_counts)
        for rule, examples in other.examples.items():
            self.examples[rule] = (self.examples[rule] + examples)[:MAX_EXAMPLE_COUNT]
