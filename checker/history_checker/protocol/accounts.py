"""Balances, sequence numbers and the account tree."""

import struct
from collections import Counter
from copy import deepcopy

from .encoding import Domain, compute_hash, encode_list, encode_u64
from .merkle import SparseTree

_ENTRY_LAYOUT = struct.Struct("<HQ")


def encode_entries(entries: dict[int, int]) -> bytes:
    return encode_list(_ENTRY_LAYOUT.pack(*entry) for entry in sorted(entries.items()) if entry[1])


class Account:
    __slots__ = ("balances", "incoming_sequences", "outgoing_sequence")

    def __init__(self) -> None:
        self.outgoing_sequence = 0
        self.balances: dict[int, int] = {}
        self.incoming_sequences: dict[int, int] = {}

    def encode(self) -> bytes:
        return (
            encode_u64(self.outgoing_sequence)
            + encode_entries(self.balances)
            + encode_entries(self.incoming_sequences)
        )


class Accounts:
    def __init__(self) -> None:
        self._accounts: dict[bytes, Account] = {}
        self._changed_addresses: set[bytes] = set()
        self._tree = SparseTree()
        # The sums of the open holds, by holder and asset.
        self.held_amounts: Counter[tuple[bytes, int]] = Counter()

    def __len__(self) -> int:
        return len(self._accounts)

    def __contains__(self, address: bytes) -> bool:
        return address in self._accounts

    def get_balance(self, address: bytes, asset: int) -> int:
        account = self._accounts.get(address)
        return 0 if account is None else account.balances.get(asset, 0)

    def get_available_balance(self, address: bytes, asset: int) -> int:
        return self.get_balance(address, asset) - self.held_amounts[address, asset]

    def sum_balances(self, asset: int) -> int:
        return sum(account.balances.get(asset, 0) for account in self._accounts.values())

    def open_account(self, address: bytes) -> Account:
        """Return the account at `address` for modification, and create it if it is absent."""
        self._changed_addresses.add(address)
        account = self._accounts.get(address)
        if account is None:
            account = self._accounts[address] = Account()
        return account

    def add_balance(self, address: bytes, asset: int, amount: int) -> None:
        """Add `amount`, which may be negative. A zero amount creates no account."""
        if amount:
            balances = self.open_account(address).balances
            balances[asset] = balances.get(asset, 0) + amount

    def take_sequence(self, address: bytes) -> int:
        """Return the next outgoing sequence number of `address`."""
        account = self.open_account(address)
        account.outgoing_sequence += 1
        return account.outgoing_sequence

    def receive_payment(self, recipient: bytes, lane: int, asset: int, amount: int) -> int:
        """Credit `amount`, and return its incoming sequence number."""
        self.add_balance(recipient, asset, amount)
        sequences = self.open_account(recipient).incoming_sequences
        sequences[lane] = sequences.get(lane, 0) + 1
        return sequences[lane]

    def copy_accounts(self, addresses: list[bytes]) -> dict[bytes, Account | None]:
        return {address: deepcopy(self._accounts.get(address)) for address in addresses}

    def restore_accounts(self, copies: dict[bytes, Account | None]) -> None:
        """Revert to the result of `copy_accounts`, which must be of the same block."""
        for address, account in copies.items():
            if account is None:
                self._accounts.pop(address, None)
                self._changed_addresses.discard(address)
            else:
                self._accounts[address] = account

    def compute_root(self) -> bytes:
        leaves = {
            compute_hash(Domain.ACCOUNT_PATH, address): compute_hash(
                Domain.ACCOUNT_LEAF, b"\0" + address + self._accounts[address].encode()
            )
            for address in self._changed_addresses
        }
        self._changed_addresses.clear()
        return self._tree.update_leaves(leaves)
