// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {Bls12381, G1Point} from "./Bls12381.sol";
import {Borsh} from "./Borsh.sol";
import {Header, Headers} from "./Headers.sol";
import {Domain} from "./Domain.sol";
import {SetSummary, ValidatorSets, Witness} from "./ValidatorSets.sol";

/// @notice The values of a chain's genesis document that a verifier reads.
struct ChainParameters {
    bytes32 chainId;
    uint64 genesisTimeMs;
    uint64 slotDurationMs;
    uint64 epochLength;
    uint64 switchDelay;
    uint64 trustingPeriodMs;
}

/// @notice What a proof establishes, if the witness describes the set of `signerTerm`.
struct Update {
    uint256 signerTerm;
    /// @dev The block that the proof is about.
    Header proven;
    /// @dev `proven`, or a descendant that the proof also shows to be final.
    Header highest;
    /// @dev The slot of the header that the quorum has signed.
    uint256 certifiedSlot;
    /// @dev The term of the set that a handoff or checkpoint introduces, or 0.
    uint256 newTerm;
    bool isCheckpoint;
    SetSummary newSummary;
}

/// @title Finality proofs, handoff proofs and checkpoint certificates, in the encoding that gateways serve
/// @notice Only the direct-child rule makes a block final. A commit certificate is refused.
library Proofs {
    using Borsh for bytes;
    using Headers for Header;
    using Proofs for ChainParameters;
    using ValidatorSets for Witness;

    uint256 private constant HANDOFF_TAG = 1;
    uint256 private constant CHECKPOINT_TAG = 2;
    uint8 private constant VOTE_STATEMENT_TAG = 0;
    uint8 private constant CHECKPOINT_STATEMENT_TAG = 3;
    uint256 private constant SIGNATURE_SIZE = 96;
    /// @dev The offset of the certificate in a finality or handoff proof.
    uint256 private constant CERTIFICATE_OFFSET = 349;

    /// @notice The proof is of another kind, or has a commit certificate.
    error UnsupportedProof();
    /// @notice The set of `signerTerm` cannot finalize `height`.
    error HeightOutsideTerm(uint256 signerTerm, uint256 height);
    /// @notice A handoff proof's block precedes the election.
    error HandoffBeforeElection(uint256 height);
    /// @notice A checkpoint certificate's header is not the root of a term after the signing term.
    error InvalidCheckpointRoot(uint256 signerTerm, uint256 height);
    /// @notice A difference yields another set than the header names.
    error SetHashMismatch();

    /// @notice Returns the term whose set must have signed `proof`.
    function readSignerTerm(bytes calldata proof) internal pure returns (uint256) {
        require(proof.length > CERTIFICATE_OFFSET + 9, Borsh.MalformedEncoding());
        uint256 tag = proof.readUint8(0);
        if (tag == CHECKPOINT_TAG) return proof.readUint64(1);
        require(tag <= HANDOFF_TAG && proof.readUint8(CERTIFICATE_OFFSET) == 0, UnsupportedProof());
        return proof.readUint64(CERTIFICATE_OFFSET + 1);
    }

    /// @notice Returns the unverified header that a finality or handoff proof certifies, or a checkpoint's root.
    function readCertifiedHeader(bytes calldata proof) internal view returns (Header memory header) {
        (header, ) = Headers.takeHeader(proof[proof.readUint8(0) == CHECKPOINT_TAG ? 9 : 1:]);
    }

    /// @notice Verifies `proof` against the set of `witness`, which the caller has checked.
    function verifyProof(
        ChainParameters memory chain,
        bytes calldata proof,
        Witness calldata witness
    ) internal view returns (Update memory update) {
        update.signerTerm = readSignerTerm(proof);
        uint256 tag = proof.readUint8(0);
        if (tag == CHECKPOINT_TAG) {
            proof = _takeCheckpoint(chain, update, proof[9:], witness);
        } else {
            proof = _takeFinality(chain, update, proof[1:], witness);
        }
        if (tag == HANDOFF_TAG) {
            update.newTerm = update.signerTerm + 1;
            require(
                chain.getElectedTerm(update.proven.height) >= update.newTerm,
                HandoffBeforeElection(update.proven.height)
            );
            proof = _takeDifference(update, proof, witness);
        }
        require(proof.length == 0, Borsh.MalformedEncoding());
    }

    function getTerm(ChainParameters memory chain, uint256 height) internal pure returns (uint256) {
        return height > chain.switchDelay ? (height - chain.switchDelay - 1) / chain.epochLength : 0;
    }

    function getElectedTerm(ChainParameters memory chain, uint256 height) internal pure returns (uint256) {
        return height / chain.epochLength;
    }

    function getRootHeight(ChainParameters memory chain, uint256 term) internal pure returns (uint256) {
        return term == 0 ? 0 : term * chain.epochLength + chain.switchDelay;
    }

    function getTimestampMs(ChainParameters memory chain, uint256 slot) internal pure returns (uint256) {
        return chain.genesisTimeMs + slot * chain.slotDurationMs;
    }

    /// @notice Returns whether `header` names another set than `setHash` for `term`.
    function namesOtherSet(
        ChainParameters memory chain,
        Header memory header,
        uint256 term,
        bytes32 setHash
    ) internal pure returns (bool) {
        return
            (header.validatorSetHash != setHash && chain.getTerm(header.height) == term) ||
            (header.electedSetHash != setHash && chain.getElectedTerm(header.height) == term);
    }

    /// @notice Returns whether the headers name different blocks at one height, or different sets for one term.
    function areConflicting(
        ChainParameters memory chain,
        Header memory first,
        Header memory second
    ) internal pure returns (bool) {
        return
            first.namesOtherBlock(second.height, second.hash) ||
            (second.height != 0 && first.namesOtherBlock(second.height - 1, second.parentHash)) ||
            (second.height != 0 && first.namesOtherBlock(second.sourceHeight, second.sourceHash)) ||
            chain.namesOtherSet(first, chain.getTerm(second.height), second.validatorSetHash) ||
            chain.namesOtherSet(first, chain.getElectedTerm(second.height), second.electedSetHash);
    }

    function _takeFinality(
        ChainParameters memory chain,
        Update memory update,
        bytes calldata data,
        Witness calldata witness
    ) private view returns (bytes calldata) {
        Header memory certified;
        bytes calldata field;
        uint256 signerTerm = update.signerTerm;
        (certified, data) = Headers.takeHeader(data);
        // A term's first source is its root, and it finalizes nothing above its last height.
        require(certified.height >= chain.getRootHeight(signerTerm), HeightOutsideTerm(signerTerm, certified.height));
        // The certificate's tag, its term, and the hash of the child.
        (field, data) = data.take(41);
        bytes memory vote = abi.encodePacked(
            VOTE_STATEMENT_TAG,
            Borsh.encodeUint64(signerTerm),
            Borsh.encodeUint64(certified.height),
            certified.hash,
            Borsh.encodeUint64(certified.height + 1),
            field.readWord(9)
        );
        (field, data) = _takeSignature(chain, vote, data, witness).take(1);
        (update.proven, update.certifiedSlot) = (certified, certified.slot);
        if (field.readUint8(0) != 0) {
            require(field.readUint8(0) == 1, Borsh.MalformedEncoding());
            (update.proven, data) = Headers.takeHeader(data);
            (field, data) = data.takeList(32);
            update.proven.checkAncestry(field, certified);
        }
        uint256 lastHeight = chain.getRootHeight(signerTerm + 1);
        require(update.proven.height <= lastHeight, HeightOutsideTerm(signerTerm, update.proven.height));
        update.highest = certified.height <= lastHeight ? certified : update.proven;
        return data;
    }

    function _takeCheckpoint(
        ChainParameters memory chain,
        Update memory update,
        bytes calldata data,
        Witness calldata witness
    ) private view returns (bytes calldata) {
        Header memory root;
        (root, data) = Headers.takeHeader(data);
        uint256 term = chain.getElectedTerm(root.height);
        require(
            term > update.signerTerm && root.height == chain.getRootHeight(term),
            InvalidCheckpointRoot(update.signerTerm, root.height)
        );
        (update.proven, update.highest, update.certifiedSlot) = (root, root, root.slot);
        (update.newTerm, update.isCheckpoint) = (term, true);
        bytes memory checkpoint = abi.encodePacked(
            CHECKPOINT_STATEMENT_TAG,
            Borsh.encodeUint64(term),
            Borsh.encodeUint64(root.height),
            root.hash,
            Borsh.encodeUint64(root.slot),
            root.electedSetHash
        );
        return _takeSignature(chain, checkpoint, _takeDifference(update, data, witness), witness);
    }

    function _takeDifference(
        Update memory update,
        bytes calldata data,
        Witness calldata witness
    ) private view returns (bytes calldata tail) {
        bytes calldata seatCount;
        bytes calldata changes;
        (seatCount, tail) = data.take(2);
        (changes, tail) = tail.takeList(ValidatorSets.CHANGE_SIZE);
        bytes memory seats;
        (update.newSummary, seats) = witness.applyDifference(seatCount.readUint16(0), changes);
        require(ValidatorSets.hashSeats(seats) == update.proven.electedSetHash, SetHashMismatch());
    }

    function _takeSignature(
        ChainParameters memory chain,
        bytes memory statement,
        bytes calldata data,
        Witness calldata witness
    ) private view returns (bytes calldata tail) {
        bytes calldata field;
        (field, tail) = data.takeList(1);
        G1Point memory key = witness.sumSignerKeys(field);
        (field, tail) = tail.take(SIGNATURE_SIZE);
        bytes memory message = abi.encodePacked(Domain.STATEMENT, chain.chainId, statement);
        Bls12381.verifySignature(key, message, field, witness.signatureY);
    }
}
