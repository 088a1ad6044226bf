-- A source that can be imported, but that has each obstacle to the way back.
CREATE EXTENSION citext;
CREATE DOMAIN quantity AS numeric;
CREATE DOMAIN price AS numeric(12, 2);
CREATE DOMAIN writer AS xid8;
CREATE TYPE weighed AS (label text, amounts quantity[]);
CREATE TYPE priced AS (label text, amounts price[]);

-- Each row after the first differs from it in one column, where the two values are equal by =.
CREATE TABLE loose (
  n numeric DEFAULT 1.0, ratio float8 DEFAULT 0, small real DEFAULT 0, span interval DEFAULT '1 day', doc jsonb DEFAULT '[1.0]',
  name citext DEFAULT 'a', padded bpchar DEFAULT 'a', list numeric[] DEFAULT '{1.0}', nested weighed DEFAULT '(a,{1.0})',
  is_changed boolean DEFAULT false, exact priced DEFAULT '(a,{1.0})');
ALTER TABLE loose REPLICA IDENTITY FULL;
CREATE FUNCTION add_loose_rows() RETURNS void LANGUAGE sql AS $$
  INSERT INTO public.loose DEFAULT VALUES;
  INSERT INTO public.loose (n) VALUES (1.000);
  INSERT INTO public.loose (ratio) VALUES ('-0');
  INSERT INTO public.loose (small) VALUES ('-0');
  INSERT INTO public.loose (span) VALUES ('24 hours');
  INSERT INTO public.loose (doc) VALUES ('[1.000]');
  INSERT INTO public.loose (name) VALUES ('A');
  INSERT INTO public.loose (padded) VALUES ('a ');
  INSERT INTO public.loose (list) VALUES ('{1.000}');
  INSERT INTO public.loose (nested) VALUES ('(a,{1.000})');
$$;
SELECT add_loose_rows() FROM generate_series(1, 3);

-- This type has no = at all.
CREATE TABLE incomparable (doc json);
ALTER TABLE incomparable REPLICA IDENTITY FULL;
INSERT INTO incomparable VALUES ('{}'), ('{ }'), ('{ }');

CREATE TABLE outbox (id int PRIMARY KEY, amount numeric, writer xid8 DEFAULT pg_current_xact_id(), earlier writer[]);
INSERT INTO outbox VALUES (1, 1.0);
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER pass AFTER INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION pass();
ALTER TABLE outbox ENABLE ALWAYS TRIGGER pass;

CREATE TABLE computed (id int NOT NULL, doubled int GENERATED ALWAYS AS (2 * id) STORED PRIMARY KEY);
ALTER TABLE computed REPLICA IDENTITY FULL;
