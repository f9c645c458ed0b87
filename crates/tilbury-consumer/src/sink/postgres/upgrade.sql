-- Adds what the tables of releases before 0.6.0 lack. Only the tables' owner can, so other roles must not reach the statement.
DO $$ BEGIN
    PERFORM pg_advisory_xact_lock(x'54494c43'::bigint);
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'tilbury_cursors'::regclass AND attname = 'ownership') THEN
        -- A bridge of an earlier release would pass an assignment. It does not raise max_sequence, so its commit fails.
        ALTER TABLE tilbury_cursors ADD ownership text, ADD max_sequence bigint,
            ADD CONSTRAINT bridge_needs_release_0_6 CHECK (next_sequence <= max_sequence);
    END IF;
END $$;
