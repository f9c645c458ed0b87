// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Header, Headers} from "../src/Headers.sol";
import {PartnerAddresses} from "../src/PartnerAddresses.sol";
import {ChainParameters} from "../src/Proofs.sol";
import {TilburyLightClient} from "../src/TilburyLightClient.sol";
import {Witness} from "../src/ValidatorSets.sol";

/// @title The light client with a clock in milliseconds, and with its libraries exposed
contract VerifierHarness is TilburyLightClient {
    uint256 private _timeMs;

    constructor(ChainParameters memory chain) TilburyLightClient(chain, msg.sender) {
        _timeMs = chain.genesisTimeMs;
    }

    function setTime(uint256 timeMs) external {
        _timeMs = timeMs;
    }

    function verifyReceipts(
        bytes calldata proof,
        Witness calldata witness,
        Headers.BlockReceipts calldata receipts
    ) external returns (uint256 provenHeight) {
        (Header memory proven, bool isFrozen) = _applyProof(proof, witness, true);
        require(!isFrozen, ClientFrozen());
        return Headers.checkReceipts(receipts, proven).height;
    }

    function parseAddress(bytes calldata text) external pure returns (address) {
        return PartnerAddresses.parseAddress(text);
    }

    // solhint-disable-next-line no-empty-blocks
    function _recordUnfreezing() internal override {}

    function _getTimeMs() internal view override returns (uint256) {
        return _timeMs;
    }
}
