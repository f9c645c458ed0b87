// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

/// @title The little-endian integers and fixed-size fields of Tilbury's encoding
/// @notice `take` checks bounds. The `read` functions do not: they are for data whose size the caller has checked.
library Borsh {
    /// @notice The bytes are truncated, or are not the one encoding of a value.
    error MalformedEncoding();

    /// @notice Splits `data` after `size` bytes.
    function take(bytes calldata data, uint256 size) internal pure returns (bytes calldata head, bytes calldata tail) {
        if (size > data.length) revert MalformedEncoding();
        assembly ("memory-safe") {
            head.offset := data.offset
            head.length := size
            tail.offset := add(data.offset, size)
            tail.length := sub(data.length, size)
        }
    }

    /// @notice Splits `data` after a list of items of `itemSize` bytes, and returns the items without their count.
    function takeList(bytes calldata data, uint256 itemSize) internal pure returns (bytes calldata, bytes calldata) {
        (bytes calldata count, bytes calldata tail) = take(data, 4);
        return take(tail, uint32(readUint64(count, 0)) * itemSize);
    }

    function readWord(bytes calldata data, uint256 offset) internal pure returns (bytes32 word) {
        assembly ("memory-safe") {
            word := calldataload(add(data.offset, offset))
        }
    }

    function readUint8(bytes calldata data, uint256 offset) internal pure returns (uint256) {
        return uint256(readWord(data, offset)) >> 248;
    }

    function readUint16(bytes calldata data, uint256 offset) internal pure returns (uint256) {
        uint256 word = uint256(readWord(data, offset));
        return (word >> 248) | ((word >> 232) & 0xff00);
    }

    function readUint64(bytes calldata data, uint256 offset) internal pure returns (uint256) {
        return reverseBytes(uint256(readWord(data, offset)) >> 192);
    }

    function encodeUint64(uint256 value) internal pure returns (bytes8) {
        return bytes8(uint64(reverseBytes(uint64(value))));
    }

    /// @notice Reverses the 8 bytes of `value`, which must be below 2^64.
    function reverseBytes(uint256 value) internal pure returns (uint256) {
        value = ((value >> 8) & 0x00ff00ff00ff00ff) | ((value & 0x00ff00ff00ff00ff) << 8);
        value = ((value >> 16) & 0x0000ffff0000ffff) | ((value & 0x0000ffff0000ffff) << 16);
        return (value >> 32) | ((value & 0xffffffff) << 32);
    }
}
