-- The functions of the source's guard. See source.rs.

-- The trigger fires for replicas too, since an application can make itself one. A subscription fires
-- no statement trigger but that of TRUNCATE, and that of INSERT as it first copies a table.
CREATE OR REPLACE FUNCTION ledgerline_import.refuse_write() RETURNS trigger LANGUAGE plpgsql SET search_path = '' AS $$
BEGIN
  IF pg_backend_pid() IN (SELECT pid FROM pg_stat_subscription
      WHERE TG_OP = 'TRUNCATE' OR subname = obj_description('ledgerline_import'::regnamespace, 'pg_namespace')) THEN
    RETURN NULL;
  END IF;
  RAISE read_only_sql_transaction USING MESSAGE = 'this database is read-only, because it has moved to Ledgerline';
END $$;

-- A subscription's TRUNCATE ... RESTART IDENTITY leaves a closed sequence with one number to give. This uses it up.
CREATE OR REPLACE FUNCTION ledgerline_import.exhaust_sequences() RETURNS trigger LANGUAGE plpgsql SET search_path = '' AS $$
BEGIN
  PERFORM setval(seqrelid, seqstart) FROM pg_sequence JOIN pg_depend ON objid = seqrelid
  WHERE classid = 'pg_class'::regclass AND refclassid = classid AND refobjid = TG_RELID AND deptype IN ('a', 'i');
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION ledgerline_import.close_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  unguarded regclass;
BEGIN
  FOR unguarded IN
    SELECT c.oid {tables}
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'ledgerline_import' AND tgenabled = 'A')
    ORDER BY c.oid
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER ledgerline_import BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
      FOR EACH STATEMENT EXECUTE FUNCTION ledgerline_import.refuse_write()', unguarded);
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER ledgerline_import', unguarded);
  END LOOP;
  FOR unguarded IN
    SELECT c.oid {tables}
      AND c.oid IN (SELECT refobjid FROM pg_depend JOIN pg_sequence ON objid = seqrelid WHERE classid = 'pg_class'::regclass AND refclassid = classid)
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'ledgerline_import_end' AND tgenabled = 'A')
    ORDER BY c.oid
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER ledgerline_import_end AFTER TRUNCATE ON %s EXECUTE FUNCTION ledgerline_import.exhaust_sequences()', unguarded);
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER ledgerline_import_end', unguarded);
  END LOOP;
END $$;

-- What the closed sequences were is kept in a function's body, since a publication FOR ALL TABLES would take in a table.
CREATE OR REPLACE FUNCTION ledgerline_import.save_sequences(saved jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION ledgerline_import.saved_sequences() RETURNS jsonb LANGUAGE sql AS %L',
    format('SELECT %L::jsonb', saved));
END $$;

-- The saved sequences that still exist, with their present OIDs and names. A dump keeps only the name, and a renaming only the OID.
CREATE OR REPLACE FUNCTION ledgerline_import.closed_sequences() RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(entry ORDER BY seqrelid), '[]') FROM (
    SELECT DISTINCT ON (seqrelid) seqrelid,
      saved || jsonb_build_object('oid', seqrelid, 'identity', (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity) AS entry
    FROM jsonb_array_elements(ledgerline_import.saved_sequences()) saved
    CROSS JOIN to_regclass(saved ->> 'identity') named
    JOIN pg_sequence ON seqrelid = coalesce(named::oid, (saved ->> 'oid')::oid)
    ORDER BY seqrelid, named IS NULL) present);
END $$;

-- Ends each sequence's range where the sequence stands, so that nextval fails even for a superuser.
CREATE OR REPLACE FUNCTION ledgerline_import.close_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  saved jsonb := ledgerline_import.closed_sequences();
  added jsonb[] := '{}';
  it record;
  stands record;
  step int;
  edge numeric;
