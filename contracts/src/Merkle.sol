// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Borsh} from "./Borsh.sol";
import {Domain} from "./Domain.sol";

/// @title The append-only Merkle trees of receipts and of block hashes
library Merkle {
    struct Leaf {
        uint256 index;
        bytes32 hash;
    }

    /// @notice There is no leaf, an index is repeated or out of range, or a node is missing or unused.
    error MalformedMerkleProof();

    /// @notice Returns the root of the tree with `leafCount` leaves that contains `leaves`, which it overwrites.
    /// @param leaves In strictly ascending order of index.
    /// @param nodes The siblings that the leaves do not determine, level by level from the leaves, and from the left.
    function computeRoot(
        Leaf[] memory leaves,
        uint256 leafCount,
        bytes calldata nodes
    ) internal view returns (bytes32) {
        uint256 count = leaves.length;
        require(count > 0 && leaves[count - 1].index < leafCount, MalformedMerkleProof());
        for (uint256 index = 1; index < count; ++index) {
            require(leaves[index - 1].index < leaves[index].index, MalformedMerkleProof());
        }
        bool isValid = true;
        uint8 nodeDomain = Domain.MERKLE_NODE;
        // This loop is most of a payment's execution, and costs three times as much in Solidity.
        assembly ("memory-safe") {
            let buffer := mload(0x40)
            mstore8(buffer, nodeDomain)
            let nextNode := nodes.offset
            let end := add(add(leaves, 32), shl(5, count))
            for {
                let lastIndex := sub(leafCount, 1)
            } lastIndex {
                lastIndex := shr(1, lastIndex)
            } {
                let output := add(leaves, 32)
                for {
                    let input := output
                } lt(input, end) {
                    output := add(output, 32)
                } {
                    let leaf := mload(input)
                    let index := mload(leaf)
                    input := add(input, 32)
                    mstore(output, leaf)
                    mstore(leaf, shr(1, index))
                    let siblingIndex := xor(index, 1)
                    // A last node without a sibling moves up unchanged.
                    if gt(siblingIndex, lastIndex) {
                        continue
                    }
                    let sibling := calldataload(nextNode)
                    nextNode := add(nextNode, 32)
                    if lt(input, end) {
                        if eq(mload(mload(input)), siblingIndex) {
                            sibling := mload(add(mload(input), 32))
                            nextNode := sub(nextNode, 32)
                            input := add(input, 32)
                        }
                    }
                    let offset := shl(5, and(index, 1))
                    leaf := add(leaf, 32)
                    mstore(add(add(buffer, 1), offset), mload(leaf))
                    mstore(sub(add(buffer, 33), offset), sibling)
                    isValid := and(isValid, staticcall(gas(), 2, buffer, 65, leaf, 32))
                }
                end := output
            }
            isValid := and(isValid, eq(nextNode, add(nodes.offset, nodes.length)))
        }
        require(isValid, MalformedMerkleProof());
        return sha256(abi.encodePacked(Domain.MERKLE_ROOT, Borsh.encodeUint64(leafCount), leaves[0].hash));
    }

    /// @notice Returns the SHA-256 of `domain` followed by `data`, without allocating memory.
    function hashData(uint8 domain, bytes calldata data) internal view returns (bytes32 digest) {
        assembly ("memory-safe") {
            let buffer := mload(0x40)
            mstore8(buffer, domain)
            calldatacopy(add(buffer, 1), data.offset, data.length)
            if iszero(staticcall(gas(), 2, buffer, add(data.length, 1), 0, 32)) {
                revert(0, 0)
            }
            digest := mload(0)
        }
    }
}
