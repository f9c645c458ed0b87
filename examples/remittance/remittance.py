"""One day of a remittance back end. docs/send/remittance-guide.md explains it."""

import argparse
import hashlib
import secrets
from datetime import timedelta
from decimal import Decimal
from pathlib import Path

import psycopg
from psycopg.rows import dict_row

from orders import Database, Order, format_time_after
from reconciliation import reconcile_account
from service import Json, RefusalError, Service

ROLES = ("sender", "dealer", "recipient", "agent", "merchant")


def build_transfer(payee: Service, amount: str, asset: str) -> Json:
    return {"to": payee.account, "amount": amount, "asset": asset, "lane": 0}


def fetch_quote(sender: Service, dealer: Service, key: str, deadline: str, legs: Json) -> Json:
    """Returns a quote of the dealer, after the sender's service has shown that it has `legs`."""
    offer = {"customer": sender.account, "order": key, "deadline": deadline} | legs
    quote: Json = dealer.send_request("POST", "/v1/quotes", offer)["quote"]
    review = sender.send_request("POST", "/v1/quote-reviews", {"quote": quote})
    actual = sorted(
        (
            leg["role"],
            leg["to"],
            leg["lane"],
            leg["amount"]["asset"],
            Decimal(leg["amount"]["value"]),
        )
        for leg in review["legs"]
    )
    expected = sorted(
        (role, leg["to"], leg["lane"], leg["asset"], Decimal(leg["amount"]))
        for role, leg in legs.items()
    )
    if actual != expected:
        raise ValueError(f"the quote for {key} has the legs {actual}, expected {expected}")
    return quote


def send_remittance(
    database: Database, sender: Service, dealer: Service, key: str, legs: Json
) -> None:
    """Executes all `legs` or none. A stored quote is replaced only after `quote_expired`."""
    order = Order(database, sender, f"/v1/exchanges/{key}", {})
    if "quote" in order.request:
        try:
            order.execute()
            return
        except RefusalError as error:
            if error.code != "quote_expired":
                raise
    order.store_quote(fetch_quote(sender, dealer, key, order.request["deadline"], legs))
    order.execute()


def place_hold(
    database: Database, holder: Service, key: str, fields: Json, duration: timedelta
) -> str:
    """Returns the hold's ID."""
    fields = fields | {"expires": format_time_after(duration)}
    return str(Order(database, holder, f"/v1/authorizations/{key}", fields).execute()["hold_id"])


def hash_secret(secret: str) -> str:
    return hashlib.sha256(secret.encode()).hexdigest()


def create_pickup(database: Database, holder: Service, key: str, transfer: Json) -> tuple[str, str]:
    """Returns the ID of a hash-locked hold, and its secret."""
    database.execute(
        "INSERT INTO pickup_secrets VALUES (%s, %s) ON CONFLICT DO NOTHING",
        (key, f"{secrets.randbelow(10**24):024}"),
    )
    [row] = database.execute("SELECT secret FROM pickup_secrets WHERE order_key = %s", (key,))
    fields = transfer | {"hash_lock": hash_secret(row["secret"])}
    return place_hold(database, holder, key, fields, timedelta(days=30)), row["secret"]


def disburse_cash(database: Database, agent: Service, hold_id: str, secret: str) -> None:
    """Records one disbursement per captured hold, even if the first response was lost."""
    # A repeated capture is refused once its placement is pruned, and an ended hold has no lock.
    hold = agent.send_request("GET", f"/v1/holds/{hold_id}")
    database.execute(
        "INSERT INTO pickup_locks VALUES (%s, %s) ON CONFLICT DO NOTHING",
        (hold_id, hold["hash_lock"]),
    )
    [row] = database.execute("SELECT hash_lock FROM pickup_locks WHERE hold_id = %s", (hold_id,))
    if hash_secret(secret) != row["hash_lock"]:
        raise ValueError(f"`secret` is not the preimage of the stored lock of hold {hold_id}")
    hold = agent.send_request("PUT", f"/v1/holds/{hold_id}/capture", {"secret": secret})
    database.execute(
        "INSERT INTO cash_disbursements VALUES (%s, %s, %s) ON CONFLICT DO NOTHING",
        (hold_id, hold["asset"], hold["amount"]),
    )


def run_orders(database: Database, services: dict[str, Service]) -> None:
    sender, dealer, recipient, agent, merchant = (services[role] for role in ROLES)

    legs = {
        "payment": build_transfer(dealer, "300.00", "USD"),
        "commission": build_transfer(agent, "3.00", "USD"),
        "payout": build_transfer(recipient, "38700.00", "KES"),
    }
    send_remittance(database, sender, dealer, "order-1042", legs)

    cash = build_transfer(agent, "5000.00", "KES")
    hold_id, secret = create_pickup(database, recipient, "pickup-88", cash)
    disburse_cash(database, agent, hold_id, secret)

    purchase = build_transfer(merchant, "9000.00", "KES")
    hold_id = place_hold(database, recipient, "purchase-7731", purchase, timedelta(hours=1))
    capture = merchant.send_request("PUT", f"/v1/holds/{hold_id}/capture", {"amount": "6120.00"})

    for number, amount in enumerate(("500.00", "120.00"), start=1):
        path = f"/v1/receipts/{capture['payment_id']}/refunds/{number}"
        Order(database, merchant, path, {"amount": amount}).execute()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", required=True, help="a PostgreSQL connection string")
    parser.add_argument("--token-file", required=True, type=Path, help="the services' token")
    for role in ROLES:
        parser.add_argument(f"--{role}", required=True, metavar="URL", help=f"the {role}'s service")
    arguments = parser.parse_args()

    token = arguments.token_file.read_text().strip()
    services = {role: Service(getattr(arguments, role), token) for role in ROLES}
    with psycopg.connect(arguments.database, autocommit=True, row_factory=dict_row) as database:
        database.execute(Path(__file__).with_name("schema.sql").read_bytes())
        run_orders(database, services)
        for role, service in services.items():
            balances = reconcile_account(database, service, service.account)
            for asset, balance in sorted(balances.items()):
                print(role, balance, asset)


if __name__ == "__main__":
    main()
