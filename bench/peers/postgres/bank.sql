-- The bank in PostgreSQL: one table, and two ways to make a transfer. Both run under READ COMMITTED, which is
-- enough for this workload, though not for transactions in general.

-- Room on each page keeps updates heap-only, so that they never touch the index.
CREATE TABLE account (id integer PRIMARY KEY, gold bigint NOT NULL CHECK (gold >= 0)) WITH (fillfactor = 50);

-- Rows are locked in one order, so there are no deadlocks. Lower numbers are hotter, so they come last,
-- and are held for the least time.
CREATE FUNCTION transfer(payer integer, payee integer, amount integer, fee integer) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    remaining bigint;
BEGIN
    IF payee > payer THEN
        UPDATE account SET gold = gold + amount WHERE id = payee;
    END IF;
    UPDATE account SET gold = gold - amount - fee WHERE id = payer RETURNING gold INTO remaining;
    IF payee < payer THEN
        UPDATE account SET gold = gold + amount WHERE id = payee;
    END IF;
    IF fee > 0 THEN
        UPDATE account SET gold = gold + fee WHERE id = 0;
    END IF;
    RETURN remaining;
END $$;

-- A plain commit holds its row locks until a standby has synced it, so a hot row takes one transfer for each
-- round of syncs. This commits without waiting, and so lets go of the rows. Then it writes an empty record
-- and waits for that, which covers all that is before it in the log. The caller still hears nothing until two
-- disks hold the transfer. Any other reader would have to end in the same wait, or it might see a transfer
-- that a crash then undoes.
CREATE PROCEDURE transfer_early(payer integer, payee integer, amount integer, fee integer, INOUT remaining bigint)
LANGUAGE plpgsql AS $$
BEGIN
    SET LOCAL synchronous_commit = off;
    remaining := transfer(payer, payee, amount, fee);
    COMMIT;
    PERFORM pg_logical_emit_message(true, '', '');
END $$;
