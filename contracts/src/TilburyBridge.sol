// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";

import {Borsh} from "./Borsh.sol";
import {Header, Headers} from "./Headers.sol";
import {PartnerAddresses} from "./PartnerAddresses.sol";
import {ChainParameters} from "./Proofs.sol";
import {RateLimits, Window} from "./RateLimits.sol";
import {TilburyLightClient} from "./TilburyLightClient.sol";
import {Witness} from "./ValidatorSets.sol";

/// @title Pays out ERC-20 tokens for the final payments to one lane of a Tilbury account
/// @notice Each sequence number of the lane is paid or parked exactly once, in order. After a fork, the
/// continuing chain's payments with the numbers that the contract has used are parked.
contract TilburyBridge is TilburyLightClient, ReentrancyGuardTransient {
    using Borsh for bytes;
    using RateLimits for Window;
    using SafeERC20 for IERC20Metadata;

    enum Outcome {
        Paid,
        UnknownAsset,
        BadAddress,
        InexactAmount,
        AboveLimit,
        TransferFailed,
        RateLimited,
        AboveSenderQuota,
        NeedsReview
    }

    /// @dev How much of the reserve a payout may use.
    enum ReserveAccess {
        None,
        SenderQuota,
        Full
    }

    /// @dev `limit` is in base units of the Tilbury asset. The structure fits in one slot.
    struct Asset {
        IERC20Metadata token;
        /// @dev The token's decimals minus the asset's.
        int8 decimalShift;
        uint64 limit;
    }

    /// @dev It is never stored.
    // solhint-disable-next-line gas-struct-packing
    struct LaneConfig {
        bytes32 account;
        uint16 lane;
        uint64 firstSequence;
        uint256 periodS;
        uint64 reviewEndSequence;
    }

    struct Payment {
        address recipient;
        uint16 asset;
        uint64 amount;
    }

    /// @dev What one sender has used of an asset's reserve in the period with `periodIndex`.
    struct ReserveUsage {
        uint64 periodIndex;
        uint64 amount;
    }

    /// @dev The lane's previous contract has paid `amount` in its last window, and nothing after `timeS`.
    struct EarlierPayouts {
        uint16 asset;
        uint64 amount;
        uint256 timeS;
    }

    /// @dev The last quarter of an asset's limit is its reserve. Payouts below it need no storage per sender.
    uint256 private constant RESERVE_DIVISOR = 4;
    /// @dev In each period, `payOut` pays one sender at most a hundredth of the limit from the reserve.
    uint256 private constant SENDER_QUOTA_DIVISOR = 100;
    /// @dev A transfer of `payOut` gets exactly this much gas. So a relayer cannot park a payment by withholding gas,
    /// and a recipient that the token calls cannot stop the lane by consuming it.
    uint256 private constant TRANSFER_GAS = 300_000;
    /// @dev What the call itself costs, and the 64th that the caller retains.
    uint256 private constant CALL_GAS = 10_000;
    uint256 private constant MAX_DECIMALS = 36;
    /// @dev The offsets in a transfer's receipt. Its result code and its kind are both zero for a payment.
    uint256 private constant SENDER_OFFSET = 32;
    uint256 private constant RESULT_OFFSET = 80;
    uint256 private constant RECIPIENT_OFFSET = 83;
    uint256 private constant LANE_OFFSET = 115;
    uint256 private constant ASSET_OFFSET = 117;
    uint256 private constant AMOUNT_OFFSET = 119;
    uint256 private constant REFERENCE_OFFSET = 127;
    uint256 private constant PARTNER_ADDRESS_OFFSET = 129;
    uint256 private constant PARTNER_ADDRESS_TAG = 2;

    /// @notice The Tilbury account whose payments are paid out.
    bytes32 public immutable ACCOUNT;
    /// @notice The lane of that account.
    uint16 public immutable LANE;
    /// @notice The length of a period of the rate limit.
    uint256 public immutable PERIOD_S;

    /// @notice The first sequence number that is neither paid nor parked.
    uint64 public nextSequence;
    /// @notice Lower sequence numbers were used before a recovery, possibly by another fork. Only the administrator pays them.
    uint64 public reviewEndSequence;
    mapping(uint16 asset => Asset) public assets;
    /// @notice The parked payments. The amount of any other is zero.
    mapping(uint64 sequence => Payment) public parkedPayments;
    mapping(uint16 asset => Window) private _windows;
    mapping(uint16 asset => mapping(bytes32 sender => ReserveUsage)) private _reserveUsages;

    /// @notice These sequence numbers are paid, except those with a `Parked` event.
    event Processed(uint256 firstSequence, uint256 lastSequence);
    event Parked(uint256 indexed sequence, Outcome cause, bytes32 transactionId, bytes32 sender, Payment payment);
    /// @notice A parked payment is paid to `recipient` or, if that is zero, cancelled.
    event Resolved(uint256 indexed sequence, address recipient);
    event AssetSet(uint16 indexed asset, address token, uint8 assetDecimals, uint64 limit);

    error InvalidConfiguration();
    /// @notice A receipt is not that of a payment to the lane.
    error NotAPayment();
    /// @notice The receipts skip `expectedSequence`.
    error OutOfOrder(uint256 sequence, uint256 expectedSequence);
    /// @notice Every receipt is below `nextSequence`.
    error AlreadyProcessed(uint256 nextSequence);
    /// @notice The next payment must wait until earlier payouts have left the window of the rate limit.
    error RateLimited(uint256 sequence);
    error NotParked(uint256 sequence);
    error StillUnpayable(Outcome cause);
    error InsufficientGas();

    constructor(
        ChainParameters memory chain,
        address admin,
        LaneConfig memory config,
        EarlierPayouts[] memory earlierPayouts
    ) TilburyLightClient(chain, admin) {
        require(config.firstSequence != 0 && config.periodS != 0, InvalidConfiguration());
        (ACCOUNT, LANE, nextSequence, PERIOD_S) = (config.account, config.lane, config.firstSequence, config.periodS);
        reviewEndSequence = config.reviewEndSequence;
        for (uint256 index; index < earlierPayouts.length; ++index) {
            EarlierPayouts memory payouts = earlierPayouts[index];
            _windows[payouts.asset].startWindow(
                config.periodS,
                Math.min(payouts.timeS, block.timestamp),
                payouts.amount
            );
        }
    }

    /// @notice Applies `proof`, and pays the receipts of `blocks`, each of which is its proven block or an ancestor.
    /// It skips receipts that are already processed, and stops at the rate limit.
    /// @dev It does not depend on the finalized header, so that another relayer's update cannot invalidate it.
    function payOut(
        bytes calldata proof,
        Witness calldata witness,
        Headers.BlockReceipts[] calldata blocks
    ) external nonReentrant {
        (Header memory proven, bool isFrozen) = _proveAnchor(proof, witness);
        if (isFrozen) return;
        uint256 firstSequence = nextSequence;
        (uint256 sequence, bool isLimited) = (firstSequence, false);
        for (uint256 index; index < blocks.length && !isLimited; ++index) {
            Headers.checkReceipts(blocks[index], proven);
            (sequence, isLimited) = _processReceipts(blocks[index].receipts, sequence);
        }
        require(sequence != firstSequence || !isLimited, RateLimited(sequence));
        require(sequence != firstSequence, AlreadyProcessed(sequence));
        nextSequence = uint64(sequence);
        emit Processed(firstSequence, sequence - 1);
    }

    /// @notice Pays a parked payment whose cause has ended, but not from the reserve. Anyone may call it. The token
    /// gets all gas.
    function retryPayment(uint64 sequence) external {
        _payParked(sequence, parkedPayments[sequence].recipient, ReserveAccess.None);
    }

    /// @notice Pays a parked payment to `recipient`, within the rate limit.
    function redirectPayment(uint64 sequence, address recipient) external onlyRole(DEFAULT_ADMIN_ROLE) {
        _payParked(sequence, recipient, ReserveAccess.Full);
    }

    /// @notice Forgets a parked payment. Call it before refunding that payment on Tilbury.
    function cancelPayment(uint64 sequence) external onlyRole(DEFAULT_ADMIN_ROLE) {
        _removeParked(sequence);
        emit Resolved(sequence, address(0));
    }

    /// @notice As `trustHeader`, after a fork. The lane returns to `firstSequence`, its first number after the last block
    /// that both chains have, and parks the continuing chain's payments until it reaches an unused number.
    function recoverFromFork(
        bytes calldata encodedHeader,
        bytes calldata seats,
        bytes calldata ys,
        uint64 firstSequence
    ) external {
        // It checks the caller's role.
        trustHeader(encodedHeader, seats, ys);
        require(firstSequence != 0 && firstSequence <= nextSequence, InvalidConfiguration());
        _recordUnfreezing();
        nextSequence = firstSequence;
    }

    /// @notice Maps `asset` to `token`, of which at most `limit` base units of the asset are paid in any period.
    function setAsset(
        uint16 asset,
        IERC20Metadata token,
        uint8 assetDecimals,
        uint64 limit
    ) external onlyRole(DEFAULT_ADMIN_ROLE) {
        uint8 tokenDecimals = token.decimals();
        require(tokenDecimals <= MAX_DECIMALS && assetDecimals <= MAX_DECIMALS, InvalidConfiguration());
        Asset storage record = assets[asset];
        (record.token, record.decimalShift, record.limit) = (token, int8(tokenDecimals) - int8(assetDecimals), limit);
        emit AssetSet(asset, address(token), assetDecimals, limit);
    }

    /// @notice Sends the contract's own funds to `recipient`.
    function withdrawTokens(
        IERC20Metadata token,
        address recipient,
        uint256 amount
    ) external onlyRole(DEFAULT_ADMIN_ROLE) {
        token.safeTransfer(recipient, amount);
    }

    function _recordUnfreezing() internal override {
        if (nextSequence > reviewEndSequence) reviewEndSequence = nextSequence;
    }

    /// @dev `entries` are verified. It returns the next sequence number, and whether the rate limit stops that one.
    function _processReceipts(bytes calldata entries, uint256 sequence) private returns (uint256, bool) {
        while (entries.length != 0) {
            bytes calldata receipt;
            (receipt, entries) = Headers.takeReceipt(entries);
            require(
                receipt.length >= REFERENCE_OFFSET + 9 &&
                    bytes3(receipt.readWord(RESULT_OFFSET)) == 0 &&
                    receipt.readWord(RECIPIENT_OFFSET) == ACCOUNT &&
                    receipt.readUint16(LANE_OFFSET) == LANE,
                NotAPayment()
            );
            unchecked {
                uint256 receiptSequence = receipt.readUint64(receipt.length - 8);
                if (receiptSequence < sequence) continue;
                if (receiptSequence > sequence) revert OutOfOrder(receiptSequence, sequence);
                if (!_processPayment(receipt, sequence)) return (sequence, true);
                ++sequence;
            }
        }
        return (sequence, false);
    }

    /// @dev It returns whether the payment is paid or parked.
    function _processPayment(bytes calldata receipt, uint256 sequence) private returns (bool) {
        address recipient;
        if (receipt.readUint8(REFERENCE_OFFSET) == PARTNER_ADDRESS_TAG) {
            recipient = PartnerAddresses.parseAddress(receipt[PARTNER_ADDRESS_OFFSET:receipt.length - 8]);
        }
        (uint16 asset, uint64 amount) = (
            uint16(receipt.readUint16(ASSET_OFFSET)),
            uint64(receipt.readUint64(AMOUNT_OFFSET))
        );
        bytes32 sender = receipt.readWord(SENDER_OFFSET);
        Outcome outcome =
            sequence < reviewEndSequence
                ? Outcome.NeedsReview
                : _transferTokens(sender, recipient, asset, amount, ReserveAccess.SenderQuota, TRANSFER_GAS);
        if (outcome == Outcome.RateLimited) return false;
        if (outcome != Outcome.Paid) {
            Payment memory payment = Payment(recipient, asset, amount);
            parkedPayments[uint64(sequence)] = payment;
            emit Parked(sequence, outcome, receipt.readWord(0), sender, payment);
        }
        return true;
    }

    function _payParked(uint64 sequence, address recipient, ReserveAccess access) private nonReentrant {
        _checkUsable();
        Payment memory payment = _removeParked(sequence);
        // An entry from `nextSequence` on is of an abandoned fork, and the continuing chain's payment will replace it.
        require(sequence < nextSequence, NotParked(sequence));
        require(sequence >= reviewEndSequence || access == ReserveAccess.Full, StillUnpayable(Outcome.NeedsReview));
        // A failure reverts, so the caller gains nothing by withholding gas.
        Outcome outcome = _transferTokens(0, recipient, payment.asset, payment.amount, access, gasleft());
        require(outcome == Outcome.Paid, StillUnpayable(outcome));
        emit Resolved(sequence, recipient);
    }

    function _removeParked(uint64 sequence) private returns (Payment memory payment) {
        payment = parkedPayments[sequence];
        require(payment.amount != 0, NotParked(sequence));
        delete parkedPayments[sequence];
    }

    function _transferTokens(
        bytes32 sender,
        address recipient,
        uint16 asset,
        uint256 amount,
        ReserveAccess access,
        uint256 gasLimit
    ) private returns (Outcome) {
        Asset storage record = assets[asset];
        (IERC20Metadata token, int256 decimalShift, uint256 limit) = (record.token, record.decimalShift, record.limit);
        if (address(token) == address(0)) return Outcome.UnknownAsset;
        if (recipient == address(0) || recipient == address(this) || recipient == address(token)) {
            return Outcome.BadAddress;
        }
        if (amount > limit) return Outcome.AboveLimit;
        // The amounts are below 2^64 and the scale is at most 10^36.
        unchecked {
            uint256 scale = 10 ** uint256(decimalShift < 0 ? -decimalShift : decimalShift);
            if (decimalShift < 0 && amount % scale != 0) return Outcome.InexactAmount;
            Window storage window = _windows[asset];
            uint256 totalAmount = window.advanceWindow(PERIOD_S) + amount;
            uint256 unreservedAmount = limit - limit / RESERVE_DIVISOR;
            if (totalAmount > unreservedAmount) {
                // A payment that waits at the limit is processed again, so it uses no quota yet.
                bool isWaiting = totalAmount > limit;
                if (access != ReserveAccess.Full) {
                    // No wait would make this payment fit.
                    if (amount > unreservedAmount) return Outcome.AboveLimit;
                    uint256 quota = access == ReserveAccess.None ? 0 : limit / SENDER_QUOTA_DIVISOR;
                    if (!_useQuota(_reserveUsages[asset][sender], amount, quota, isWaiting)) {
                        return Outcome.AboveSenderQuota;
                    }
                }
                if (isWaiting) return Outcome.RateLimited;
            }
            if (!_callTransfer(token, recipient, decimalShift < 0 ? amount / scale : amount * scale, gasLimit)) {
                return Outcome.TransferFailed;
            }
            window.addAmount(uint64(amount));
        }
        return Outcome.Paid;
    }

    /// @dev It returns whether `amount` fits what `usage` leaves of `quota`, and then adds it, unless `isWaiting`.
    function _useQuota(
        ReserveUsage storage usage,
        uint256 amount,
        uint256 quota,
        bool isWaiting
    ) private returns (bool isWithinQuota) {
        uint256 periodIndex = block.timestamp / PERIOD_S;
        if (usage.periodIndex == periodIndex) amount += usage.amount;
        isWithinQuota = amount <= quota;
        if (isWithinQuota && !isWaiting) (usage.periodIndex, usage.amount) = (uint64(periodIndex), uint64(amount));
    }

    /// @dev `SafeERC20.trySafeTransfer` with a gas limit, which that library does not offer.
    function _callTransfer(
        IERC20Metadata token,
        address recipient,
        uint256 amount,
        uint256 gasLimit
    ) private returns (bool isPaid) {
        if (gasleft() < TRANSFER_GAS + CALL_GAS) revert InsufficientGas();
        bytes4 selector = token.transfer.selector;
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore(input, selector)
            mstore(add(input, 4), and(recipient, shr(96, not(0))))
            mstore(add(input, 36), amount)
            isPaid := call(gasLimit, token, 0, input, 68, 0, 32)
            // Some tokens return nothing, and so does an address without code.
            switch returndatasize()
            case 0 {
                isPaid := and(isPaid, gt(extcodesize(token), 0))
            }
            default {
                isPaid := and(isPaid, and(gt(returndatasize(), 31), eq(mload(0), 1)))
            }
        }
    }
}
