// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {AccessControl} from "@openzeppelin/contracts/access/AccessControl.sol";

import {Header, Headers} from "./Headers.sol";
import {ChainParameters, Proofs, Update} from "./Proofs.sol";
import {SetSummary, ValidatorSets, Witness} from "./ValidatorSets.sol";

/// @title A light client of a Tilbury chain
/// @notice Anyone may submit proofs. Every change of the trusted state is signed by a quorum of a held set within the
/// trusting period, except `trustHeader`. Two conflicting proofs freeze the client.
abstract contract TilburyLightClient is AccessControl {
    using Headers for Header;
    using Proofs for ChainParameters;

    /// @dev The finalized height is from the root of `term` to the last height of `term`. It fits in one slot.
    struct Progress {
        uint64 finalizedHeight;
        uint64 finalizedTimestampMs;
        uint64 term;
        bool hasNextSet;
        bool isFrozen;
    }

    /// @dev The blocks and the sets that the finalized header names. Its height is in `Progress`.
    struct FinalizedHeader {
        bytes32 hash;
        bytes32 parentHash;
        uint256 sourceHeight;
        bytes32 sourceHash;
        bytes32 validatorSetHash;
        bytes32 electedSetHash;
    }

    struct HeldSet {
        bytes32 setHash;
        bytes32 summaryHash;
    }

    /// @dev The set that signed the latest checkpoint. It is no longer held, but can still prove a conflict.
    struct CheckpointSigner {
        HeldSet set;
        uint64 term;
        uint64 expiryMs;
    }

    /// @notice The role that can freeze the client without a proof. It cannot unfreeze it.
    bytes32 public constant GUARDIAN_ROLE = keccak256("GUARDIAN_ROLE");
    /// @notice How far a header's timestamp may be ahead of this chain's clock.
    uint256 public constant MAX_CLOCK_DRIFT_MS = 60_000;

    bytes32 private immutable CHAIN_ID;
    uint64 private immutable GENESIS_TIME_MS;
    uint64 private immutable SLOT_DURATION_MS;
    uint64 private immutable EPOCH_LENGTH;
    uint64 private immutable SWITCH_DELAY;
    uint64 private immutable TRUSTING_PERIOD_MS;

    Progress private _progress;
    FinalizedHeader private _finalized;
    /// @dev The set of term `t` is at index `t % 2`.
    HeldSet[2] private _sets;
    CheckpointSigner private _checkpointSigner;
    /// @notice The slot of the latest header of `trustHeader`. A proof up to that slot can be of an abandoned
    /// fork with the same validators, so it neither advances nor freezes the client, and proves no payment.
    uint64 public trustedSlot;
    /// @notice Whether the client is frozen for good.
    bool public isRetired;

    event SetLearned(uint256 indexed term, bytes32 setHash);
    event HeaderTrusted(uint256 height, bytes32 hash);
    event Frozen();

    error ClientFrozen();
    error ClientRetired();
    /// @notice The proof is not later than `trustedSlot`.
    error PrecedesTrustedHeader();
    error ClientExpired(uint256 expiryMs);
    /// @notice `trustHeader` needs a frozen or expired client.
    error ClientUsable();
    /// @notice The header of `trustHeader` is expired, is too low, or does not name the set.
    error UnusableHeader();
    error HeaderFromFuture(uint256 timestampMs);
    /// @notice The signing set is not held yet.
    error HandoffRequired(uint256 signerTerm);
    /// @notice The signing set is no longer held.
    error SetDropped(uint256 signerTerm);
    error NoConflict();

    /// @dev The client is frozen until `admin` calls `trustHeader`.
    constructor(ChainParameters memory chain, address admin) {
        (CHAIN_ID, GENESIS_TIME_MS, SLOT_DURATION_MS) = (chain.chainId, chain.genesisTimeMs, chain.slotDurationMs);
        (EPOCH_LENGTH, SWITCH_DELAY, TRUSTING_PERIOD_MS) = (
            chain.epochLength,
            chain.switchDelay,
            chain.trustingPeriodMs
        );
        _progress.isFrozen = true;
        _grantRole(DEFAULT_ADMIN_ROLE, admin);
        _grantRole(GUARDIAN_ROLE, admin);
    }

    /// @notice Verifies a finality proof, handoff proof or checkpoint certificate, and advances or freezes the client.
    /// @return provenHeight The height of the block that the proof is about.
    /// @return isFrozen Whether the proof conflicts with the trusted state.
    function submitProof(
        bytes calldata proof,
        Witness calldata witness
    ) external returns (uint256 provenHeight, bool isFrozen) {
        Header memory proven;
        (proven, isFrozen) = _applyProof(proof, witness, false);
        return (proven.height, isFrozen);
    }

    /// @notice Freezes the client if two proofs, each by a held set, are for blocks that cannot be on one chain.
    function submitConflict(
        bytes calldata firstProof,
        Witness calldata firstWitness,
        bytes calldata secondProof,
        Witness calldata secondWitness
    ) external {
        ChainParameters memory chain = getChainParameters();
        (Update memory first, ) = _verifyProof(chain, _progress, firstProof, firstWitness);
        (Update memory second, ) = _verifyProof(chain, _progress, secondProof, secondWitness);
        require(chain.areConflicting(first.proven, second.proven), NoConflict());
        require(!_precedesTrustedHeader(first) && !_precedesTrustedHeader(second), PrecedesTrustedHeader());
        _freezeClient();
    }

    /// @notice Freezes the client, for a fork that no proof by a held set shows.
    function freezeClient() external onlyRole(GUARDIAN_ROLE) {
        _freezeClient();
    }

    /// @notice Freezes the client for good, so that another contract can take its place.
    function retireClient() external onlyRole(DEFAULT_ADMIN_ROLE) {
        isRetired = true;
        _freezeClient();
    }

    /// @notice Starts a new client, or recovers a frozen or expired one, from a header that the caller knows is final.
    /// After a fork, that header must be later than every block of the abandoned chain.
    /// @param seats The set that the header names for its own term.
    /// @param ys The y coordinate of each of its keys.
    function trustHeader(
        bytes calldata encodedHeader,
        bytes calldata seats,
        bytes calldata ys
    ) public onlyRole(DEFAULT_ADMIN_ROLE) {
        (ChainParameters memory chain, Progress memory progress) = (getChainParameters(), _progress);
        require(!isRetired, ClientRetired());
        require(progress.isFrozen || _getTimeMs() > _getExpiryMs(progress), ClientUsable());
        Header memory header = Headers.decodeHeader(encodedHeader);
        uint256 timestampMs = chain.getTimestampMs(header.slot);
        _checkTimestamp(timestampMs);
        // A frozen client's height may be that of a false chain, so it is no lower bound.
        require(
            (progress.isFrozen || header.height > progress.finalizedHeight) &&
                _getTimeMs() <= timestampMs + TRUSTING_PERIOD_MS &&
                ValidatorSets.hashSeats(seats) == header.validatorSetHash,
            UnusableHeader()
        );
        trustedSlot = uint64(header.slot);
        if (progress.isFrozen) _recordUnfreezing();
        uint256 term = chain.getTerm(header.height);
        _storeSet(term, header.validatorSetHash, ValidatorSets.summarizeSeats(seats, ys));
        _progress = Progress(uint64(header.height), uint64(timestampMs), uint64(term), false, false);
        _storeFinalized(header);
        delete _checkpointSigner;
        emit HeaderTrusted(header.height, header.hash);
    }

    /// @notice Returns the trusted state. The set of term `t` is at index `t % 2`.
    function getTrustedState()
        external
        view
        returns (Progress memory progress, bytes32 finalizedHash, HeldSet[2] memory sets)
    {
        return (_progress, _finalized.hash, _sets);
    }

    /// @notice Contracts of 0.4.0 and earlier do not support the selector of `retireClient`.
    function supportsInterface(bytes4 interfaceId) public view override returns (bool) {
        return interfaceId == this.retireClient.selector || super.supportsInterface(interfaceId);
    }

    function getChainParameters() public view returns (ChainParameters memory) {
        return
            ChainParameters(
                CHAIN_ID,
                GENESIS_TIME_MS,
                SLOT_DURATION_MS,
                EPOCH_LENGTH,
                SWITCH_DELAY,
                TRUSTING_PERIOD_MS
            );
    }

    /// @dev A conflict must not revert, because that would undo the freeze. The caller then acts on nothing.
    /// @param isAnchor Whether the caller acts on the proven block.
    function _applyProof(
        bytes calldata proof,
        Witness calldata witness,
        bool isAnchor
    ) internal returns (Header memory proven, bool isFrozen) {
        (ChainParameters memory chain, Progress memory progress) = (getChainParameters(), _progress);
        (Update memory update, bool isSignerHeld) = _verifyProof(chain, progress, proof, witness);
        Header memory highest = update.highest;
        Header memory finalized = _loadFinalized(progress.finalizedHeight);
        bool isConflict =
            chain.areConflicting(highest, finalized) ||
                (update.proven.hash != highest.hash && chain.areConflicting(update.proven, finalized));
        // A handoff below the finalized header only supplies a set that this header names.
        require(
            !_precedesTrustedHeader(update) || !(isAnchor || isConflict || highest.height > progress.finalizedHeight),
            PrecedesTrustedHeader()
        );
        if (isConflict) {
            _freezeClient();
            return (update.proven, true);
        }
        require(isSignerHeld, SetDropped(update.signerTerm));
        if (update.isCheckpoint) {
            _checkpointSigner = CheckpointSigner(
                _sets[update.signerTerm % 2],
                uint64(update.signerTerm),
                uint64(_getExpiryMs(progress))
            );
            (progress.term, progress.hasNextSet) = (uint64(update.newTerm), false);
        } else if (update.signerTerm > progress.term && highest.height > chain.getRootHeight(update.signerTerm)) {
            (progress.term, progress.hasNextSet) = (uint64(update.signerTerm), false);
        }
        if (update.newTerm != 0) {
            progress.hasNextSet = !update.isCheckpoint;
            _storeSet(update.newTerm, update.proven.electedSetHash, update.newSummary);
        }
        if (highest.height > progress.finalizedHeight) {
            progress.finalizedHeight = uint64(highest.height);
            progress.finalizedTimestampMs = uint64(chain.getTimestampMs(highest.slot));
            _storeFinalized(highest);
        }
        _progress = progress;
        return (update.proven, false);
    }

    /// @dev As `_applyProof`, but a dropped set's proof of the finalized header yields that header, whose hash is
    /// trusted already. After a checkpoint, no held set proves it until the chain continues.
    function _proveAnchor(
        bytes calldata proof,
        Witness calldata witness
    ) internal returns (Header memory anchor, bool isFrozen) {
        _checkUsable();
        if (Proofs.readSignerTerm(proof) < _progress.term) {
            anchor = Proofs.readCertifiedHeader(proof);
            if (anchor.hash == _finalized.hash) return (anchor, false);
        }
        return _applyProof(proof, witness, true);
    }

    /// @dev `trustHeader` calls it for a frozen client.
    function _recordUnfreezing() internal virtual;

    function _checkUsable() internal view {
        _checkUsable(_progress);
    }

    function _getTimeMs() internal view virtual returns (uint256) {
        return block.timestamp * 1000;
    }

    function _freezeClient() private {
        _progress.isFrozen = true;
        emit Frozen();
    }

    function _storeSet(uint256 term, bytes32 setHash, SetSummary memory summary) private {
        _sets[term % 2] = HeldSet(setHash, keccak256(abi.encode(summary)));
        emit SetLearned(term, setHash);
    }

    function _verifyProof(
        ChainParameters memory chain,
        Progress memory progress,
        bytes calldata proof,
        Witness calldata witness
    ) private view returns (Update memory update, bool isSignerHeld) {
        _checkUsable(progress);
        uint256 signerTerm = Proofs.readSignerTerm(proof);
        require(signerTerm <= progress.term + (progress.hasNextSet ? 1 : 0), HandoffRequired(signerTerm));
        isSignerHeld = signerTerm >= progress.term;
        require(
            isSignerHeld || (signerTerm == _checkpointSigner.term && _getTimeMs() <= _checkpointSigner.expiryMs),
            SetDropped(signerTerm)
        );
        HeldSet storage set = isSignerHeld ? _sets[signerTerm % 2] : _checkpointSigner.set;
        require(
            keccak256(abi.encode(witness.summary)) == set.summaryHash &&
                (witness.seats.length == 0 || ValidatorSets.hashSeats(witness.seats) == set.setHash),
            ValidatorSets.WitnessMismatch()
        );
        update = chain.verifyProof(proof, witness);
        _checkTimestamp(chain.getTimestampMs(update.certifiedSlot));
        _checkTimestamp(chain.getTimestampMs(update.highest.slot));
    }

    function _storeFinalized(Header memory header) private {
        _finalized = FinalizedHeader(
            header.hash,
            header.parentHash,
            header.sourceHeight,
            header.sourceHash,
            header.validatorSetHash,
            header.electedSetHash
        );
    }

    /// @dev It sets only the fields that `Proofs.areConflicting` reads. The header names every held set.
    function _loadFinalized(uint256 height) private view returns (Header memory header) {
        (header.height, header.hash, header.parentHash) = (height, _finalized.hash, _finalized.parentHash);
        (header.sourceHeight, header.sourceHash) = (_finalized.sourceHeight, _finalized.sourceHash);
        (header.validatorSetHash, header.electedSetHash) = (_finalized.validatorSetHash, _finalized.electedSetHash);
    }

    function _precedesTrustedHeader(Update memory update) private view returns (bool) {
        return update.certifiedSlot <= trustedSlot && update.highest.hash != _finalized.hash;
    }

    function _checkUsable(Progress memory progress) private view {
        require(!progress.isFrozen, ClientFrozen());
        require(_getTimeMs() <= _getExpiryMs(progress), ClientExpired(_getExpiryMs(progress)));
    }

    function _checkTimestamp(uint256 timestampMs) private view {
        require(timestampMs <= _getTimeMs() + MAX_CLOCK_DRIFT_MS, HeaderFromFuture(timestampMs));
    }

    function _getExpiryMs(Progress memory progress) private view returns (uint256) {
        return uint256(progress.finalizedTimestampMs) + TRUSTING_PERIOD_MS;
    }
}
