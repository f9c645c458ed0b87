// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Bls12381, G1Point} from "./Bls12381.sol";
import {Borsh} from "./Borsh.sol";
import {Domain} from "./Domain.sol";

/// @notice What a signature of all seats needs to know about a set. The contract stores its hash.
struct SetSummary {
    G1Point keySum;
    uint256 seatCount;
    uint256 totalStake;
}

/// @notice The untrusted values that the contract needs beside a proof. It checks each of them.
struct Witness {
    /// @dev The summary of the signing set.
    SetSummary summary;
    /// @dev Its encoded seats, without their count. They may be omitted if all have signed and no set changes.
    bytes seats;
    /// @dev The y coordinate of the aggregate signature.
    bytes signatureY;
    /// @dev The y coordinate of the key of each seat that has not signed, in seat order.
    bytes absentYs;
    /// @dev For each seat whose key changes, in seat order: that of the old key if any, then that of the new if any.
    bytes changedYs;
}

/// @title Validator sets: the quorum rule, and differences between sets
library ValidatorSets {
    using Borsh for bytes;
    using Bls12381 for G1Point;

    uint256 internal constant SEAT_SIZE = 56;
    /// @dev A change is a seat's index as two bytes, and the seat.
    uint256 internal constant CHANGE_SIZE = 2 + SEAT_SIZE;
    uint256 private constant KEY_SIZE = Bls12381.COORDINATE_SIZE;
    uint256 private constant MAX_SEAT_COUNT = 512;

    /// @notice The bitmap has the wrong length, or a bit past the last seat.
    error MalformedBitmap();
    /// @notice The signers hold at most two thirds of the stake.
    error InsufficientStake(uint256 signedStake, uint256 totalStake);
    /// @notice A difference is unordered, changes nothing at a seat, or leaves a seat undefined.
    error NonCanonicalDifference();
    /// @notice A set is empty or too large, repeats a key, or has a stake that is zero or overflows the total.
    error InvalidSet();
    /// @notice The witness does not describe the signing set, or has a missing or unused coordinate.
    error WitnessMismatch();

    function hashSeats(bytes memory seats) internal pure returns (bytes32) {
        bytes4 count = bytes4(Borsh.encodeUint64(seats.length / SEAT_SIZE));
        return sha256(abi.encodePacked(Domain.VALIDATOR_SET, count, seats));
    }

    /// @notice Returns the sum of the keys that `bitmap` names, if their seats hold a quorum.
    /// @dev The caller has checked the witness's summary, and its seats if there are any.
    function sumSignerKeys(Witness calldata witness, bytes calldata bitmap) internal view returns (G1Point memory sum) {
        (uint256 seatCount, uint256 totalStake) = (witness.summary.seatCount, witness.summary.totalStake);
        sum = witness.summary.keySum;
        uint256 signedStake = totalStake;
        bytes calldata ys = witness.absentYs;
        // A checked set has at most `MAX_SEAT_COUNT` seats, whose total stake is below 2^64.
        unchecked {
            require(bitmap.length == (seatCount + 7) >> 3, MalformedBitmap());
            for (uint256 firstSeat; firstSeat < seatCount; firstSeat += 8) {
                uint256 seatBits = seatCount - firstSeat < 8 ? (1 << (seatCount - firstSeat)) - 1 : 0xff;
                uint256 absentBits = bitmap.readUint8(firstSeat >> 3) ^ seatBits;
                if (absentBits == 0) continue;
                require(absentBits <= seatBits, MalformedBitmap());
                bytes calldata seats = witness.seats;
                require(seats.length != 0, WitnessMismatch());
                for (uint256 index = firstSeat; absentBits != 0; (index, absentBits) = (index + 1, absentBits >> 1)) {
                    if (absentBits & 1 == 0) continue;
                    bytes calldata seat = _getSeat(seats, index);
                    signedStake -= seat.readUint64(KEY_SIZE);
                    ys = _addSeatKey(sum, seat, ys, true);
                }
            }
            require(3 * signedStake > 2 * totalStake, InsufficientStake(signedStake, totalStake));
        }
        require(ys.length == 0, WitnessMismatch());
    }

    /// @notice Returns the set that has `seatCount` seats, and differs in `changes` from the witness's checked seats.
    function applyDifference(
        Witness calldata witness,
        uint256 seatCount,
        bytes calldata changes
    ) internal view returns (SetSummary memory summary, bytes memory seats) {
        require(witness.seats.length != 0, WitnessMismatch());
        require(seatCount != 0 && seatCount <= MAX_SEAT_COUNT, InvalidSet());
        (summary, seats) = (witness.summary, new bytes(seatCount * SEAT_SIZE));
        (bytes calldata baseSeats, bytes calldata ys) = (witness.seats, witness.changedYs);
        for (uint256 index; index < seatCount || index < summary.seatCount; ++index) {
            bytes calldata baseSeat = index < summary.seatCount ? _getSeat(baseSeats, index) : baseSeats[:0];
            bytes calldata seat = index < seatCount ? baseSeat : baseSeats[:0];
            if (index < seatCount && changes.length != 0 && changes.readUint16(0) == index) {
                (seat, changes) = Borsh.take(changes[2:], SEAT_SIZE);
                require(keccak256(seat) != keccak256(baseSeat), NonCanonicalDifference());
                ys = _replaceSeat(summary, baseSeat, seat, ys);
            } else if (index >= seatCount) {
                ys = _replaceSeat(summary, baseSeat, seat, ys);
            } else {
                require(seat.length != 0, NonCanonicalDifference());
            }
            assembly ("memory-safe") {
                calldatacopy(add(add(seats, 32), mul(index, SEAT_SIZE)), seat.offset, seat.length)
            }
        }
        require(changes.length == 0, NonCanonicalDifference());
        require(ys.length == 0, WitnessMismatch());
        summary.seatCount = seatCount;
        _checkSet(summary, seats);
    }

    /// @notice Returns the summary of `seats`, whose keys have the y coordinates `ys`.
    function summarizeSeats(bytes calldata seats, bytes calldata ys) internal view returns (SetSummary memory summary) {
        summary.seatCount = seats.length / SEAT_SIZE;
        require(
            seats.length % SEAT_SIZE == 0 && seats.length != 0 && summary.seatCount <= MAX_SEAT_COUNT,
            InvalidSet()
        );
        for (uint256 index; index < summary.seatCount; ++index) {
            ys = _replaceSeat(summary, seats[:0], _getSeat(seats, index), ys);
        }
        require(ys.length == 0, WitnessMismatch());
        _checkSet(summary, seats);
    }

    /// @dev Either seat may be empty. It returns the coordinates that it has not used.
    function _replaceSeat(
        SetSummary memory summary,
        bytes calldata oldSeat,
        bytes calldata newSeat,
        bytes calldata ys
    ) private view returns (bytes calldata) {
        bool isKeyKept =
            oldSeat.length == newSeat.length &&
                oldSeat.readWord(0) == newSeat.readWord(0) &&
                oldSeat.readWord(KEY_SIZE - 32) == newSeat.readWord(KEY_SIZE - 32);
        if (oldSeat.length != 0) {
            summary.totalStake -= oldSeat.readUint64(KEY_SIZE);
            if (!isKeyKept) ys = _addSeatKey(summary.keySum, oldSeat, ys, true);
        }
        if (newSeat.length != 0) {
            uint256 stake = newSeat.readUint64(KEY_SIZE);
            require(stake != 0, InvalidSet());
            summary.totalStake += stake;
            if (!isKeyKept) ys = _addSeatKey(summary.keySum, newSeat, ys, false);
        }
        return ys;
    }

    function _addSeatKey(
        G1Point memory sum,
        bytes calldata seat,
        bytes calldata ys,
        bool isSubtracted
    ) private view returns (bytes calldata) {
        require(ys.length >= KEY_SIZE, WitnessMismatch());
        (bytes calldata y, bytes calldata remainingYs) = ys.take(KEY_SIZE);
        sum.addKey(seat, y, isSubtracted);
        return remainingYs;
    }

    /// @dev It finds a repeated key with a hash table of the keys' digests.
    function _checkSet(SetSummary memory summary, bytes memory seats) private pure {
        require(summary.totalStake <= type(uint64).max, InvalidSet());
        uint256[] memory table = new uint256[](2 * summary.seatCount);
        bool isRepeated;
        assembly ("memory-safe") {
            let end := add(add(seats, 32), mload(seats))
            for {
                let seat := add(seats, 32)
            } lt(seat, end) {
                seat := add(seat, SEAT_SIZE)
            } {
                let digest := keccak256(seat, 48)
                for {
                    let position := digest
                } 1 {
                    position := add(position, 1)
                } {
                    let entry := add(add(table, 32), shl(5, mod(position, mload(table))))
                    if iszero(mload(entry)) {
                        mstore(entry, digest)
                        break
                    }
                    isRepeated := or(isRepeated, eq(mload(entry), digest))
                }
            }
        }
        require(!isRepeated, InvalidSet());
    }

    /// @dev The caller ensures that `seats` has a seat at `index`.
    function _getSeat(bytes calldata seats, uint256 index) private pure returns (bytes calldata seat) {
        assembly ("memory-safe") {
            seat.offset := add(seats.offset, mul(index, SEAT_SIZE))
            seat.length := SEAT_SIZE
        }
    }
}
