-- Two replicas can start at once, and concurrent CREATE TABLE IF NOT EXISTS statements conflict.
SELECT pg_advisory_xact_lock(x'54494c42'::bigint);

-- The participant to which these tables belong.
CREATE TABLE IF NOT EXISTS tilbury_participant (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    bic text NOT NULL,
    is_dealer boolean NOT NULL
);

-- The directory with the highest serial number that any replica has seen.
CREATE TABLE IF NOT EXISTS tilbury_directories (
    -- The chain and the directory key.
    scope text PRIMARY KEY,
    serial bigint NOT NULL,
    directory text NOT NULL
);

-- The JSON columns are text, because hashes and signatures cover their exact bytes. Cast them to jsonb in queries.
CREATE TABLE IF NOT EXISTS tilbury_sent_payments (
    uetr uuid PRIMARY KEY,
    order_id text NOT NULL,
    proposal text NOT NULL,
    -- The receiver's signed reply, and any quote. No transfer is signed before it is stored.
    decision text,
    created_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE IF NOT EXISTS tilbury_payment_outcomes (
    order_id text PRIMARY KEY,
    outcome text NOT NULL
);

CREATE TABLE IF NOT EXISTS tilbury_received_proposals (
    uetr uuid NOT NULL,
    debtor_agent text NOT NULL,
    -- With the sender's signature.
    proposal text NOT NULL,
    -- A proposal without one is accepted.
    rejection_reason text,
    created_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (uetr, debtor_agent)
);

-- Each received transfer whose reference has a UETR. The constraint gives a payment one credit and one return.
CREATE TABLE IF NOT EXISTS tilbury_receipt_matches (
    receipt_id text PRIMARY KEY,
    -- 'credit BIC UETR' or 'return UETR'. It is null if the transfer is unmatched.
    match text UNIQUE
);
