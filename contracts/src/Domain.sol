// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

/// @notice The first byte of each hashed or signed message.
library Domain {
    uint8 internal constant HEADER = 1;
    uint8 internal constant VALIDATOR_SET = 4;
    uint8 internal constant RECEIPT_LEAF = 8;
    uint8 internal constant HISTORY_LEAF = 9;
    uint8 internal constant MERKLE_NODE = 10;
    uint8 internal constant MERKLE_ROOT = 11;
    uint8 internal constant STATEMENT = 17;
}
