// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Borsh} from "./Borsh.sol";
import {Domain} from "./Domain.sol";

/// @title The append-only Merkle trees of receipts and of block hashes
/// @notice A proof of several leaves is checked from left to right. Each leaf is hashed towards the root until it is the
/// left sibling of the next leaf's ancestor, so the proof lists its nodes in that order.
library Merkle {
    /// @notice The state of a proof's check.
    struct Cursor {
        uint256 leafCount;
        /// @dev The calldata offsets of the first unused node, and of the end of the nodes.
        uint256 nodeOffset;
        uint256 nodeEndOffset;
        /// @dev For each level, the left sibling that an earlier leaf has computed, or zero.
        bytes32[64] leftSiblings;
    }

    /// @dev The `nextIndex` of the last leaf.
    uint256 internal constant NO_INDEX = type(uint256).max;

    /// @notice An index is repeated or out of range, or a node is missing or unused.
    error MalformedMerkleProof();

    /// @param nodes The siblings that the leaves do not determine.
    function createCursor(uint256 leafCount, bytes calldata nodes) internal pure returns (Cursor memory cursor) {
        assembly ("memory-safe") {
            mstore(cursor, leafCount)
            mstore(add(cursor, 32), nodes.offset)
            mstore(add(cursor, 64), add(nodes.offset, nodes.length))
        }
    }

    /// @notice Adds the leaf at `index`, which precedes that at `nextIndex`. For the last leaf it returns the top node.
    function addLeaf(
        Cursor memory cursor,
        bytes32 leafHash,
        uint256 index,
        uint256 nextIndex
    ) internal view returns (bytes32 node) {
        if (index >= nextIndex || index >= cursor.leafCount) revert MalformedMerkleProof();
        uint8 nodeDomain = Domain.MERKLE_NODE;
        // This loop is most of a payment's execution, and costs three times as much in Solidity.
        assembly ("memory-safe") {
            node := leafHash
            // The two children follow the domain, which is the last byte of the word before them.
            let children := add(mload(0x40), 32)
            mstore(sub(children, 32), nodeDomain)
            let nodeOffset := mload(add(cursor, 32))
            let pending := mload(add(cursor, 96))
            for {
                let lastIndex := sub(mload(cursor), 1)
            } lastIndex {
                lastIndex := shr(1, lastIndex)
                index := shr(1, index)
                nextIndex := shr(1, nextIndex)
                pending := add(pending, 32)
            } {
                switch and(index, 1)
                case 0 {
                    if eq(add(index, 1), nextIndex) {
                        mstore(pending, node)
                        break
                    }
                    // A last node without a sibling moves up unchanged.
                    if eq(index, lastIndex) {
                        continue
                    }
                    mstore(children, node)
                    mstore(add(children, 32), calldataload(nodeOffset))
                    nodeOffset := add(nodeOffset, 32)
                }
                default {
                    mstore(add(children, 32), node)
                    node := mload(pending)
                    mstore(pending, 0)
                    if iszero(node) {
                        node := calldataload(nodeOffset)
                        nodeOffset := add(nodeOffset, 32)
                    }
                    mstore(children, node)
                }
                if iszero(staticcall(gas(), 2, sub(children, 1), 65, 0, 32)) {
                    revert(0, 0)
                }
                node := mload(0)
            }
            mstore(add(cursor, 32), nodeOffset)
        }
    }

    /// @notice Returns the root of the tree whose top node `addLeaf` has returned.
    function computeRoot(Cursor memory cursor, bytes32 topNode) internal pure returns (bytes32) {
        require(cursor.nodeOffset == cursor.nodeEndOffset, MalformedMerkleProof());
        return sha256(abi.encodePacked(Domain.MERKLE_ROOT, Borsh.encodeUint64(cursor.leafCount), topNode));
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
