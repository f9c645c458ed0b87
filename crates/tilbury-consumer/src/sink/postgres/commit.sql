-- A concurrent commit holds the cursor's row lock. When that ends, PostgreSQL evaluates the condition again on the new row.
WITH advanced_cursor AS (
    UPDATE tilbury_cursors
    SET next_sequence = {next_sequence}, max_sequence = {next_sequence}, height = {height}, ownership = {ownership}
    WHERE (chain_id, address, lane) = ({lane_values}) AND next_sequence = {expected_sequence}
        AND ownership IS NOT DISTINCT FROM {expected_ownership} AND {has_foreign_key}
    RETURNING cursor_id
), payments AS (
    INSERT INTO tilbury_payments (
        cursor_id, sequence, receipt_id, sender, asset, amount, partner_address, parked_reason, height, block_hash, timestamp_ms
    )
    SELECT advanced_cursor.cursor_id, sequence, receipt_id, sender, asset, amount, partner_address, parked_reason, height,
        block_hash, timestamp_ms
    FROM advanced_cursor, json_populate_recordset(NULL::tilbury_payments, {rows}::json)
    RETURNING sequence, partner_address, parked_reason, asset, amount
), balances AS (
    -- The order prevents a deadlock with the commit of another lane.
    INSERT INTO tilbury_partner_balances AS balance (chain_id, partner_address, asset, amount)
    SELECT '{chain_id}', partner_address, asset, sum(amount) FROM payments WHERE parked_reason IS NULL
    GROUP BY partner_address, asset ORDER BY partner_address, asset
    ON CONFLICT (chain_id, partner_address, asset) DO UPDATE SET amount = balance.amount + excluded.amount
)
SELECT (SELECT json_object_agg(sequence, parked_reason) FROM payments WHERE parked_reason IS NOT NULL) AS parked_reasons
FROM advanced_cursor
