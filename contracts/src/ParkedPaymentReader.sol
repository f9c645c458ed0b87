// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {TilburyBridge} from "./TilburyBridge.sol";

/// @title Lists the parked payments of a bridge contract of any release in one `eth_call`
/// @notice It is never deployed: its constructor reverts with the result.
contract ParkedPaymentReader {
    struct Entry {
        uint64 sequence;
        address recipient;
        uint16 asset;
        uint64 amount;
    }

    /// @dev The gas for one more read and for encoding the result. Nodes limit the gas of a call.
    uint256 private constant RESERVED_GAS = 200_000;

    /// @notice `entries` are all selected payments from `firstSequence` to `nextSequence - 1`.
    error Page(Entry[] entries, uint64 nextSequence);

    /// @param retryGas Unless it is zero, only the payments that a retry with this much gas pays are listed.
    constructor(TilburyBridge bridge, uint64 firstSequence, uint64 endSequence, uint8 maxEntryCount, uint64 retryGas) {
        Entry[] memory entries = new Entry[](maxEntryCount);
        (uint64 sequence, uint256 entryCount) = (firstSequence, 0);
        for (; sequence < endSequence && entryCount < maxEntryCount && gasleft() > RESERVED_GAS; ++sequence) {
            (address recipient, uint16 asset, uint64 amount) = bridge.parkedPayments(sequence);
            if (amount == 0) continue;
            if (retryGas != 0) {
                // The next page starts here, with all the gas of its call.
                if (gasleft() < retryGas + RESERVED_GAS && sequence != firstSequence) break;
                if (!_retryPayment(bridge, sequence, retryGas)) continue;
            }
            entries[entryCount] = Entry(sequence, recipient, asset, amount);
            ++entryCount;
        }
        assembly ("memory-safe") {
            mstore(entries, entryCount)
        }
        revert Page(entries, sequence);
    }

    function _retryPayment(TilburyBridge bridge, uint64 sequence, uint64 retryGas) private returns (bool isPaid) {
        try bridge.retryPayment{gas: retryGas}(sequence) {
            return true;
        } catch {
            return false;
        }
    }
}
