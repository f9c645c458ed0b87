// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

// A period has one subperiod less than this, so any interval of its length lies within one window.
uint256 constant WINDOW_SUBPERIOD_COUNT = 16;

/// @notice The amounts that were paid in the latest subperiods.
struct Window {
    uint128 lastSubperiod;
    /// @dev The sum of `amounts`.
    uint64 totalAmount;
    /// @dev The amount of subperiod `s` is at index `s % WINDOW_SUBPERIOD_COUNT`.
    uint64[WINDOW_SUBPERIOD_COUNT] amounts;
}

/// @title A sliding window of paid amounts
library RateLimits {
    /// @notice Records in the empty `window` that `amount` was paid at `timeS`, which is not in the future.
    function startWindow(Window storage window, uint256 periodS, uint256 timeS, uint64 amount) internal {
        window.lastSubperiod = uint128((timeS * (WINDOW_SUBPERIOD_COUNT - 1)) / periodS);
        addAmount(window, amount);
    }

    /// @notice Moves `window` to the present, and returns its total, which includes the last `periodS` seconds.
    function advanceWindow(Window storage window, uint256 periodS) internal returns (uint256) {
        uint256 subperiod;
        unchecked {
            subperiod = (block.timestamp * (WINDOW_SUBPERIOD_COUNT - 1)) / periodS;
        }
        if (subperiod == window.lastSubperiod) return window.totalAmount;
        uint256 elapsedCount = subperiod - window.lastSubperiod;
        uint64 totalAmount = window.totalAmount;
        for (uint256 age; age < elapsedCount && totalAmount != 0; ++age) {
            uint256 index = (subperiod - age) % WINDOW_SUBPERIOD_COUNT;
            totalAmount -= window.amounts[index];
            window.amounts[index] = 0;
        }
        (window.lastSubperiod, window.totalAmount) = (uint128(subperiod), totalAmount);
        return totalAmount;
    }

    /// @notice Adds `amount` to the last subperiod of `window`. The caller has checked that the total stays below 2^64.
    function addAmount(Window storage window, uint64 amount) internal {
        unchecked {
            window.totalAmount += amount;
            window.amounts[window.lastSubperiod % WINDOW_SUBPERIOD_COUNT] += amount;
        }
    }
}
