"""The append-only tree of receipts and history, and the sparse tree of the state."""

from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from hashlib import sha256

from .encoding import ZERO, Domain, compute_hash, encode_u64, require

_MERKLE_NODE = Domain.MERKLE_NODE.to_bytes()
_ACCOUNT_NODE = Domain.ACCOUNT_NODE.to_bytes()
PATH_BIT_COUNT = 256


class AppendOnlyTree:
    """Keeps the top node of each complete subtree, largest first."""

    def __init__(self, leaves: Iterable[bytes] = ()) -> None:
        self._leaf_count = 0
        self._top_nodes: list[bytes] = []
        for leaf in leaves:
            self.append_leaf(leaf)

    def append_leaf(self, node: bytes) -> None:
        carry = self._leaf_count
        while carry & 1:
            node = sha256(_MERKLE_NODE + self._top_nodes.pop() + node).digest()
            carry >>= 1
        self._top_nodes.append(node)
        self._leaf_count += 1

    def compute_root(self) -> bytes:
        node = self._top_nodes[-1] if self._top_nodes else ZERO
        for left in reversed(self._top_nodes[:-1]):
            node = sha256(_MERKLE_NODE + left + node).digest()
        return compute_hash(Domain.MERKLE_ROOT, encode_u64(self._leaf_count) + node)


def compute_path_root(node: bytes, index: int, leaf_count: int, path: Sequence[bytes]) -> bytes:
    """Return the root of the append-only tree whose leaf `index` is `node`."""
    require(index < leaf_count, f"index {index} is not below leaf_count {leaf_count}")
    siblings = iter(path)
    last = leaf_count - 1
    while last:
        if index & 1 or index < last:
            sibling = next(siblings, b"")
            require(sibling != b"", "the Merkle path is too short")
            node = sha256(_MERKLE_NODE + (sibling + node if index & 1 else node + sibling)).digest()
        index >>= 1
        last >>= 1
    require(next(siblings, None) is None, "the Merkle path is too long")
    return compute_hash(Domain.MERKLE_ROOT, encode_u64(leaf_count) + node)


def expand_multiproof(
    leaves: Mapping[int, bytes], leaf_count: int, siblings: Sequence[bytes]
) -> dict[int, list[bytes]]:
    """Return the path of each of `leaves`, by its index, from the `siblings` of a multiproof."""
    require(max(leaves) < leaf_count, f"index {max(leaves)} is not below leaf_count {leaf_count}")
    paths: dict[int, list[bytes]] = {index: [] for index in leaves}
    nodes, unused_siblings = dict(leaves), iter(siblings)
    for level in range((leaf_count - 1).bit_length()):
        for index in sorted(nodes):
            if index ^ 1 not in nodes and index ^ 1 <= (leaf_count - 1) >> level:
                nodes[index ^ 1] = next(unused_siblings, b"")
                require(nodes[index ^ 1] != b"", "the multiproof has too few siblings")
        for index, path in paths.items():
            if (index >> level) ^ 1 in nodes:
                path.append(nodes[(index >> level) ^ 1])
        nodes = {
            index // 2: sha256(_MERKLE_NODE + node + nodes[index + 1]).digest()
            if index + 1 in nodes
            else node
            for index, node in nodes.items()
            if index % 2 == 0
        }
    require(next(unused_siblings, None) is None, "the multiproof has too many siblings")
    return paths


def compute_sparse_path_root(node: bytes, path: bytes, siblings: Sequence[bytes]) -> bytes:
    """Return the root of the sparse tree that has `node` on `path`, below `siblings`."""
    require(len(siblings) <= PATH_BIT_COUNT, f"the state path has {len(siblings)} siblings")
    for depth, sibling in reversed(list(enumerate(siblings))):
        is_right = path[depth // 8] >> (7 - depth % 8) & 1
        node = sha256(_ACCOUNT_NODE + (sibling + node if is_right else node + sibling)).digest()
    return node


class SparseTree:
    """A sparse Merkle tree without removal, which rehashes only the changed subtrees."""

    def __init__(self) -> None:
        self._leaves: dict[int, bytes] = {}
        self._sorted_paths: list[int] = []
        # The key of an inner node is the first path of its right subtree.
        self._inner_nodes: dict[int, bytes] = {}

    def update_leaves(self, leaves: Mapping[bytes, bytes]) -> bytes:
        """Set the leaf hash at each path in `leaves`, and return the root."""
        changes = {int.from_bytes(path): leaf for path, leaf in leaves.items()}
        changed_paths = sorted(p for p, leaf in changes.items() if self._leaves.get(p) != leaf)
        new_paths = [path for path in changed_paths if path not in self._leaves]
        if new_paths:
            self._sorted_paths = sorted(self._sorted_paths + new_paths)
        self._leaves.update(changes)
        return self._hash_subtree(0, 1 << PATH_BIT_COUNT - 1, 0, len(self._leaves), changed_paths)

    def _hash_subtree(
        self, prefix: int, bit: int, start: int, end: int, changed_paths: list[int]
    ) -> bytes:
        if end - start <= 1:
            return ZERO if start == end else self._leaves[self._sorted_paths[start]]
        right_prefix = prefix | bit
        if changed_paths:
            middle = bisect_left(self._sorted_paths, right_prefix, start, end)
            split = bisect_left(changed_paths, right_prefix)
            left = self._hash_subtree(prefix, bit >> 1, start, middle, changed_paths[:split])
            right = self._hash_subtree(right_prefix, bit >> 1, middle, end, changed_paths[split:])
            self._inner_nodes[right_prefix] = sha256(_ACCOUNT_NODE + left + right).digest()
        return self._inner_nodes[right_prefix]
