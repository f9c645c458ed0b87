"""Derives each node's condition from the fault record and its trace.

A node's own flags can add it to the nodes that P4 binds, but cannot keep it out of them.
"""

from dataclasses import dataclass, field

from ..history import JsonObject

# At each start, a node asks its peers for its own messages, and waits for up to this long.
STARTUP_WAIT_US = 3_000_000
STOP_ACTIONS = ("kill", "restart", "restart_all", "wipe")


@dataclass
class Node:
    """The state of one node at the time of the last applied event."""

    name: str
    vote_key: bytes  # Empty for a gateway.
    is_running: bool = False
    is_paused: bool = False
    is_partitioned: bool = False
    gray_failures: set[str] = field(default_factory=set)
    vote_delay_ms: int = 0
    # The node lost its signer file, and has not been caught up without a fence since.
    is_wiped: bool = False
    # The node has held the chain's finalized height since its last fault.
    has_caught_up: bool = False
    claims_caught_up: bool = False
    claims_fenced: bool = False
    head_height: int = 0
    finalized_height: int = 0
    last_rise_us: int = 0
    started_us: int = 0
    start_requested_us: int | None = None
    # The last term in which a fenced node could not, or did not need to, work to end its fence.
    fence_reference_term: int = 0

    @property
    def is_impaired(self) -> bool:
        return bool(self.gray_failures)

    @property
    def is_available(self) -> bool:
        return self.is_running and not self.is_paused

    @property
    def is_caught_up(self) -> bool:
        is_inferred = self.has_caught_up and not self.is_impaired
        return self.is_available and (self.claims_caught_up or is_inferred)

    @property
    def is_up(self) -> bool:
        is_fenced = self.is_wiped and self.claims_fenced
        return self.is_caught_up and not self.is_impaired and not is_fenced

    def apply_fault(self, fault: JsonObject) -> None:
        action, is_named = fault["action"], self.name in fault["nodes"]
        if action == "partition":
            self.is_partitioned = is_named
        elif action == "heal":
            self.is_partitioned, self.gray_failures, self.vote_delay_ms = False, set(), 0
        elif not is_named:
            return
        elif action == "delay_votes":
            self.vote_delay_ms = fault["delay_ms"]
            return
        elif action in STOP_ACTIONS:
            was_running = self.is_running or self.start_requested_us is not None
            is_starting = was_running if action == "wipe" else action != "kill"
            self.start_requested_us = fault["time_us"] if is_starting else None
            self.is_wiped |= action == "wipe"
            self.is_running = self.is_paused = False
        elif action in ("pause", "resume"):
            self.is_paused = action == "pause"
        elif action == "recover":
            self.gray_failures.discard(fault["ended_action"])
        else:
            self.gray_failures.add(action)
        self.has_caught_up = False

    def apply_trace_event(self, event: JsonObject) -> None:
        previous_height = self.finalized_height
        if event["event"] == "started":
            self.is_running, self.started_us, self.start_requested_us = True, event["time_us"], None
            self.claims_caught_up = self.claims_fenced = self.has_caught_up = False
            self.head_height = self.finalized_height = event["finalized"]["height"]
        elif event["event"] == "status":
            self.head_height = event["head_height"]
            self.finalized_height = event["finalized_height"]
            self.claims_caught_up, self.claims_fenced = event["is_caught_up"], event["is_fenced"]
            self.is_wiped &= self.claims_fenced or not self.claims_caught_up or not self.is_running
        if self.finalized_height > previous_height:
            self.last_rise_us = event["time_us"]

    def infer_catch_up(self, time_us: int, chain_height: int) -> None:
        """`chain_height` is the highest finalized height of any node."""
        is_started = self.claims_caught_up or time_us - self.started_us >= STARTUP_WAIT_US
        is_current = self.finalized_height >= chain_height
        self.has_caught_up |= self.is_available and is_started and is_current
