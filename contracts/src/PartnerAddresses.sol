// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Borsh} from "./Borsh.sol";

/// @title The text form of an address, as a payer writes it in a transfer's reference
/// @notice It works on 20 characters at once. A loop over the characters would double the gas of a payment.
library PartnerAddresses {
    using Borsh for bytes;

    /// @dev The value 1 in each of 20 bytes.
    uint256 private constant ONES = 0x000101010101010101010101010101010101010101;

    /// @notice Returns the address of `text`, or zero unless it is `0x` and 40 hexadecimal digits.
    /// Letters of both cases must match the checksum of EIP-55.
    function parseAddress(bytes calldata text) internal pure returns (address) {
        if (text.length != 42 || bytes2(text.readWord(0)) != "0x") return address(0);
        (uint256 left, uint256 right) = (uint256(text.readWord(2)) >> 96, uint256(text.readWord(22)) >> 96);
        (uint256 leftLetters, uint256 rightLetters) = ((left >> 6) & ONES, (right >> 6) & ONES);
        (uint256 leftLower, uint256 rightLower) = (left | (leftLetters << 5), right | (rightLetters << 5));
        uint256 value;
        unchecked {
            uint256 leftDigits = (left & (15 * ONES)) + 9 * leftLetters;
            uint256 rightDigits = (right & (15 * ONES)) + 9 * rightLetters;
            if (_formatDigits(leftDigits) != leftLower || _formatDigits(rightDigits) != rightLower) return address(0);
            value = (_packDigits(leftDigits) << 80) | _packDigits(rightDigits);
        }
        // Each letter has one bit here, which is set if it is in upper case.
        uint256 upperBits = (left ^ leftLower) | ((right ^ rightLower) << 1);
        uint256 letterBits = (leftLetters << 5) | (rightLetters << 6);
        if (upperBits != 0 && upperBits != letterBits) {
            uint256 digest;
            assembly ("memory-safe") {
                mstore(20, rightLower)
                mstore(0, leftLower)
                digest := keccak256(12, 40)
            }
            uint256 expectedBits = (_unpackHighBits(digest >> 176) << 2) | (_unpackHighBits(digest >> 96) << 3);
            if (upperBits != expectedBits & letterBits) return address(0);
        }
        return address(uint160(value));
    }

    /// @dev Returns the lower-case character of the lower four bits of each byte.
    function _formatDigits(uint256 digits) private pure returns (uint256) {
        unchecked {
            digits &= 15 * ONES;
            return digits + 0x30 * ONES + 39 * (((digits + 6 * ONES) >> 4) & ONES);
        }
    }

    /// @dev Joins the lower four bits of each of 20 bytes.
    function _packDigits(uint256 digits) private pure returns (uint256) {
        digits = (digits | (digits >> 4)) & 0x0000ff00ff00ff00ff00ff00ff00ff00ff00ff00ff;
        digits = (digits | (digits >> 8)) & 0x000000ffff0000ffff0000ffff0000ffff0000ffff;
        digits = (digits | (digits >> 16)) & 0x00ffffffff00000000ffffffff00000000ffffffff;
        digits = (digits | (digits >> 32)) & 0x00ffffffff0000000000000000ffffffffffffffff;
        return (digits | (digits >> 64)) & 0xffffffffffffffffffff;
    }

    /// @dev Moves each of the lowest 20 hexadecimal digits to a byte of its own, and keeps only its highest bit.
    function _unpackHighBits(uint256 digits) private pure returns (uint256) {
        digits &= 0x88888888888888888888;
        digits = (digits | (digits << 64)) & 0x00ffffffff0000000000000000ffffffffffffffff;
        digits = (digits | (digits << 32)) & 0x00ffffffff00000000ffffffff00000000ffffffff;
        digits = (digits | (digits << 16)) & 0x000000ffff0000ffff0000ffff0000ffff0000ffff;
        digits = (digits | (digits << 8)) & 0x0000ff00ff00ff00ff00ff00ff00ff00ff00ff00ff;
        return (digits | (digits << 4)) & (8 * ONES);
    }
}
