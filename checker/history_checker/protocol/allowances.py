"""What the limited keys of one transaction may spend, and the changes of such keys."""

from collections import Counter

from .governance_state import GovernanceState
from .limited_keys import HOUR_MS, MAX_LIMIT_COUNT, Budget, LimitedKey, SetLimitedKey
from .transactions import ResultCode


class Allowances:
    def __init__(
        self, governance: GovernanceState, keys: dict[bytes, bytes], timestamp_ms: int
    ) -> None:
        """`keys` has the key of each party that only a limited key authorizes."""
        self._governance, self.keys, self._timestamp_ms = governance, keys, timestamp_ms
        # The costs of the transaction so far, by account and asset.
        self.costs: Counter[tuple[bytes, int]] = Counter()

    def _get_key(self, account: bytes) -> LimitedKey:
        return self._governance.get_controls(account).limited_keys[self.keys[account]]

    def has_expired_key(self) -> bool:
        return any(self._get_key(it).expiry_s < self._timestamp_ms // 1000 for it in self.keys)

    def check_cost(self, account: bytes, asset: int, cost: int, paid_fee: int) -> ResultCode:
        """Check a further `cost` of a leg for which `account` has paid `paid_fee`."""
        if account not in self.keys:
            return ResultCode.SUCCESS
        if (budget := self._get_key(account).budgets.get(asset)) is None:
            return ResultCode.NOT_PERMITTED
        if cost + paid_fee > budget.limit.max_payment:
            return ResultCode.PAYMENT_LIMIT_EXCEEDED
        if self.costs[account, asset] + cost > budget.get_remainder(self._timestamp_ms):
            return ResultCode.DAILY_LIMIT_EXCEEDED
        return ResultCode.SUCCESS

    def record_costs(self) -> None:
        for (account, asset), cost in self.costs.items():
            if cost and account in self.keys:
                self._get_key(account).budgets[asset].costs[self._timestamp_ms // HOUR_MS] += cost


def set_limited_key(
    governance: GovernanceState, owner: bytes, leg: SetLimitedKey, timestamp_ms: int
) -> ResultCode:
    controls = governance.get_controls(owner)
    if not leg.limits:
        if controls.limited_keys.pop(leg.key, None) is None:
            return ResultCode.UNKNOWN_LIMITED_KEY
        return ResultCode.LIMITED_KEY_SET
    if leg.key == owner or leg.key in controls.signer_keys:
        return ResultCode.KEY_IS_SIGNER
    if leg.expiry_s < timestamp_ms // 1000:
        return ResultCode.INVALID_EXPIRY
    other_keys = [it for address, it in controls.limited_keys.items() if address != leg.key]
    if len(leg.limits) + sum(len(it.budgets) for it in other_keys) > MAX_LIMIT_COUNT:
        return ResultCode.TOO_MANY_LIMITS
    previous = controls.limited_keys.get(leg.key, LimitedKey(0, {})).budgets
    budgets = {
        limit.asset: Budget(limit, previous.get(limit.asset, Budget(limit)).costs)
        for limit in leg.limits
    }
    governance.open_controls(owner).limited_keys[leg.key] = LimitedKey(leg.expiry_s, budgets)
    return ResultCode.LIMITED_KEY_SET
