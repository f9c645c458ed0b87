"""Orders that execute once, at whichever statement the process is killed."""

from datetime import UTC, datetime, timedelta

from psycopg import Connection
from psycopg.rows import DictRow
from psycopg.types.json import Jsonb

from service import Json, Service

Database = Connection[DictRow]  # In autocommit mode.

ORDER_VALIDITY = timedelta(minutes=10)


def format_time_after(duration: timedelta) -> str:
    return (datetime.now(UTC) + duration).isoformat(timespec="seconds")


class Order:
    """A row of `orders`. `path` contains the idempotency key."""

    def __init__(self, database: Database, service: Service, path: str, fields: Json) -> None:
        """Commits `fields` with a deadline, or loads the request that an earlier run committed."""
        self._database = database
        self._service = service
        self._path = path
        self._primary_key = (service.account, path)
        request = fields | {"deadline": format_time_after(ORDER_VALIDITY)}
        database.execute(
            "INSERT INTO orders VALUES (%s, %s, %s) ON CONFLICT DO NOTHING",
            (*self._primary_key, Jsonb(request)),
        )
        [row] = database.execute(
            "SELECT request, outcome FROM orders WHERE account = %s AND path = %s",
            self._primary_key,
        )
        self.request: Json = row["request"]
        self._outcome: Json | None = row["outcome"]

    def store_quote(self, quote: Json) -> None:
        self.request["quote"] = quote
        self._database.execute(
            "UPDATE orders SET request = %s WHERE account = %s AND path = %s",
            (Jsonb(self.request), *self._primary_key),
        )

    def execute(self) -> Json:
        """Returns the proven outcome, or raises `RuntimeError` if it is not a success."""
        if self._outcome is None:
            self._outcome = self._service.send_request("PUT", self._path, self.request)
            self._database.execute(
                "UPDATE orders SET outcome = %s WHERE account = %s AND path = %s",
                (Jsonb(self._outcome), *self._primary_key),
            )
        if self._outcome["status"] not in ("paid", "held", "captured"):
            raise RuntimeError(f"{self._path} has used its key without paying: {self._outcome}")
        return self._outcome
