"""The verifier of proofs."""

from typing import NamedTuple

from .blocks import Header
from .encoding import ZERO, Domain, InvalidDataError, compute_hash, require
from .genesis import Genesis
from .merkle import compute_path_root, compute_sparse_path_root
from .proofs import (
    AccountProof,
    AncestryProof,
    CatchUpPage,
    CheckpointCertificate,
    FinalityProof,
    HandoffProof,
    PaymentProof,
    Proof,
)
from .statements import BlockId, Commit, Statement, Vote
from .validator_set import (
    QuorumSignature,
    SetDifference,
    ValidatorSet,
    apply_difference,
    verify_quorum,
)

MAX_CLOCK_DRIFT_MS = 60_000


class Verification(NamedTuple):
    """What a valid proof shows: final headers, and statements with their signers."""

    proven_header: Header
    final_headers: list[Header]
    certificates: list[tuple[Statement, tuple[bytes, ...]]]


class LightClient:
    """A trusted state that starts at genesis."""

    def __init__(self, genesis: Genesis, accepts_commit_certificates: bool) -> None:
        self.genesis = genesis
        self.accepts_commit_certificates = accepts_commit_certificates
        self.finalized = genesis.header
        self.sets = {0: genesis.validator_set}

    def verify_proof(self, proof: Proof, now_ms: int) -> Verification:
        """Apply `proof` to the trusted state, or raise `InvalidDataError` and change nothing."""
        parameters = self.genesis.parameters
        expiry_ms = parameters.get_timestamp_ms(self.finalized) + parameters.trusting_period_ms
        require(now_ms <= expiry_ms, "the trusted state has expired")
        update = _Update(self, now_ms)
        proven_header = update.apply_proof(proof)
        self.finalized, self.sets = update.finalized, update.sets
        return Verification(
            proven_header, [proven_header, *update.final_headers], update.certificates
        )


def _verify_ancestry(proof: AncestryProof, descendant: Header) -> None:
    leaf = compute_hash(Domain.HISTORY_LEAF, proof.header.hash)
    root = compute_path_root(leaf, proof.header.height, descendant.height, proof.path)
    require(root == descendant.history_root, "the ancestry path does not lead to history_root")


