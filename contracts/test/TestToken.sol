// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// @title A token for tests and for the demonstration. Anyone can mint it and block its recipients.
contract TestToken is ERC20 {
    uint8 private immutable DECIMALS;
    mapping(address account => bool) private _isBlocked;

    error RecipientBlocked();

    constructor(uint8 tokenDecimals) ERC20("Test token", "TEST") {
        DECIMALS = tokenDecimals;
    }

    function mintTokens(address recipient, uint256 amount) external {
        _mint(recipient, amount);
    }

    function setBlocked(address account, bool isBlocked) external {
        _isBlocked[account] = isBlocked;
    }

    function decimals() public view override returns (uint8) {
        return DECIMALS;
    }

    function transfer(address recipient, uint256 amount) public override returns (bool) {
        require(!_isBlocked[recipient], RecipientBlocked());
        // This recipient stands for one that the token calls, and that consumes all gas.
        if (recipient == address(type(uint160).max)) {
            assembly ("memory-safe") {
                invalid()
            }
        }
        // This one stands for a transfer that needs more gas than `payOut` gives it.
        require(recipient != address(type(uint160).max - 1) || gasleft() > 500_000, RecipientBlocked());
        return super.transfer(recipient, amount);
    }
}
