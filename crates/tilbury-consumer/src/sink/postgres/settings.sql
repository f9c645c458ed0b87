-- These settings last for one transaction, so they work through a connection pooler too.
-- A reported payout must survive a crash of the server.
SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off';
-- The server does not notice a closed connection while it waits for a lock, so it must end the statement itself.
SELECT set_config('statement_timeout', '30s', true) WHERE current_setting('statement_timeout')::interval NOT BETWEEN '1ms' AND '30s';
-- A trigger's notices could fill the socket of a bridge that is cut off, and block the server within the transaction.
SELECT set_config('client_min_messages', 'error', true);