class _Update:
    """A working copy of a client's trusted state. Each `apply_*` returns the proven header."""

    def __init__(self, client: LightClient, now_ms: int) -> None:
        self._client = client
        self._parameters = client.genesis.parameters
        self._now_ms = now_ms
        self.finalized = client.finalized
        self.sets = dict(client.sets)
        self.final_headers: list[Header] = []
        self.certificates: list[tuple[Statement, tuple[bytes, ...]]] = []

    def apply_proof(self, proof: Proof) -> Header:
        match proof:
            case PaymentProof():
                return self._apply_payment(proof)
            case FinalityProof():
                return self._apply_finality(proof)
            case HandoffProof():
                return self._apply_handoff(proof)
            case CheckpointCertificate():
                return self._apply_checkpoint(proof)
            case AccountProof():
                return self._apply_account(proof)
            case CatchUpPage():
                return self._apply_page(proof)

    def _verify_certificate(
        self, term: int, header: Header, statement: Statement, signature: QuorumSignature
    ) -> None:
        timestamp_ms = max(map(self._parameters.get_timestamp_ms, (header, self.finalized)))
        require(
            timestamp_ms <= self._now_ms + MAX_CLOCK_DRIFT_MS,
            "a header's timestamp exceeds the maximum clock drift",
        )
        if term not in self.sets:
            raise InvalidDataError(f"signing term {term} is not among trusted {list(self.sets)}")
        chain_id = self._client.genesis.chain_id
        signers = verify_quorum(chain_id, self.sets[term], statement.encode(), signature)
        self.certificates.append((statement, signers))

    def _accept_header(self, header: Header) -> None:
        self.final_headers.append(header)
        if header.height > self.finalized.height:
            self.finalized = header
            self.sets.pop(self._parameters.get_term(header.height) - 1, None)

    def _apply_finality(self, proof: FinalityProof) -> Header:
        header, term = proof.header, proof.get_signing_term(self._parameters)
        statement: Statement
        if proof.direct_child is None:
            require(self._client.accepts_commit_certificates, "commit certificate without opt-in")
            statement = Commit(term, header.id)
        else:
            child = BlockId(header.height + 1, proof.direct_child.child_hash)
            statement = Vote(term, header.id, child)
        self._verify_certificate(term, header, statement, proof.signature)
        require(
            header.height >= self._parameters.get_root_height(term),
            "the header is below the root of the signing term",
        )
        proven = header
        if proof.ancestor is not None:
            _verify_ancestry(proof.ancestor, header)
            proven = proof.ancestor.header
        last_height = self._parameters.get_last_height(term)
        require(proven.height <= last_height, "the proven header is above the signing term")
        self._accept_header(header if header.height <= last_height else proven)
        return proven

    @staticmethod
    def _derive_set(base: ValidatorSet, difference: SetDifference, header: Header) -> ValidatorSet:
        result = apply_difference(base, difference)
        require(result.hash == header.elected_set_hash, "the set does not match elected_set_hash")
        return result

    def _apply_handoff(self, proof: HandoffProof) -> Header:
        term = proof.finality.get_signing_term(self._parameters)
        proven = self._apply_finality(proof.finality)
        require(
            proven.height >= (term + 1) * self._parameters.epoch_length,
            "the handoff's header precedes the election",
        )
        self.sets[term + 1] = self._derive_set(self.sets[term], proof.difference, proven)
        return proven

    def _apply_checkpoint(self, proof: CheckpointCertificate) -> Header:
        root = proof.root
        term = root.height // self._parameters.epoch_length
        require(term > proof.signer_term, f"checkpoint term {term} does not exceed signer_term")
        require(root.height == self._parameters.get_root_height(term), "the header is no root")
        checkpoint = root.get_checkpoint(term)
        self._verify_certificate(proof.signer_term, root, checkpoint, proof.signature)
        new_set = self._derive_set(self.sets[proof.signer_term], proof.difference, root)
        self._accept_header(root)
        self.sets = {term: new_set}
        return root

    def _apply_header_proof(self, proof: FinalityProof | AncestryProof) -> Header:
        if isinstance(proof, FinalityProof):
            return self._apply_finality(proof)
        if proof.path or proof.header.hash != self.finalized.hash:
            _verify_ancestry(proof, self.finalized)
        return proof.header

    def _apply_payment(self, proof: PaymentProof) -> Header:
        header = self._apply_header_proof(proof.header)
        require(bool(proof.receipts), "the payment proof has no receipt")
        previous_index = -1
        for receipt, index, path in proof.receipts:
            require(index > previous_index, "the receipt indices are not strictly ascending")
            root = compute_path_root(receipt.compute_leaf(), index, proof.receipt_count, path)
            require(root == header.receipts_root, "the receipt's path does not give receipts_root")
            previous_index = index
        return header

    def _apply_account(self, proof: AccountProof) -> Header:
        header = self._apply_header_proof(proof.header)
        node = ZERO if proof.leaf is None else compute_hash(Domain.ACCOUNT_LEAF, proof.leaf)
        path = compute_hash(Domain.ACCOUNT_PATH, proof.address)
        accounts_root = compute_sparse_path_root(node, path, proof.siblings)
        root = compute_hash(Domain.STATE_ROOT, accounts_root + proof.system_hash)
        require(root == header.state_root, "the account's path does not give state_root")
        return header

    def _apply_page(self, page: CatchUpPage) -> Header:
        require(bool(page.steps) or page.head is not None, "the catch-up page is empty")
        for step in page.steps:
            if isinstance(step, HandoffProof):
                term = step.finality.get_signing_term(self._parameters)
            else:
                term = step.signer_term
            require(term == max(self.sets), f"signing term {term} is not the newest trusted term")
            self.final_headers.append(self.apply_proof(step))
        return self.finalized if page.head is None else self._apply_finality(page.head)
