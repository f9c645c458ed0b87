-- The tables of a new database. The module of each table describes its columns, and the application adds its own tables.
CREATE TABLE consumer (
    role TEXT NOT NULL,
    address BLOB NOT NULL,
    lane INTEGER NOT NULL,
    next_sequence INTEGER NOT NULL,
    light_client BLOB NOT NULL,
    audit_block_time_ms INTEGER NOT NULL DEFAULT 0,
    audit_local_time_ms INTEGER NOT NULL DEFAULT 0,
    clock_offset_ms INTEGER NOT NULL DEFAULT 0,
    next_outgoing_sequence INTEGER NOT NULL DEFAULT 1,
    -- Every payment of a block from this time on has a record with its time.
    listed_since_ms INTEGER NOT NULL DEFAULT 0,
    -- A line for each gateway of the latest start, without credentials.
    gateway_urls TEXT NOT NULL DEFAULT '',
    -- The operator's first sequence number until a proof confirms it, and otherwise zero.
    pending_first_sequence INTEGER NOT NULL DEFAULT 0,
    requested_audit_time_ms INTEGER NOT NULL DEFAULT 0,
    -- The latest trusted state that all gateways have confirmed, or else the oldest usable one.
    confirmed_light_client BLOB,
    -- The last skipped payment when a list of invoices was last imported.
    listed_skip_sequence INTEGER NOT NULL DEFAULT 0,
    needs_fork_check INTEGER NOT NULL DEFAULT FALSE,
    max_uncertain_height INTEGER NOT NULL DEFAULT 0,
    max_uncertain_sequence INTEGER NOT NULL DEFAULT 0,
    -- The latest run, and its number of commits.
    run_id BLOB,
    commit_count INTEGER NOT NULL DEFAULT 0,
    -- The text of an `Ownership`.
    ownership TEXT,
    clock_origin_ms INTEGER
) STRICT;

CREATE TABLE payments (
    sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, block_hash BLOB NOT NULL, receipt BLOB NOT NULL, parked_reason TEXT,
    timestamp_ms INTEGER, accepted_reference BLOB, is_fully_refunded INTEGER NOT NULL DEFAULT FALSE,
    is_recorded INTEGER NOT NULL DEFAULT FALSE
) STRICT;
CREATE INDEX refundable_payments ON payments (timestamp_ms) WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded;
CREATE TABLE unknown_acceptances (sequence INTEGER PRIMARY KEY) STRICT;
CREATE TABLE gaps (
    first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL,
    status TEXT NOT NULL CHECK (status IN ('missing', 'skipped', 'pruned'))
) STRICT;
CREATE TABLE consumer_effects (checksum INTEGER) STRICT;
INSERT INTO consumer_effects VALUES (NULL);

CREATE TABLE refunds (
    payment_sequence INTEGER NOT NULL, id BLOB NOT NULL, outgoing_sequence INTEGER NOT NULL, amount TEXT NOT NULL,
    precedes_freeze INTEGER NOT NULL, PRIMARY KEY (payment_sequence, id)
) STRICT, WITHOUT ROWID;
CREATE TABLE refund_gaps (
    first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL, last_height INTEGER NOT NULL
) STRICT;
CREATE TABLE unmatched_refunds (outgoing_sequence INTEGER PRIMARY KEY, receipt BLOB NOT NULL) STRICT;

CREATE TABLE abandoned_payments (
    id BLOB NOT NULL, height INTEGER NOT NULL, block_hash BLOB NOT NULL, receipt BLOB NOT NULL, parked_reason TEXT,
    timestamp_ms INTEGER, accepted_reference BLOB, is_recorded INTEGER NOT NULL DEFAULT FALSE
) STRICT;
CREATE INDEX abandoned_payment_ids ON abandoned_payments (id);
CREATE TABLE passed_blocks (
    first_sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, block_hash BLOB NOT NULL, timestamp_ms INTEGER
) STRICT;
CREATE TABLE replaced_operator_keys (address BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

CREATE TABLE webhook (
    next_sequence INTEGER, numeric_id_end_sequence INTEGER NOT NULL, numeric_id_offset INTEGER NOT NULL,
    unknown_id_end_ms INTEGER NOT NULL, next_notice_sequence INTEGER NOT NULL
) STRICT;
INSERT INTO webhook VALUES (NULL, 0, 0, 0, 1);
CREATE TABLE notice_gaps (first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL) STRICT;
CREATE TABLE hold_notices (
    sequence INTEGER PRIMARY KEY, receipt BLOB NOT NULL, height INTEGER NOT NULL, timestamp_ms INTEGER NOT NULL
) STRICT;

CREATE TABLE clock_error (error_ms INTEGER NOT NULL) STRICT;
INSERT INTO clock_error VALUES (0);
