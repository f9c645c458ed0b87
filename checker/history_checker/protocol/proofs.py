"""The encodings of proofs."""

from typing import NamedTuple

from .blocks import Header, read_header
from .encoding import Reader, require
from .genesis import Parameters
from .merkle import expand_multiproof
from .transactions import Receipt, read_receipt
from .validator_set import (
    QuorumSignature,
    SetDifference,
    read_quorum_signature,
    read_set_difference,
)

MAX_PAGE_LENGTH = 49_152
MAX_MULTIPROOF_RECEIPT_COUNT = 256


class AncestryProof(NamedTuple):
    header: Header
    path: list[bytes]


class DirectChild(NamedTuple):
    term: int
    child_hash: bytes


class FinalityProof(NamedTuple):
    """`direct_child` is `None` if `signature` is a commit certificate."""

    header: Header
    direct_child: DirectChild | None
    signature: QuorumSignature
    ancestor: AncestryProof | None

    def get_signing_term(self, parameters: Parameters) -> int:
        if self.direct_child is None:
            return parameters.get_term(self.header.height)
        return self.direct_child.term


class HandoffProof(NamedTuple):
    finality: FinalityProof
    difference: SetDifference


class CheckpointCertificate(NamedTuple):
    signer_term: int
    root: Header
    difference: SetDifference
    signature: QuorumSignature


class ReceiptProof(NamedTuple):
    receipt: Receipt
    receipt_index: int
    path: list[bytes]


class PaymentProof(NamedTuple):
    header: FinalityProof | AncestryProof
    receipt_count: int
    receipts: list[ReceiptProof]


class AccountProof(NamedTuple):
    """`leaf` is the encoded `StateLeaf`."""

    header: FinalityProof | AncestryProof
    address: bytes
    leaf: bytes | None
    siblings: list[bytes]
    system_hash: bytes


class CatchUpPage(NamedTuple):
    steps: list[HandoffProof | CheckpointCertificate]
    head: FinalityProof | None


Proof = (
    FinalityProof | HandoffProof | CheckpointCertificate | PaymentProof | AccountProof | CatchUpPage
)


def _read_ancestry(reader: Reader) -> AncestryProof:
    return AncestryProof(read_header(reader), reader.read_hashes())


def read_finality(reader: Reader) -> FinalityProof:
    header = read_header(reader)
    child = None if reader.read_tag(2) else DirectChild(reader.read_u64(), reader.read_hash())
    signature = read_quorum_signature(reader)
    return FinalityProof(header, child, signature, reader.read_option(_read_ancestry))


def read_handoff(reader: Reader) -> HandoffProof:
    return HandoffProof(read_finality(reader), read_set_difference(reader))


def _read_checkpoint_certificate(reader: Reader) -> CheckpointCertificate:
    signer_term, root = reader.read_u64(), read_header(reader)
    difference = read_set_difference(reader)
    return CheckpointCertificate(signer_term, root, difference, read_quorum_signature(reader))


def _read_header_proof(reader: Reader) -> FinalityProof | AncestryProof:
    return _read_ancestry(reader) if reader.read_tag(2) else read_finality(reader)


def read_payment(reader: Reader) -> PaymentProof:
    return PaymentProof(
        _read_header_proof(reader),
        reader.read_u32(),
        reader.read_list(lambda r: ReceiptProof(read_receipt(r), r.read_u32(), r.read_hashes())),
    )


def read_multiproof(reader: Reader) -> PaymentProof:
    """Read a `PaymentMultiproof`, and return its single proofs, which the caller must verify."""
    header, receipt_count = _read_header_proof(reader), reader.read_u32()
    entries = reader.read_list(lambda r: (r.read_u32(), read_receipt(r)))
    require(
        1 <= len(entries) <= MAX_MULTIPROOF_RECEIPT_COUNT,
        f"the multiproof has {len(entries)} receipts",
    )
    leaves = {index: receipt.compute_leaf() for index, receipt in entries}
    paths = expand_multiproof(leaves, receipt_count, reader.read_hashes())
    receipts = [ReceiptProof(receipt, index, paths[index]) for index, receipt in entries]
    return PaymentProof(header, receipt_count, receipts)


def _read_state_leaf(reader: Reader) -> bytes:
    start = reader.offset
    reader.read_tag(1)
    reader.read_fixed(32 + 8)  # address, outgoing_sequence
    for _ in ("balances", "incoming_sequences"):
        reader.read_fixed(reader.read_u32() * (2 + 8))
    return reader.get_bytes_since(start)


def read_account(reader: Reader) -> AccountProof:
    header, address = _read_header_proof(reader), reader.read_hash()
    leaf = reader.read_option(_read_state_leaf)
    return AccountProof(header, address, leaf, reader.read_hashes(), reader.read_hash())


def _read_step(reader: Reader) -> HandoffProof | CheckpointCertificate:
    return _read_checkpoint_certificate(reader) if reader.read_tag(2) else read_handoff(reader)


def read_catch_up_page(reader: Reader) -> CatchUpPage:
    require(len(reader.data) <= MAX_PAGE_LENGTH, f"the page has {len(reader.data)} bytes")
    return CatchUpPage(reader.read_list(_read_step), reader.read_option(read_finality))


def read_proof(reader: Reader) -> Proof:
    """Read a proof with its kind tag."""
    read_functions = (
        read_finality,
        read_handoff,
        _read_checkpoint_certificate,
        read_payment,
        read_account,
    )
    return read_functions[reader.read_tag(len(read_functions))](reader)
