"""Copies the feed into `entries`, and compares their sums with proven balances."""

from decimal import Decimal

from orders import Database
from service import Json, Service


def apply_receipt(database: Database, receipt: Json) -> None:
    """Commits the receipt's entries with its position, unless that position is already stored."""
    position = receipt["position"]
    is_outgoing = position["lane"] is None
    amounts = [receipt["fee"]] if is_outgoing else []
    if receipt["status"] == "paid":
        amounts.append(receipt["transfer"]["amount"])
    with database.transaction():
        cursor = database.execute(
            """INSERT INTO feed_positions VALUES (%(account)s, %(lane)s, %(sequence)s)
               ON CONFLICT (account, lane) DO UPDATE SET sequence = excluded.sequence
               WHERE feed_positions.sequence < excluded.sequence""",
            position,
        )
        if cursor.rowcount == 0:
            return
        for amount in amounts:
            value = Decimal(amount["value"]) * (-1 if is_outgoing else 1)
            database.execute(
                "INSERT INTO entries VALUES (%s, %s, %s, %s, %s)",
                (position["account"], receipt["id"], receipt["height"], amount["asset"], value),
            )


def import_feed(database: Database, service: Service, accounts: list[str]) -> None:
    """Applies every receipt of `accounts` that is final now."""
    positions = database.execute(
        "SELECT account, lane, sequence FROM feed_positions WHERE account = ANY(%s)", (accounts,)
    ).fetchall()
    request = {"accounts": accounts, "positions": positions, "until_current": True}
    is_current = False
    for event in service.read_feed(request):
        is_current = event["event"] == "current"
        if event["event"] == "receipt":
            apply_receipt(database, event)
        elif event["event"] in ("gap", "error"):
            raise RuntimeError(f"the feed is incomplete: {event}")
    if not is_current:
        raise ConnectionError("the feed ended without the event `current`")


def reconcile_account(database: Database, service: Service, account: str) -> dict[str, Decimal]:
    """Returns the proven balances by asset, or raises `RuntimeError` if `entries` differs."""
    view = service.send_request("GET", f"/v1/accounts/{account}")
    proven = {amount["asset"]: Decimal(amount["value"]) for amount in view["balances"]}
    # The feed is read second, so it includes the view's height even while payments continue.
    import_feed(database, service, [account])
    rows = database.execute(
        """SELECT asset, sum(amount) FROM entries WHERE account = %s AND height <= %s
           GROUP BY asset HAVING sum(amount) <> 0""",
        (account, view["height"]),
    )
    recorded = {row["asset"]: row["sum"] for row in rows}
    if recorded != proven:
        raise RuntimeError(f"{account} has the balances {proven}, but entries of {recorded}")
    return proven
