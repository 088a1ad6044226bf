CREATE TYPE mood AS ENUM ('glad', 'sad');
CREATE DOMAIN cents AS bigint;
CREATE TABLE notes (id int PRIMARY KEY, body varchar(20), mood mood, price cents, tags text[], due timestamptz,
                    rate numeric(6, 2), is_read bool, twice int GENERATED ALWAYS AS (2 * id) STORED);
CREATE TABLE loose (a int, b text);
ALTER TABLE loose REPLICA IDENTITY FULL;
CREATE TABLE coded (id int PRIMARY KEY, code text NOT NULL UNIQUE, n int);
ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key;
CREATE TABLE days (day int PRIMARY KEY, n int) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
CREATE TABLE late (n int, day int NOT NULL);
ALTER TABLE days ATTACH PARTITION late FOR VALUES FROM (10) TO (20);
CREATE UNLOGGED TABLE scratch (id int);
CREATE SCHEMA annex;
CREATE TABLE annex.extras (id int PRIMARY KEY);

CREATE PUBLICATION everything FOR ALL TABLES;
CREATE PUBLICATION narrow FOR TABLE notes (id, body) WHERE (id > 1), loose WHERE (a < 5);
CREATE PUBLICATION rooted FOR TABLE days WHERE (day <> 12), TABLES IN SCHEMA annex WITH (publish_via_partition_root);
CREATE PUBLICATION additions FOR TABLE coded WITH (publish = 'insert');
COMMENT ON PUBLICATION narrow IS 'for search';
SELECT slot_name FROM pg_create_logical_replication_slot('as_text', 'test_decoding');
SELECT (pg_create_logical_replication_slot('as_messages', 'pgoutput', temporary => true)).slot_name;

INSERT INTO notes VALUES (1, 'it''s', 'glad', 5, '{a,"b c"}', '2020-02-03 04:05:06+00', 1.5, true);
INSERT INTO notes (id) VALUES (2), (3);
UPDATE notes SET body = 'zwölf' WHERE id = 2;
DELETE FROM notes WHERE id = 3;
INSERT INTO loose VALUES (1, NULL);
UPDATE loose SET a = 2;
UPDATE loose SET a = 7, b = 'out';
UPDATE loose SET a = 3;
DELETE FROM loose;
INSERT INTO coded VALUES (1, 'x', 0);
UPDATE coded SET n = 1;
UPDATE coded SET code = 'y';
-- Only Ledgerline warns that a rewrite is not sent.
SET client_min_messages = error;
ALTER TABLE coded ALTER n TYPE numeric;
RESET client_min_messages;
DELETE FROM coded;
INSERT INTO days VALUES (1, 10), (11, 20), (12, 30);
INSERT INTO scratch VALUES (1);
BEGIN; INSERT INTO notes (id) VALUES (9); ROLLBACK;
BEGIN; INSERT INTO annex.extras VALUES (1); SAVEPOINT s; INSERT INTO annex.extras VALUES (2); ROLLBACK TO s; COMMIT;
ALTER TABLE annex.extras ADD note text DEFAULT 'old';
UPDATE annex.extras SET id = id;
ALTER PUBLICATION additions ADD TABLE annex.extras;
BEGIN; TRUNCATE annex.extras; INSERT INTO annex.extras VALUES (5); COMMIT;
TRUNCATE early;

-- OIDs, LSNs and times are cut out. PostgreSQL may describe a table again at any time.
CREATE FUNCTION messages(names text, is_binary text) RETURNS TABLE (kind text, body bytea) LANGUAGE sql AS $$
  SELECT chr(get_byte(data, 0)), CASE chr(get_byte(data, 0))
      WHEN 'B' THEN length(data)::text::bytea WHEN 'C' THEN length(data)::text::bytea
      WHEN 'T' THEN substr(data, 2, 5) ELSE substr(data, 6) END
  FROM pg_logical_slot_peek_binary_changes('as_messages', NULL, NULL, 'proto_version', '1',
                                           'publication_names', names, 'binary', is_binary)
$$;
SELECT names, kind, encode(body, 'escape')
FROM unnest('{everything,narrow,rooted,additions,"additions,rooted"}'::text[]) names, messages(names, 'off')
WHERE kind NOT IN ('R', 'Y');
SELECT * FROM messages('everything', 'on') WHERE kind NOT IN ('R', 'Y');
SELECT DISTINCT names, kind, encode(body, 'escape')
FROM unnest('{everything,narrow}'::text[]) names, messages(names, 'off')
WHERE kind = 'Y' OR (kind = 'R' AND position('mood' IN body) = 0) -- That has the OID of its type.
ORDER BY 1, 2, 3;

SELECT data FROM pg_logical_slot_get_changes('as_text', NULL, 4, 'include-xids', '0', 'skip-empty-xacts', '1');
SELECT 'the rest';
SELECT data FROM pg_logical_slot_get_changes('as_text', NULL, NULL, 'include-xids', '0', 'skip-empty-xacts', '1');
INSERT INTO loose VALUES (8, 'passed over');
SELECT slot_name FROM pg_replication_slot_advance('as_text', pg_current_wal_lsn());
SELECT count(*) FROM pg_logical_slot_get_changes('as_text', NULL, NULL, 'skip-empty-xacts', '1');
SELECT slot_name, plugin, slot_type, database, temporary, active, wal_status, confirmed_flush_lsn <= pg_current_wal_lsn()
FROM pg_replication_slots WHERE database = current_database() ORDER BY 1;
SELECT * FROM pg_publication_tables WHERE tablename <> 'notes' OR pubname = 'narrow' ORDER BY 1, 2, 3;

SELECT pg_create_logical_replication_slot('as_text', 'test_decoding');
SELECT pg_create_logical_replication_slot('No good', 'test_decoding');
SELECT pg_drop_replication_slot('missing');
SELECT pg_replication_slot_advance('as_text', '0/1');
SELECT pg_logical_slot_peek_changes('as_text', NULL, NULL, 'unheard-of', '1');
SELECT pg_logical_slot_peek_changes('as_text', NULL, NULL, 'include-xids', 'perhaps');
CREATE ROLE decoding_clerk;
SET ROLE decoding_clerk;
SELECT pg_logical_slot_peek_changes('as_text', NULL, NULL);
SELECT pg_create_logical_replication_slot('mine', 'pgoutput');
SELECT pg_drop_replication_slot('as_text');
RESET ROLE;
SELECT pg_drop_replication_slot('as_text');
