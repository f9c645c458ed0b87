// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

/// @notice A point of G1 in the encoding of EIP-2537. The identity is zero.
struct G1Point {
    uint256 xHigh;
    uint256 xLow;
    uint256 yHigh;
    uint256 yLow;
}

/// @title BLS signatures of the IETF proof-of-possession ciphersuite, on the precompiles of EIP-2537
/// @notice A compressed point comes with its y coordinate, because checking one is far cheaper than computing it.
library Bls12381 {
    uint256 internal constant COORDINATE_SIZE = 48;

    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    uint256 private constant HALF_MODULUS_HIGH = MODULUS_HIGH >> 1;
    uint256 private constant HALF_MODULUS_LOW = (MODULUS_LOW >> 1) | (1 << 255);
    /// @dev The upper 128 bits of a compressed coordinate start with the flags: compressed, identity, larger y.
    uint256 private constant FLAG_SHIFT = 125;
    uint256 private constant COMPRESSED_FLAG = 4;

    uint256 private constant SHA256 = 0x02;
    uint256 private constant MODEXP = 0x05;
    uint256 private constant G1_ADD = 0x0b;
    uint256 private constant G2_ADD = 0x0d;
    uint256 private constant PAIRING_CHECK = 0x0f;
    uint256 private constant MAP_FP2_TO_G2 = 0x11;

    /// @dev The domain separation tag, followed by its length.
    bytes private constant TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_\x2b";

    /// @notice A point is the identity, or its y coordinate does not match its flags.
    error MalformedPoint();
    /// @notice A point is not on the curve or not in its subgroup, or the chain lacks the precompile.
    error PrecompileFailed(uint256 precompile);
    /// @notice The signature does not match the message and the signers.
    error SignatureMismatch();

    /// @notice Adds the compressed `key`, whose y coordinate is `y`, to `sum`, or subtracts it.
    function addKey(G1Point memory sum, bytes calldata key, bytes calldata y, bool isSubtracted) internal view {
        (uint256 xHigh, uint256 xLow) = _readCoordinate(key, 0);
        (uint256 yHigh, uint256 yLow) = _readCoordinate(y, 0);
        require(yHigh | yLow != 0 && yHigh <= MODULUS_HIGH, MalformedPoint());
        xHigh = _removeFlags(xHigh, _isLarger(yHigh, yLow));
        if (isSubtracted) {
            // A coordinate above the modulus wraps around, and the precompile refuses the result.
            unchecked {
                (yHigh, yLow) = (MODULUS_HIGH - yHigh - (yLow > MODULUS_LOW ? 1 : 0), MODULUS_LOW - yLow);
            }
            require(yHigh | yLow != 0, MalformedPoint());
        }
        uint256 input;
        uint256 output;
        assembly ("memory-safe") {
            input := mload(0x40)
            output := sum
            mcopy(input, sum, 128)
            mstore(add(input, 128), xHigh)
            mstore(add(input, 160), xLow)
            mstore(add(input, 192), yHigh)
            mstore(add(input, 224), yLow)
        }
        _callPrecompile(G1_ADD, input, 256, output, 128);
    }

    /// @notice Reverts unless the compressed `signature`, whose y coordinate is `y`, signs `message` for `key`.
    /// @dev `y` has the order of the compressed x coordinate: c1, then c0.
    function verifySignature(
        G1Point memory key,
        bytes memory message,
        bytes calldata signature,
        bytes calldata y
    ) internal view {
        // The pairs are (key, H(message)) and (-generator, signature).
        uint256[24] memory pairs;
        (pairs[0], pairs[1], pairs[2], pairs[3]) = (key.xHigh, key.xLow, key.yHigh, key.yLow);
        pairs[12] = 0x17f1d3a73197d7942695638c4fa9ac0f;
        pairs[13] = 0xc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb;
        pairs[14] = 0x114d1d6855d545a8aa7d76c8cf2e21f2;
        pairs[15] = 0x67816aef1db507c96655b9d5caac42364e6f38ba0ecb751bad54dcd6b939c2ca;
        require(y.length == 2 * COORDINATE_SIZE, MalformedPoint());
        (pairs[16], pairs[17]) = _readCoordinate(signature, COORDINATE_SIZE);
        (pairs[18], pairs[19]) = _readCoordinate(signature, 0);
        (pairs[20], pairs[21]) = _readCoordinate(y, COORDINATE_SIZE);
        (pairs[22], pairs[23]) = _readCoordinate(y, 0);
        // The precompile reads zero as the identity. Without it, a key that is the identity also fails the pairing.
        require(pairs[20] | pairs[21] | pairs[22] | pairs[23] != 0, MalformedPoint());
        bool isLarger = pairs[22] | pairs[23] == 0 ? _isLarger(pairs[20], pairs[21]) : _isLarger(pairs[22], pairs[23]);
        pairs[18] = _removeFlags(pairs[18], isLarger);

        uint256 input;
        assembly ("memory-safe") {
            input := pairs
        }
        _hashToG2(message, input + 128);
        _callPrecompile(PAIRING_CHECK, input, 768, input, 32);
        require(pairs[0] == 1, SignatureMismatch());
    }

    /// @dev `hash_to_curve` of RFC 9380. It writes the point's 256 bytes to the memory at `output`.
    function _hashToG2(bytes memory message, uint256 output) private view {
        bytes32 seed = sha256(abi.encodePacked(bytes32(0), bytes32(0), message, uint16(256), uint8(0), TAG));
        bytes memory blockInput = abi.encodePacked(bytes32(0), uint8(0), TAG);
        // The sizes of base, exponent and modulus; the base; the exponent 1 as one byte and the modulus as 64.
        uint256[8] memory reduction = [
            uint256(64),
            1,
            64,
            0,
            0,
            (1 << 248) | (MODULUS_HIGH >> 8),
            (MODULUS_HIGH << 248) | (MODULUS_LOW >> 8),
            MODULUS_LOW << 248
        ];
        uint256[16] memory elements;
        uint256 blockPointer;
        uint256 reductionPointer;
        uint256 elementPointer;
        assembly ("memory-safe") {
            blockPointer := add(blockInput, 32)
            reductionPointer := reduction
            elementPointer := elements
        }
        unchecked {
            bytes32 previous;
            for (uint256 index; index < 8; ++index) {
                uint256 basePointer = reductionPointer + 96 + 32 * (index & 1);
                assembly ("memory-safe") {
                    mstore(blockPointer, xor(seed, previous))
                    mstore8(add(blockPointer, 32), add(index, 1))
                }
                _callPrecompile(SHA256, blockPointer, blockInput.length, basePointer, 32);
                assembly ("memory-safe") {
                    previous := mload(basePointer)
                }
                if (index & 1 == 1)
                    _callPrecompile(MODEXP, reductionPointer, 225, elementPointer + 32 * (index - 1), 64);
            }
            // The precompile also clears the cofactor, which commutes with the addition.
            _callPrecompile(MAP_FP2_TO_G2, elementPointer + 128, 128, elementPointer + 256, 256);
            _callPrecompile(MAP_FP2_TO_G2, elementPointer, 128, elementPointer, 256);
            _callPrecompile(G2_ADD, elementPointer, 512, output, 256);
        }
    }

    /// @dev A call to a missing precompile succeeds without output, so the output's size is checked too.
    function _callPrecompile(
        uint256 precompile,
        uint256 input,
        uint256 inputSize,
        uint256 output,
        uint256 outputSize
    ) private view {
        bool isSuccess;
        assembly ("memory-safe") {
            isSuccess := staticcall(gas(), precompile, input, inputSize, output, outputSize)
            isSuccess := and(isSuccess, eq(returndatasize(), outputSize))
        }
        if (!isSuccess) revert PrecompileFailed(precompile);
    }

    /// @dev The caller ensures that `data` has 48 bytes from `offset`.
    function _readCoordinate(bytes calldata data, uint256 offset) private pure returns (uint256 high, uint256 low) {
        assembly ("memory-safe") {
            high := shr(128, calldataload(add(data.offset, offset)))
            low := calldataload(add(add(data.offset, offset), 16))
        }
    }

    function _removeFlags(uint256 xHigh, bool isLarger) private pure returns (uint256) {
        require(xHigh >> FLAG_SHIFT == COMPRESSED_FLAG | (isLarger ? 1 : 0), MalformedPoint());
        return xHigh & ((1 << FLAG_SHIFT) - 1);
    }

    function _isLarger(uint256 high, uint256 low) private pure returns (bool) {
        return high > HALF_MODULUS_HIGH || (high == HALF_MODULUS_HIGH && low > HALF_MODULUS_LOW);
    }
}
