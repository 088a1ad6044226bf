-- A source with each thing that an import could get wrong.
CREATE ROLE "Shop's ""owner""";
CREATE ROLE readers;
CREATE ROLE teller LOGIN PASSWORD 'teller-secret' IN ROLE readers CONNECTION LIMIT 50;
ALTER ROLE teller SET search_path = "$user", public, "Odd ""schema""";
CREATE EXTENSION citext;
CREATE SCHEMA "Odd ""schema""" AUTHORIZATION "Shop's ""owner""";

CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, doubled bigint GENERATED ALWAYS AS (2 * balance) STORED);
CREATE TABLE transfers (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, payer bigint REFERENCES accounts, payee bigint REFERENCES accounts,
  amount bigint, at timestamptz DEFAULT now());
CREATE INDEX ON transfers (payer);
CREATE TABLE audit (id serial, transfer bigint REFERENCES transfers ON DELETE CASCADE, PRIMARY KEY (id));
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit (transfer) VALUES (NEW.id); RETURN NEW; END';
CREATE TRIGGER note AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION note();
INSERT INTO accounts SELECT n, 1000 FROM generate_series(1, 1000) n;

-- Keys that change, values that are stored out of line, and unique values that change hands.
CREATE TABLE documents (id int PRIMARY KEY, rank int UNIQUE, body text, image bytea, version int DEFAULT 0);
ALTER TABLE documents ALTER body SET STORAGE EXTERNAL, ALTER image SET STORAGE EXTERNAL;
INSERT INTO documents SELECT n, n, repeat(E'\\ \t\n\r é' || n, 900), convert_to(repeat(n::text, 3000), 'UTF8') FROM generate_series(1, 20) n;

CREATE TYPE mood AS ENUM ('sad', 'fine');
CREATE TABLE "Odd ""schema""".U&"a;b\000A'c'. ü" (
  "Key 1" citext, "select" numeric, code char(4), day date, span interval, ratio float8, small real, doc jsonb, moods mood[], "\." text,
  PRIMARY KEY ("Key 1", "select", code));
ALTER TABLE "Odd ""schema""".U&"a;b\000A'c'. ü" OWNER TO "Shop's ""owner""";
CREATE VIEW odd AS SELECT * FROM "Odd ""schema""".U&"a;b\000A'c'. ü";

CREATE TABLE entries (id int, month int, amount numeric, PRIMARY KEY (id, month)) PARTITION BY RANGE (month);
CREATE TABLE entries_early PARTITION OF entries FOR VALUES FROM (0) TO (6);
CREATE TABLE entries_late (amount numeric, gone int, month int NOT NULL, id int NOT NULL);
ALTER TABLE entries_late DROP gone;
ALTER TABLE entries ATTACH PARTITION entries_late DEFAULT;
INSERT INTO entries SELECT n, n % 12, n FROM generate_series(1, 50) n;

-- With these types a table needs no key for the way back. equal-rows.sql has those that do.
CREATE TABLE keyless (n numeric(6, 2), doc text, flag boolean, big text, code char(4) DEFAULT 'x', moods mood[] DEFAULT '{sad}');
ALTER TABLE keyless REPLICA IDENTITY FULL, ALTER big SET STORAGE EXTERNAL;
CREATE TABLE by_index (code text NOT NULL UNIQUE, count int);
ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_code_key;
INSERT INTO by_index VALUES ('a', -1), ('b', 0);
ALTER TABLE by_index ADD CONSTRAINT counted CHECK (count >= 0) NOT VALID;
CREATE TABLE scratch (id int PRIMARY KEY);
CREATE TABLE scratch_child (id int PRIMARY KEY REFERENCES scratch);
CREATE TABLE no_columns ();
ALTER TABLE no_columns REPLICA IDENTITY FULL;
INSERT INTO no_columns DEFAULT VALUES;
CREATE SEQUENCE countdown INCREMENT -1;
CREATE SEQUENCE unused START 7;
CREATE MATERIALIZED VIEW total AS SELECT sum(balance) FROM accounts;

-- This has several chunks, though few rows.
CREATE TABLE history (id int PRIMARY KEY, line text) WITH (fillfactor = 10);
INSERT INTO history SELECT n, md5(n::text) FROM generate_series(1, 80000) n;

CREATE FUNCTION churn(n int) RETURNS void LANGUAGE plpgsql SET search_path = public AS $$
DECLARE k int := n / 16 % 20 + 1;
BEGIN
  CASE n % 16
    WHEN 0 THEN UPDATE documents SET version = version + 1 WHERE id <= k;
    WHEN 1 THEN
      UPDATE documents SET id = -1 WHERE id = k;
      UPDATE documents SET id = k WHERE id = k % 20 + 1;
      UPDATE documents SET id = k % 20 + 1 WHERE id = -1;
    WHEN 2 THEN UPDATE documents SET rank = -rank; UPDATE documents SET rank = -rank % 20 + 1;
    WHEN 3 THEN UPDATE documents SET body = repeat(n::text, 3000) WHERE id = k;
    WHEN 4 THEN INSERT INTO odd VALUES ('Ab' || k, 1.0, 'x', date '2031-01-02' + k, make_interval(days => -k, secs => n), n / 7e300::float8,
      n / 3.0, jsonb_build_object('a\', n), '{sad,NULL}', E'\\N\n\\.\n') ON CONFLICT DO NOTHING;
    WHEN 5 THEN UPDATE odd SET "Key 1" = upper("Key 1"), "select" = "select" * 1.0 WHERE "Key 1" = ('ab' || k)::citext;
    WHEN 6 THEN DELETE FROM odd WHERE length("select"::text) > 5;
    WHEN 7 THEN UPDATE entries SET month = (month + 5) % 12 WHERE id % 20 = k - 1;
    WHEN 8 THEN INSERT INTO keyless VALUES (1.0, '{ }', NULL, NULL), (1.00, '{}', NULL, NULL), (1.0, '{ }', NULL, NULL), (k, NULL, true, repeat('x', 9000));
    WHEN 9 THEN DELETE FROM keyless WHERE ctid IN (SELECT ctid FROM keyless WHERE doc IS NOT NULL LIMIT 2);
    WHEN 10 THEN UPDATE keyless SET flag = NOT flag WHERE keyless.n = k;
    WHEN 11 THEN UPDATE by_index SET code = 'b' || n, count = count + 1 WHERE count >= 0;
    WHEN 12 THEN
      IF k = 1 THEN TRUNCATE scratch CASCADE; END IF;
      INSERT INTO scratch VALUES (nextval('countdown')); INSERT INTO scratch_child VALUES (currval('countdown'));
    WHEN 13 THEN UPDATE history SET line = line || '!' WHERE id = n % 80000;
    WHEN 14 THEN DELETE FROM history WHERE id = n % 80000;
    ELSE DELETE FROM transfers WHERE id = n % 500;
  END CASE;
END $$;
SELECT count(churn(n)) FROM generate_series(1, 200) n;

GRANT SELECT ON ALL TABLES IN SCHEMA public TO readers;
GRANT INSERT, UPDATE ON accounts, transfers, audit TO teller;
GRANT USAGE ON audit_id_seq TO teller;

-- With these, values would be printed in ways that lose digits, or are read back as others.
ALTER DATABASE shop SET DateStyle = 'SQL, DMY';
ALTER DATABASE shop SET IntervalStyle = sql_standard;
ALTER DATABASE shop SET extra_float_digits = -5;
ALTER DATABASE shop SET bytea_output = escape;
ALTER DATABASE shop SET TimeZone = 'Asia/Kolkata';
