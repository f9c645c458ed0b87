// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Borsh} from "./Borsh.sol";
import {Domain} from "./Domain.sol";
import {Merkle} from "./Merkle.sol";

/// @notice The fields of a block header that a verifier reads, and its hash.
struct Header {
    bytes32 hash;
    uint256 height;
    uint256 slot;
    bytes32 parentHash;
    uint256 sourceHeight;
    bytes32 sourceHash;
    bytes32 receiptsRoot;
    bytes32 historyRoot;
    bytes32 validatorSetHash;
    bytes32 electedSetHash;
}

/// @title Block headers, their ancestry and their receipts
library Headers {
    using Borsh for bytes;
    using Merkle for Merkle.Cursor;

    /// @notice Receipts of one block, with their proof.
    struct BlockReceipts {
        /// @dev It is empty for the final header itself.
        bytes header;
        /// @dev The path from `header` to the history root of the final header.
        bytes ancestry;
        uint32 receiptCount;
        /// @dev For each receipt: its index as four big-endian bytes, its size as one byte, and its encoding.
        bytes receipts;
        /// @dev See `Merkle`.
        bytes nodes;
    }

    uint256 private constant HEADER_SIZE = 348;
    /// @dev Size of a receipt's index and size.
    uint256 private constant RECEIPT_PREFIX_SIZE = 5;

    /// @notice A path does not connect the block at `height` to the final header.
    error AncestryMismatch(uint256 height);
    /// @notice The receipts are not in the block at `height`.
    error ReceiptMismatch(uint256 height);

    function takeHeader(bytes calldata data) internal view returns (Header memory header, bytes calldata tail) {
        (data, tail) = data.take(HEADER_SIZE);
        header.hash = Merkle.hashData(Domain.HEADER, data);
        header.height = data.readUint64(2);
        header.slot = data.readUint64(10);
        header.parentHash = data.readWord(18);
        header.sourceHeight = data.readUint64(50);
        header.sourceHash = data.readWord(58);
        header.receiptsRoot = data.readWord(124);
        header.historyRoot = data.readWord(188);
        header.validatorSetHash = data.readWord(220);
        header.electedSetHash = data.readWord(252);
    }

    function decodeHeader(bytes calldata data) internal view returns (Header memory header) {
        (header, data) = takeHeader(data);
        require(data.length == 0, Borsh.MalformedEncoding());
    }

    /// @notice Reverts unless `path` connects `ancestor` to the history of `descendant`.
    function checkAncestry(Header memory ancestor, bytes calldata path, Header memory descendant) internal view {
        Merkle.Cursor memory cursor = Merkle.createCursor(descendant.height, path);
        bytes32 leafHash = sha256(abi.encodePacked(Domain.HISTORY_LEAF, ancestor.hash));
        bytes32 root = cursor.computeRoot(cursor.addLeaf(leafHash, ancestor.height, Merkle.NO_INDEX));
        require(root == descendant.historyRoot, AncestryMismatch(ancestor.height));
    }

    /// @notice Reverts unless the receipts of `proof` are in `finalHeader` or in an ancestor of it.
    /// @return header The block that has them.
    function checkReceipts(
        BlockReceipts calldata proof,
        Header memory finalHeader
    ) internal view returns (Header memory header) {
        header = finalHeader;
        if (proof.header.length != 0 || proof.ancestry.length != 0) {
            header = decodeHeader(proof.header);
            checkAncestry(header, proof.ancestry, finalHeader);
        }
        Merkle.Cursor memory cursor = Merkle.createCursor(proof.receiptCount, proof.nodes);
        bytes calldata entries = proof.receipts;
        uint256 nextIndex = uint256(entries.readWord(0)) >> 224;
        bytes32 node;
        do {
            bytes calldata receipt;
            (receipt, entries) = takeReceipt(entries);
            uint256 index = nextIndex;
            nextIndex = entries.length == 0 ? Merkle.NO_INDEX : uint256(entries.readWord(0)) >> 224;
            node = cursor.addLeaf(Merkle.hashData(Domain.RECEIPT_LEAF, receipt), index, nextIndex);
        } while (entries.length != 0);
        require(cursor.computeRoot(node) == header.receiptsRoot, ReceiptMismatch(header.height));
    }

    /// @notice Splits `BlockReceipts.receipts` after its first entry, and returns that receipt's encoding.
    function takeReceipt(bytes calldata entries) internal pure returns (bytes calldata receipt, bytes calldata tail) {
        uint256 size;
        assembly ("memory-safe") {
            receipt.offset := add(entries.offset, RECEIPT_PREFIX_SIZE)
            receipt.length := byte(4, calldataload(entries.offset))
            size := add(RECEIPT_PREFIX_SIZE, receipt.length)
            tail.offset := add(entries.offset, size)
            tail.length := sub(entries.length, size)
        }
        if (size > entries.length) revert Borsh.MalformedEncoding();
    }

    /// @notice Returns whether `header` names another block than `hash` at `height`, as itself, its parent or its source.
    function namesOtherBlock(Header memory header, uint256 height, bytes32 hash) internal pure returns (bool) {
        if (header.height == height && header.hash != hash) return true;
        // The genesis block has no parent and no source.
        if (header.height == 0) return false;
        return
            (header.height - 1 == height && header.parentHash != hash) ||
            (header.sourceHeight == height && header.sourceHash != hash);
    }
}
