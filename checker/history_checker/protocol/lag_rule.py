"""The lag rule of protocol version 2."""

from dataclasses import dataclass

from .blocks import Block
from .encoding import encode_u64, require
from .genesis import Parameters
from .staking_state import OpenTerm

MAX_LAG = 3


@dataclass
class LagState:
    recorded_final_height: int
    is_active: bool

    def encode(self) -> bytes:
        return encode_u64(self.recorded_final_height) + self.is_active.to_bytes()

    def apply_block(self, block: Block, open_term: OpenTerm, parameters: Parameters) -> None:
        """Record the attestations of `block`, which must keep the rule."""
        root, height = open_term.root, block.header.height
        required_height = root.height if root.protocol_version >= 2 else 0
        for vote, _ in block.attestations:
            if vote.term == open_term.term:
                self._require_height(required_height, "an attestation of the open term")
            if vote.target.height == vote.source.height + 1:
                final_height = min(vote.source.height, parameters.get_last_height(vote.term))
                self.recorded_final_height = max(self.recorded_final_height, final_height)
        if self.is_active:
            self._require_height(height - MAX_LAG, "the lag rule")
        elif height == parameters.get_last_height(open_term.term):
            self._require_height(required_height, "the last block of the term")
        self.is_active |= root.protocol_version >= 2 and self.recorded_final_height >= root.height

    def _require_height(self, height: int, cause: str) -> None:
        recorded = self.recorded_final_height
        require(recorded >= height, f"recorded_final_height is {recorded}; {cause} needs {height}")
