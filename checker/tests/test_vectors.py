"""The protocol implementation reproduces the committed test vectors."""

import json
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from history_checker.protocol.blocks import decode_transactions, read_block
from history_checker.protocol.encoding import InvalidDataError, decode
from history_checker.protocol.genesis import decode_genesis
from history_checker.protocol.ledger import Ledger
from history_checker.protocol.light_client import LightClient
from history_checker.protocol.merkle import AppendOnlyTree, compute_path_root
from history_checker.protocol.proofs import read_multiproof, read_proof
from history_checker.protocol.signatures import verify_possession, verify_statement
from history_checker.protocol.statements import read_statement
from history_checker.protocol.transactions import read_transaction, verify_authorization

VECTOR_DIRECTORY = Path(__file__).parents[2] / "test-vectors"
ENCODINGS, PROOFS, CHAIN, CHAIN_2, CHAIN_3, CHAIN_4, HOLDS = (
    json.loads((VECTOR_DIRECTORY / f"{name}.json").read_text())
    for name in (
        "encodings",
        "proofs",
        "chain",
        *(f"chain-version-{n}" for n in (2, 3, 4)),
        "chain-holds",
    )
)
CHAIN_SETTINGS = json.loads((VECTOR_DIRECTORY / "chain-settings.json").read_text())
CHAIN_5 = json.loads((VECTOR_DIRECTORY / "chain-version-5.json").read_text())
CHAIN_6 = json.loads((VECTOR_DIRECTORY / "chain-version-6.json").read_text())
LIMITED_KEYS = json.loads((VECTOR_DIRECTORY / "chain-limited-keys.json").read_text())
MULTIPROOFS = json.loads((VECTOR_DIRECTORY / "multiproofs.json").read_text())
CHAIN_ID = bytes.fromhex(ENCODINGS["chain_id"])
VOTE_KEY = bytes.fromhex(ENCODINGS["vote_key"]["public_key"])
GENESIS = decode_genesis(bytes.fromhex(CHAIN["genesis_encoding"]))


def test_possession_proof_is_bound_to_its_owner() -> None:
    owner = bytes.fromhex(ENCODINGS["account"]["public_key"])
    proof = bytes.fromhex(ENCODINGS["vote_key"]["possession_proof"])
    assert verify_possession(CHAIN_ID, owner, VOTE_KEY, proof)
    assert not verify_possession(CHAIN_ID, bytes(32), VOTE_KEY, proof)


@pytest.mark.parametrize("case", ENCODINGS["statements"], ids=lambda case: case["name"])
def test_statement_round_trips_and_verifies(case: dict[str, str]) -> None:
    encoding, signature = bytes.fromhex(case["encoding"]), bytes.fromhex(case["signature"])
    assert decode(encoding, read_statement).encode() == encoding
    assert verify_statement(CHAIN_ID, encoding, [VOTE_KEY], [signature])
    assert not verify_statement(bytes(32), encoding, [VOTE_KEY], [signature])


@pytest.mark.parametrize("case", ENCODINGS["transactions"], ids=lambda case: case["name"])
def test_transaction_has_expected_id_and_signature(case: dict[str, str]) -> None:
    item = decode(bytes.fromhex(case["encoding"]), partial(read_transaction, chain_id=CHAIN_ID))
    assert item.id.hex() == case["id"]
    assert verify_authorization(item)
    assert not verify_authorization(item._replace(id=bytes(32)))


@pytest.mark.parametrize("case", ENCODINGS["merkle_trees"])
def test_merkle_tree_has_expected_root(case: dict[str, Any]) -> None:
    leaves = [bytes.fromhex(leaf) for leaf in case["leaves"]]
    assert AppendOnlyTree(leaves).compute_root().hex() == case["root"]
    for index, path in enumerate(case["paths"]):
        root = compute_path_root(leaves[index], index, len(leaves), [*map(bytes.fromhex, path)])
        assert root.hex() == case["root"]


@pytest.mark.parametrize(
    "chain",
    [CHAIN, CHAIN_2, CHAIN_3, CHAIN_4, CHAIN_5, CHAIN_6, CHAIN_SETTINGS, HOLDS, LIMITED_KEYS],
    ids=[*"123456", "settings", "holds", "limited keys"],
)
def test_chain_replays_to_expected_receipts_and_state(chain: dict[str, Any]) -> None:
    genesis = decode_genesis(bytes.fromhex(chain["genesis_encoding"]))
    assert genesis.chain_id.hex() == chain["chain_id"]
    assert genesis.header.encoding.hex() == chain["genesis_header"]
    ledger = Ledger(genesis, bytes.fromhex(chain["allocations_file"]))
    for case in chain["blocks"]:
        block = decode(bytes.fromhex(case["block"]), read_block)
        batches = [bytes.fromhex(batch) for batch in case["batches"]]
        assert block.header.hash.hex() == case["hash"]
        assert b"".join(ledger.encode_system_state()).hex() == case["parent_system_summary"]
        assert ledger.accounts.compute_root().hex() == case["parent_accounts_root"]
        ledger.verify_state_root(block.header)
        if block.header.protocol_version >= 2:  # The ledger does not read this field.
            block = block._replace(proposer_signature=bytes(96))
        ledger.verify_signatures(block)
        count_before = ledger.applied_operation_count
        receipts = ledger.execute_block(
            block, decode_transactions(genesis.chain_id, block, batches)
        )
        assert [receipt.encode().hex() for receipt in receipts] == case["receipts"]
        assert ledger.applied_operation_count - count_before == case["applied_operation_count"]
        ledger.verify_supply()


@pytest.mark.parametrize("case", MULTIPROOFS["cases"], ids=lambda case: case["name"])
def test_multiproof_has_expected_result(case: dict[str, Any]) -> None:
    client, encoding = LightClient(GENESIS, False), bytes.fromhex(case["multiproof"])
    if case["payment_proof"] is None:
        with pytest.raises(InvalidDataError):
            client.verify_proof(decode(encoding, read_multiproof), MULTIPROOFS["now_ms"])
    else:
        proof = decode(encoding, read_multiproof)
        assert proof == decode(bytes.fromhex(case["payment_proof"]), read_proof)
        assert client.verify_proof(proof, MULTIPROOFS["now_ms"]).proven_header.height == 1


@pytest.mark.parametrize("case", PROOFS["cases"], ids=lambda case: case["name"])
def test_proof_has_expected_result(case: dict[str, Any]) -> None:
    client = LightClient(GENESIS, case["accepts_commit_certificates"])

    def verify_proof(encoding: str) -> int:
        proof = decode(bytes.fromhex(encoding), read_proof)
        return client.verify_proof(proof, case["now_ms"]).proven_header.height

    for encoding in case["setup"]:
        verify_proof(encoding)
    if case["is_valid"]:
        assert verify_proof(case["proof"]) == case["proven_height"]
    else:
        with pytest.raises(InvalidDataError):
            verify_proof(case["proof"])
    assert client.finalized.height == case["finalized_height"]
