"""The execution of one authorized compound transaction: fees, keys, legs and receipts."""

from collections import Counter
from copy import deepcopy
from dataclasses import dataclass

from .accounts import Accounts
from .actions import StakingAction, Transfer, build_transfer
from .allowances import Allowances, set_limited_key
from .compound import (
    Cancel,
    Compound,
    Instruction,
    Leg,
    PayInvoice,
    SetKeyQuota,
    compute_receipt_id,
    get_fee_asset,
)
from .encoding import Domain, compute_hash, encode_u32
from .governance import execute_request
from .governance_actions import GovernanceKind, GovernanceRequest
from .governance_state import MAX_AMOUNT
from .hold_legs import (
    Capture,
    Hold,
    HoldingLeg,
    Release,
    SetAdmission,
    SetRestriction,
    build_receipt_detail,
)
from .holdings import Holdings
from .key_table import HOLD_CODES, INVOICE_CODES, KEY_CODES, EntryRequest, KeyTable
from .limited_keys import SetLimitedKey
from .settings import Configure
from .staking import StakingExecutor
from .staking_state import StakingState
from .transactions import Receipt, ResultCode, Transaction
from .transfers import LegResult, charge_fee, execute_transfer

FreeLeg = (
    GovernanceRequest
    | Cancel
    | SetKeyQuota
    | Configure
    | SetAdmission
    | SetRestriction
    | SetLimitedKey
)
COMPLETED_CODES = (
    ResultCode.SUCCESS,
    ResultCode.CANCELLED,
    ResultCode.QUOTA_SET,
    ResultCode.CONFIGURED,
    ResultCode.HELD,
    ResultCode.CAPTURED,
    ResultCode.RELEASED,
    ResultCode.ADMISSION_SET,
    ResultCode.RESTRICTION_SET,
    ResultCode.LIMITED_KEY_SET,
)


@dataclass
class BlockContext:
    chain_id: bytes
    accounts: Accounts
    staking: StakingState
    staking_executor: StakingExecutor
    keys: KeyTable
    holdings: Holdings


@dataclass
class _LegRecord:
    owner: bytes
    leg: Leg
    receipt_id: bytes
    result: LegResult
    fee: int = 0


