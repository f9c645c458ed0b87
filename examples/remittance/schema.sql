-- A request is committed before it is sent. A null outcome means unknown, not unpaid.
CREATE TABLE IF NOT EXISTS orders (
    account text NOT NULL,
    path text NOT NULL,
    request jsonb NOT NULL,
    outcome jsonb,
    PRIMARY KEY (account, path)
);

CREATE TABLE IF NOT EXISTS pickup_secrets (
    order_key text PRIMARY KEY,
    secret text NOT NULL
);

-- The agent's copy of a hold's lock, which is committed before the capture.
CREATE TABLE IF NOT EXISTS pickup_locks (
    hold_id text PRIMARY KEY,
    hash_lock text
);

-- Each row instructs the agent's cashier to pay once.
CREATE TABLE IF NOT EXISTS cash_disbursements (
    hold_id text PRIMARY KEY,
    asset text NOT NULL,
    amount numeric NOT NULL
);

-- A null lane is the stream of the account's outgoing receipts.
CREATE TABLE IF NOT EXISTS feed_positions (
    account text NOT NULL,
    lane integer,
    sequence bigint NOT NULL,
    UNIQUE NULLS NOT DISTINCT (account, lane)
);

-- Credits are positive. Debits and fees are negative.
CREATE TABLE IF NOT EXISTS entries (
    account text NOT NULL,
    receipt_id text NOT NULL,
    height bigint NOT NULL,
    asset text NOT NULL,
    amount numeric NOT NULL
);
