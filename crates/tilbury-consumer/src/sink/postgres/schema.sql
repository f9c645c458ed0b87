-- Two bridges can start at once, and concurrent CREATE TABLE IF NOT EXISTS statements conflict.
SELECT pg_advisory_xact_lock(x'54494c43'::bigint);

-- upgrade.sql adds the columns ownership and max_sequence.
CREATE TABLE IF NOT EXISTS tilbury_cursors (
    cursor_id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    chain_id text NOT NULL,
    address text NOT NULL,
    lane integer NOT NULL,
    next_sequence bigint NOT NULL,
    height bigint NOT NULL,
    UNIQUE (chain_id, address, lane)
);

-- A row without a parked_reason is a payout. Amounts are in base units of the asset with that index.
CREATE TABLE IF NOT EXISTS tilbury_payments (
    -- A restore drops foreign keys before triggers, and creates them afterwards. Bridges commit only while this one exists.
    cursor_id integer NOT NULL REFERENCES tilbury_cursors,
    sequence bigint NOT NULL,
    receipt_id text NOT NULL,
    sender text NOT NULL,
    asset integer NOT NULL,
    amount numeric NOT NULL,
    partner_address text,
    parked_reason text,
    height bigint NOT NULL,
    block_hash text NOT NULL,
    timestamp_ms bigint NOT NULL,
    PRIMARY KEY (cursor_id, sequence)
);

CREATE TABLE IF NOT EXISTS tilbury_partner_balances (
    chain_id text NOT NULL,
    partner_address text NOT NULL,
    asset integer NOT NULL,
    amount numeric NOT NULL,
    PRIMARY KEY (chain_id, partner_address, asset)
);
