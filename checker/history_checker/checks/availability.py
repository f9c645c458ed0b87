"""Derives which nodes are up from the fault record and the traces.

A node's own flags can add it to the nodes that P4 binds, but cannot keep it out of them.
"""

from dataclasses import dataclass

from ..history import JsonObject

# At each start, a node asks its peers for its own messages, and waits for up to this long.
STARTUP_WAIT_US = 3_000_000
CATCH_UP_TIMEOUT_US = 60_000_000


@dataclass
class Node:
    """The state of one node at the time of the last applied event."""

    name: str
    vote_key: bytes  # Empty for a gateway.
    is_running: bool = False
    is_paused: bool = False
    is_partitioned: bool = False
    # The node lost its signer file, and has not been caught up without a fence since.
    is_wiped: bool = False
    # The node has held the chain's finalized height since its last start, pause or isolation.
    has_caught_up: bool = False
    claims_caught_up: bool = False
    claims_fenced: bool = False
    head_height: int = 0
    finalized_height: int = 0
    started_us: int = 0
    available_since_us: int = 0
    start_requested_us: int | None = None
    synced_since_us: int | None = None
    voting_since_us: int | None = None
    # The last term in which a fenced node could not, or did not need to, work to end its fence.
    fence_reference_term: int = 0

    def apply_fault(self, action: str, time_us: int) -> None:
        if action in ("kill", "restart", "restart_all", "wipe"):
            was_running = self.is_running or self.start_requested_us is not None
            is_starting = was_running if action == "wipe" else action != "kill"
            self.start_requested_us = time_us if is_starting else None
            self.is_wiped |= action == "wipe"
            self.is_running = self.is_paused = False
        elif action == "pause" or (action == "resume" and self.is_paused):
            self.is_paused = action == "pause"
        else:
            return
        self.reset_connection(time_us)

    def apply_trace_event(self, event: JsonObject) -> None:
        if event["event"] == "started":
            self.is_running, self.started_us, self.start_requested_us = True, event["time_us"], None
            self.claims_caught_up = self.claims_fenced = False
            self.head_height = self.finalized_height = event["finalized"]["height"]
            self.reset_connection(event["time_us"])
        elif event["event"] == "status" and self.is_running:
            self.head_height, self.finalized_height = (
                event["head_height"],
                event["finalized_height"],
            )
            self.claims_caught_up, self.claims_fenced = event["is_caught_up"], event["is_fenced"]
            self.is_wiped &= self.claims_fenced or not self.claims_caught_up

    def reset_connection(self, time_us: int) -> None:
        """Note that the node was down or disconnected until `time_us`."""
        self.available_since_us = time_us
        self.has_caught_up = False
        self.synced_since_us = self.voting_since_us = None

    def update_availability(self, time_us: int, chain_height: int) -> None:
        """Update `synced_since_us` and `voting_since_us`; `chain_height` is the highest final."""
        is_available = self.is_running and not self.is_paused
        self.has_caught_up |= is_available and (
            time_us - self.available_since_us >= CATCH_UP_TIMEOUT_US
            or (
                self.finalized_height >= chain_height
                and (self.claims_caught_up or time_us - self.started_us >= STARTUP_WAIT_US)
            )
        )
        is_synced = is_available and (self.has_caught_up or self.claims_caught_up)
        is_voting = is_synced and not self.is_wiped
        self.synced_since_us = (self.synced_since_us or time_us) if is_synced else None
        self.voting_since_us = (self.voting_since_us or time_us) if is_voting else None