BEGIN
  FOR it IN
    SELECT seqrelid::regclass AS name, s.* FROM pg_sequence s
    WHERE seqrelid IN (SELECT c.oid {sequences})
      AND seqrelid NOT IN (SELECT oid FROM jsonb_to_recordset(saved) closed (oid oid))
    ORDER BY seqrelid
  LOOP
    -- This waits for every transaction that has taken a number, and keeps others from taking one.
    EXECUTE format('ALTER SEQUENCE %s NO CYCLE', it.name);
    EXECUTE format('SELECT last_value, is_called FROM %s', it.name) INTO stands;
    added := added || jsonb_build_object('oid', it.seqrelid, 'identity', (pg_identify_object('pg_class'::regclass, it.seqrelid, 0)).identity,
      'last_value', stands.last_value, 'is_called', stands.is_called,
      'options', format('AS %s MINVALUE %s MAXVALUE %s START %s RESTART %s %s',
        it.seqtypid::regtype, it.seqmin, it.seqmax, it.seqstart, stands.last_value, CASE WHEN it.seqcycle THEN 'CYCLE' END));
    step := sign(it.seqincrement::numeric);
    edge := stands.last_value::numeric - CASE WHEN stands.is_called THEN 0 ELSE step END;
    -- A range needs two numbers. If there is no room for them behind the sequence, the far end of bigint serves.
    IF abs(edge - step) > 9223372036854775807 THEN
      edge := step * 9223372036854775807;
    END IF;
    EXECUTE format('ALTER SEQUENCE %s AS bigint MINVALUE %s MAXVALUE %s START %s RESTART',
      it.name, least(edge, edge - step), greatest(edge, edge - step), edge);
    PERFORM setval(it.name, edge::bigint);
  END LOOP;
  saved := saved || to_jsonb(added);
  IF saved <> ledgerline_import.saved_sequences() THEN
    PERFORM ledgerline_import.save_sequences(saved);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION ledgerline_import.open_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  it record;
BEGIN
  FOR it IN
    SELECT closed.* FROM jsonb_to_recordset(ledgerline_import.closed_sequences())
      closed (oid oid, last_value bigint, is_called boolean, options text)
  LOOP
    EXECUTE format('ALTER SEQUENCE %s %s', it.oid::regclass, it.options);
    PERFORM setval(it.oid, it.last_value, it.is_called);
  END LOOP;
  PERFORM ledgerline_import.save_sequences('[]');
END $$;

-- Only a session of a superuser, or of the importer's role, may run DDL. What it makes is then closed too.
-- Dropping this schema must open the sequences, and nothing here runs after that. So they are opened
-- before any DROP SCHEMA, and closed again in the same transaction if the guard is still there.
-- The same is done around a command that can alter a sequence, so that it alters the true range.
-- DETACH PARTITION CONCURRENTLY alters none, and commits half way.
CREATE OR REPLACE FUNCTION ledgerline_import.guard_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = '' AS $$
BEGIN
  IF NOT pg_has_role(session_user, current_user, 'MEMBER') THEN
    RAISE read_only_sql_transaction USING MESSAGE = 'this database is read-only, because it has moved to Ledgerline';
  ELSIF current_setting('ledgerline_import.is_importer', true) = 'on' THEN
    RETURN;
  END IF;
  DECLARE
    replication_role text := current_setting('session_replication_role');
  BEGIN
    -- Neither this function nor the user's event triggers are to fire for the DDL below.
    PERFORM set_config('ledgerline_import.is_importer', 'on', true), set_config('session_replication_role', 'replica', true);
    IF TG_EVENT = 'ddl_command_end' THEN
      PERFORM ledgerline_import.close_tables(), ledgerline_import.close_sequences();
    ELSIF TG_TAG IN ('DROP SCHEMA', 'ALTER SEQUENCE') OR TG_TAG = 'ALTER TABLE' AND current_query() !~* '\mdetach\M.*\mconcurrently\M' THEN
      PERFORM ledgerline_import.open_sequences();
    END IF;
    PERFORM set_config('ledgerline_import.is_importer', 'off', true), set_config('session_replication_role', replication_role, true);
  END;
END $$;
