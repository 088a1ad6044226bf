-- Expressions that release 0.4.1 stored incompletely, in a cluster that began with it.

-- A field of a null whose type was not stored.
CREATE DATABASE fields;
\connect fields
CREATE TYPE duo AS (x int, y text);
CREATE TYPE nest AS (inner_duo duo, list int[]);
CREATE FUNCTION fallback(n int DEFAULT (NULL::duo).x) RETURNS int IMMUTABLE RETURN coalesce(n, 7);
CREATE DOMAIN small AS int DEFAULT (NULL::duo).x CHECK (VALUE < coalesce((NULL::duo).x, 10));
CREATE TABLE t (
  id int PRIMARY KEY CHECK (NULL::duo IS NULL AND id IS DISTINCT FROM ((NULL::nest).inner_duo).x),
  a text DEFAULT coalesce((NULL::duo).y, 'a'),
  b int DEFAULT coalesce((NULL::nest).list[1], (coalesce(NULL::duo, NULL::duo)).x, fallback()),
  c int GENERATED ALWAYS AS (coalesce((CASE WHEN id > 0 THEN NULL::duo END).x, id)) STORED,
  d duo DEFAULT (NULL::nest).inner_duo,
  e small
);
CREATE INDEX ON t ((id + coalesce((NULL::duo).x, 1)));

-- Null tests of a volatile function's row. Each call draws from `calls`.
CREATE DATABASE tests;
\connect tests
CREATE TYPE duo AS (x int, y int);
CREATE TYPE trio AS (x int, y int, z int);
CREATE SEQUENCE calls;
CREATE FUNCTION duo(n int) RETURNS duo LANGUAGE sql AS $$SELECT n, nextval('calls')::int$$;
CREATE FUNCTION trio(n int) RETURNS trio LANGUAGE sql AS $$SELECT n, n, nextval('calls')::int$$;
CREATE FUNCTION outputs(INOUT n int, OUT number bigint) LANGUAGE sql AS $$SELECT n, nextval('calls')$$;
CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION given(is_whole bool DEFAULT duo(1) IS NOT NULL) RETURNS bool RETURN is_whole;
CREATE DOMAIN whole AS int CHECK (duo(VALUE) IS NOT NULL);
CREATE TABLE checked (n int CHECK (n > 0 AND trio(n) IS NOT NULL));
CREATE TABLE by_outputs (n int CHECK (outputs(n) IS NOT NULL));
CREATE TABLE defaulted (n int, is_whole bool DEFAULT (duo(1) IS NOT NULL));
CREATE TABLE drawn (n int, is_whole bool DEFAULT (ROW(1, nextval('calls'))::duo IS NOT NULL));
CREATE TABLE omitted (n int, is_whole bool DEFAULT given());
CREATE TABLE of_domain (n whole);
CREATE TABLE triggered (n int);
CREATE TRIGGER look BEFORE INSERT ON triggered FOR EACH ROW WHEN (duo(NEW.n) IS NOT NULL) EXECUTE FUNCTION nothing();
CREATE TABLE parted (n int CHECK (duo(n) IS NOT NULL)) PARTITION BY HASH (n);
CREATE TABLE part PARTITION OF parted FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TABLE two_of_three (n int CHECK ((trio(n)).x IS NOT NULL AND (trio(n)).y IS NOT NULL));

-- A function that uses a record is one that 0.4.0 might have got wrong. This one has been replaced.
CREATE DATABASE invoices;
\connect invoices
CREATE FUNCTION fee(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record; BEGIN RETURN n * 2; END';
CREATE TABLE invoices (n int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(n)) STORED);
INSERT INTO invoices VALUES (1);
CREATE OR REPLACE FUNCTION fee(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record; BEGIN RETURN n * 3; END';