class CompoundExecution:
    def __init__(
        self, context: BlockContext, item: Transaction, compound: Compound, allowances: Allowances
    ) -> None:
        self._allowances = allowances
        self._context, self._item, self._compound = context, item, compound
        self._accounts, self._governance = context.accounts, context.staking.governance
        self._records: list[_LegRecord] = []
        self._instructions: list[tuple[Instruction, list[_LegRecord]]] = []
        for instruction in compound.instructions:
            aborted = LegResult(ResultCode.ABORTED)
            records = [
                _LegRecord(instruction.owner, leg, compute_receipt_id(item.id, position), aborted)
                for position, leg in enumerate(instruction.legs, len(self._records))
            ]
            self._records += records
            self._instructions.append((instruction, records))
        self._fee_totals: Counter[int] = Counter()
        self.has_refusal = False

    def _is_free(self, leg: Leg, payer: bytes) -> bool:
        is_issuer = self._governance.assets[get_fee_asset(leg)].issuer == payer
        return is_issuer and payer not in self._allowances.keys and isinstance(leg, FreeLeg)

    def _is_frozen(self, leg: Leg, address: bytes) -> bool:
        frozen_assets = self._governance.get_controls(address).frozen_assets
        return get_fee_asset(leg) in frozen_assets and not self._is_free(leg, address)

    def _is_free_release(self) -> bool:
        sender, leg = self._item.sender, self._records[0].leg
        if len(self._records) > 1 or not isinstance(leg, Release) or self._compound.is_offline:
            return False
        entry = self._context.holdings.holds.get(leg.hold_id)
        return (
            self._governance.protocol_version >= 5
            and sender not in self._allowances.keys
            and self._records[0].owner == sender
            and self._compound.instructions[0].key is None
            and entry is not None
            and (entry[1].transfer.recipient, entry[1].fee_asset) == (sender, leg.fee_asset)
            and (
                self._is_frozen(leg, sender)
                or not self._governance.is_admitted(sender, leg.fee_asset)
            )
        )

    def charge_fees(self) -> bool:
        """Return false, with no effect, if the transaction is skipped."""
        if self._is_free_release():
            return True
        sender, first_leg = self._item.sender, self._records[0].leg
        sets_signers = (
            isinstance(first_leg, GovernanceRequest)
            and first_leg.kind == GovernanceKind.SET_SIGNERS
        )
        sets_keys = sets_signers or (
            isinstance(first_leg, SetLimitedKey) and bool(first_leg.limits)
        )
        has_price = self._compound.is_offline or sets_keys or sender not in self._accounts
        parties = {sender}
        permanent_key_ids = {
            records[0].receipt_id
            for (_, key, _), records in self._instructions
            if key is not None and self._context.keys.is_permanent(key.deadline_s)
        }
        for index, record in enumerate(self._records):
            asset = get_fee_asset(record.leg)
            if asset >= len(self._governance.assets) or self._is_frozen(record.leg, sender):
                return False
            if not self._governance.is_admitted(sender, asset):
                return False
            is_new_owner = record.owner not in parties and record.owner not in self._accounts
            parties.add(record.owner)
            fee, price = self._governance.get_charged_fees(asset)
            if not self._is_free(record.leg, sender):
                has_key_price = record.receipt_id in permanent_key_ids
                price_count = (has_price and index == 0) + is_new_owner + has_key_price
                record.fee = fee + price * price_count
            self._fee_totals[asset] += record.fee
            if self._allowances.check_cost(sender, asset, record.fee, 0):
                return False
            self._allowances.costs[sender, asset] += record.fee
        for asset, total in self._fee_totals.items():
            if (
                total > self._accounts.get_available_balance(sender, asset)
                or self._get_allowance(asset) < 0
            ):
                return False
        for asset, total in self._fee_totals.items():
            charge_fee(self._accounts, self._governance, sender, asset, total)
        for party in parties:
            self._accounts.open_account(party)
        return True

    def _get_allowance(self, asset: int) -> int:
        return self._compound.max_fees.get(asset, MAX_AMOUNT) - self._fee_totals[asset]

    def run_instructions(self) -> list[Receipt]:
        if self._compound.is_atomic:
            if self._use_keys(self._instructions):
                self._run_atomically()
        else:
            for instruction, records in self._instructions:
                if self._use_keys([(instruction, records)]):
                    for record in records:
                        self._run_legs([record])
        self._allowances.record_costs()
        return self._build_receipts()

    def _use_keys(self, group: list[tuple[Instruction, list[_LegRecord]]]) -> bool:
        """Return false if `group` is refused."""
        keys, codes, owners = self._context.keys, [], []
        accepted: dict[bytes, EntryRequest] = {}
        for (owner, key, legs), _ in group:
            code = ResultCode.SUCCESS
            if key is not None:
                request = EntryRequest(key.digest, get_fee_asset(legs[0]), key.deadline_s)
                if not (code := keys.check_request(request, accepted, KEY_CODES)):
                    accepted[key.digest] = request
                    owners.append(owner)
            codes.append(code)
        if any(codes):
            self.has_refusal = True
            for code, (_, records) in zip(codes, group, strict=True):
                for record in records:
                    record.result = LegResult(code or ResultCode.OTHER_INSTRUCTION_REFUSED)
            return False
        for request, owner in zip(accepted.values(), owners, strict=True):
            keys.add_key(request)
            keys.mark_upgraded(owner)
        for instruction, records in group:
            receipt_ids = instruction.list_keyed_receipt_ids(self._context.chain_id)
            for record, receipt_id in zip(records, receipt_ids, strict=False):
                record.receipt_id = receipt_id
        return True

    def _run_atomically(self) -> None:
        governance, holdings = self._governance, self._context.holdings
        captured_ids = {leg.hold_id for leg in self._item.list_legs() if isinstance(leg, Capture)}
        holders = [holdings.holds[hold_id][0] for hold_id in captured_ids & holdings.holds.keys()]
        saved_accounts = self._accounts.copy_accounts(self._item.list_ed25519_keys() + holders)
        saved_holds = holdings.holds.copy(), self._accounts.held_amounts.copy()
        controls = deepcopy(
            (governance.controls, governance.restricted_assets, governance.admissions)
        )
        saved_pools, saved_assets = list(governance.fee_pools), list(governance.assets)
        saved_costs = self._allowances.costs.copy()
        if not self._run_legs(self._records):
            self._allowances.costs = saved_costs
            self._accounts.restore_accounts(saved_accounts)
            governance.fee_pools[:], governance.assets[:] = saved_pools, saved_assets
            governance.controls, governance.restricted_assets, governance.admissions = controls
            (holdings.holds, self._accounts.held_amounts), holdings.events = saved_holds, []
            for record in self._records:
                if record.result.code in COMPLETED_CODES:
                    record.result = LegResult(ResultCode.ABORTED)

    def _run_legs(self, records: list[_LegRecord]) -> bool:
        """Return false at the first failure. Otherwise, add the paid invoices to the table."""
        invoices: dict[bytes, EntryRequest] = {}
        for record in records:
            record.result = self._run_within_limits(record, invoices)
            if record.result.code not in COMPLETED_CODES:
                return False
        for request in invoices.values():
            self._context.keys.add_entry(request)
        return True

    def _compute_limited_amount(self, owner: bytes, leg: Leg) -> int | None:
        """Return what `leg` takes from `owner`, or `None` if a limited key may not sign it."""
        if isinstance(leg, Cancel):
            return 0
        if isinstance(leg, Capture | Release):
            hold = self._context.holdings.find_hold(owner, leg)
            captured = leg.amount if isinstance(leg, Capture) else 0
            return max(0, hold.transfer.amount - captured) if hold else 0
        if not isinstance(leg, Transfer | PayInvoice | Hold):
            return None
        transfer = leg if isinstance(leg, Transfer) else leg.transfer
        return None if transfer.recipient == owner and transfer.amount else transfer.amount

    def _predict_price(self, leg: Leg) -> int:
        if isinstance(leg, Hold):
            return self._context.holdings.compute_notice_price(leg)
        transfer = leg.transfer if isinstance(leg, PayInvoice) else leg
        if isinstance(transfer, Transfer) and transfer.recipient not in self._accounts:
            return self._governance.get_charged_fees(transfer.asset)[1]
        return 0

    def _run_within_limits(
        self, record: _LegRecord, invoices: dict[bytes, EntryRequest]
    ) -> LegResult:
        sender, owner, asset = self._item.sender, record.owner, get_fee_asset(record.leg)
        amount = 0
        if owner in self._allowances.keys:
            if (limited_amount := self._compute_limited_amount(owner, record.leg)) is None:
                return LegResult(ResultCode.NOT_PERMITTED)
            amount = limited_amount
        costs = {sender: self._predict_price(record.leg)}
        costs[owner] = costs.get(owner, 0) + amount
        for account, cost in costs.items():
            paid_fee = record.fee if account == sender else 0
            if code := self._allowances.check_cost(account, asset, cost, paid_fee):
                return LegResult(code)
        result = self._run_leg(record, invoices)
        if result.code in COMPLETED_CODES:
            self._allowances.costs[sender, asset] += result.price
            self._allowances.costs[owner, asset] += amount
        return result

    def _run_leg(self, record: _LegRecord, invoices: dict[bytes, EntryRequest]) -> LegResult:
        context, owner, leg = self._context, record.owner, record.leg
        if isinstance(leg, Cancel):
            return LegResult(ResultCode.CANCELLED)
        if isinstance(leg, Release):
            return LegResult(context.holdings.end_hold(owner, leg))
        if self._is_frozen(leg, owner):
            return LegResult(ResultCode.OWNER_FROZEN)
        if not self._governance.is_admitted(owner, get_fee_asset(leg)):
            return LegResult(ResultCode.OWNER_NOT_ADMITTED)
        return self._run_permitted_leg(record, leg, invoices)

    def _run_permitted_leg(
        self, record: _LegRecord, leg: Leg, invoices: dict[bytes, EntryRequest]
    ) -> LegResult:
        context, owner = self._context, record.owner
        if isinstance(leg, Transfer):
            return self._run_transfer(owner, leg)
        if isinstance(leg, PayInvoice):
            return self._pay_invoice(owner, leg, invoices)
        if isinstance(leg, Hold):
            return self._run_hold(record, leg, invoices)
        if isinstance(leg, StakingAction):
            code = context.staking_executor.execute_action(owner, leg)
        elif isinstance(leg, GovernanceRequest):
            code = execute_request(context.staking, self._accounts, owner, leg)
        elif isinstance(leg, Configure):
            code = self._apply_setting(owner, leg)
        elif isinstance(leg, Capture):
            code = context.holdings.end_hold(owner, leg)
        elif isinstance(leg, SetAdmission | SetRestriction):
            code = context.holdings.set_flag(owner, leg)
        elif isinstance(leg, SetLimitedKey):
            code = set_limited_key(self._governance, owner, leg, context.staking.timestamp_ms)
        elif isinstance(leg, SetKeyQuota):
            code = context.keys.set_quota(owner, leg.asset, leg.quota)
        return LegResult(code)

    def _apply_setting(self, owner: bytes, leg: Configure) -> ResultCode:
        if owner != self._governance.authority:
            return ResultCode.NOT_AUTHORITY
        staking = self._context.staking
        is_applied = staking.settings.apply_setting(leg.setting, staking.elected_term)
        return ResultCode.CONFIGURED if is_applied else ResultCode.INVALID_SETTING

    def _run_hold(
        self, record: _LegRecord, hold: Hold, requests: dict[bytes, EntryRequest]
    ) -> LegResult:
        sender, asset = self._item.sender, hold.fee_asset
        price = self._context.holdings.compute_notice_price(hold)
        if price > self._get_allowance(asset):
            return LegResult(ResultCode.FEE_ABOVE_MAXIMUM)
        if price > self._accounts.get_available_balance(sender, asset):
            return LegResult(ResultCode.INSUFFICIENT_FUNDS)
        charge_fee(self._accounts, self._governance, sender, asset, price)
        if (code := self._place_hold(record, hold, requests)) != ResultCode.HELD:
            charge_fee(self._accounts, self._governance, sender, asset, -price)
            return LegResult(code)
        self._fee_totals[asset] += price
        return LegResult(code, price)

    def _place_hold(
        self, record: _LegRecord, hold: Hold, requests: dict[bytes, EntryRequest]
    ) -> ResultCode:
        keys = self._context.keys
        if hold.request_expiry_s is not None:
            request = EntryRequest(
                hold.compute_request_digest(), hold.fee_asset, hold.request_expiry_s
            )
            if code := keys.check_request(request, requests, HOLD_CODES):
                return code
            requests[request.digest] = request
        quota = keys.get_quota(hold.fee_asset)
        return self._context.holdings.place_hold(record.owner, hold, record.receipt_id, quota)

    def _pay_invoice(
        self, owner: bytes, leg: PayInvoice, invoices: dict[bytes, EntryRequest]
    ) -> LegResult:
        transfer, expiry_s = leg
        digest = compute_hash(Domain.INVOICE_ENTRY, transfer.encoding + encode_u32(expiry_s))
        request = EntryRequest(digest, transfer.asset, expiry_s)
        if code := self._context.keys.check_request(request, invoices, INVOICE_CODES):
            return LegResult(code)
        result = self._run_transfer(owner, transfer)
        if result.code == ResultCode.SUCCESS:
            invoices[digest] = request
        return result

    def _run_transfer(self, owner: bytes, transfer: Transfer) -> LegResult:
        payers, allowance = (owner, self._item.sender), self._get_allowance(transfer.asset)
        result = execute_transfer(self._accounts, self._governance, transfer, payers, allowance)
        self._fee_totals[transfer.asset] += result.price
        return result

    def _build_receipts(self) -> list[Receipt]:
        sender, receipts, sponsored = self._item.sender, [], []
        for position, record in enumerate(self._records, len(self._records)):
            leg, (code, price, sequence) = record.leg, record.result
            detail = build_transfer(record.owner, 0, get_fee_asset(leg), 0)
            receipt = Receipt(
                record.receipt_id, record.owner, 0, record.fee + price, code, detail, 0
            )
            if record.owner != sender:
                receipt_id = compute_receipt_id(self._item.id, position)
                sponsored.append(
                    receipt._replace(id=receipt_id, sender=sender, code=ResultCode.SPONSORED)
                )
                receipt = receipt._replace(fee=0)
            if isinstance(leg, HoldingLeg):
                receipt = receipt.with_detail(build_receipt_detail(leg, record.owner))
            elif isinstance(leg, SetLimitedKey):
                reference = leg.build_reference()
                receipt = receipt.with_detail(
                    build_transfer(leg.key, 0, leg.fee_asset, 0, reference)
                )
            elif not isinstance(leg, Cancel | SetKeyQuota | Configure):
                receipt = receipt.with_detail(leg.transfer if isinstance(leg, PayInvoice) else leg)
            receipts.append(receipt._replace(incoming_sequence=sequence))
        return [
            receipt._replace(outgoing_sequence=self._accounts.take_sequence(receipt.sender))
            for receipt in receipts + sponsored
        ] + self._context.holdings.take_receipts()
