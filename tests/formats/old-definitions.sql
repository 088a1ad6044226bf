-- Definitions that release 0.4.1 stored at cluster version 6, as 0.4.0 did. Each database is one case's.

-- Standard bodies that have no bindings.
CREATE DATABASE bodies;
\connect bodies
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0);
CREATE FUNCTION pay(k int) RETURNS int BEGIN ATOMIC UPDATE t SET n = n + 1 WHERE id = k RETURNING n; END;
CREATE TABLE wide (id int PRIMARY KEY, a int, b int, c text);
CREATE FUNCTION g() RETURNS SETOF wide LANGUAGE sql AS 'SELECT * FROM wide';
CREATE FUNCTION f() RETURNS int RETURN (SELECT a FROM g());
CREATE ROLE teller;
CREATE SCHEMA vault;
CREATE FUNCTION vault.rate() RETURNS int RETURN 2;
CREATE FUNCTION lent() RETURNS int RETURN vault.rate();
CREATE FUNCTION taken() RETURNS int RETURN vault.rate();
ALTER FUNCTION taken OWNER TO teller;

-- Calls that chose their overloads as if a domain were its base type.
CREATE DATABASE overloads;
\connect overloads
CREATE DOMAIN d AS int;
CREATE FUNCTION f(d) RETURNS text RETURN 'd ';
CREATE FUNCTION f(int8) RETURNS text RETURN 'int8 ';
CREATE FUNCTION g(d) RETURNS text RETURN 'd ';
CREATE FUNCTION g(float8) RETURNS text RETURN 'float8 ';
CREATE FUNCTION body() RETURNS text RETURN f(1) || f(1::int8) || g(1) || g(1::float8);
CREATE VIEW old AS SELECT f(1) || f(1::int8) || g(1) || g(1::float8);
CREATE DOMAIN pair AS int[];
CREATE FUNCTION h(pair) RETURNS text RETURN 'pair ';
CREATE FUNCTION h(int[]) RETURNS text RETURN 'array ';
CREATE FUNCTION stacked_body() RETURNS text RETURN h(ARRAY(SELECT ARRAY[1]::pair)) || h(ARRAY[1]);
CREATE VIEW stacked AS SELECT h(ARRAY(SELECT ARRAY[1]::pair)) || h(ARRAY[1]);

-- Each function from f0 to f11 is true by the rules of 0.4.0, and false in PostgreSQL.
CREATE DATABASE mistakes;
\connect mistakes
CREATE DOMAIN cash AS numeric(10, 2);
CREATE DOMAIN cents AS int;
CREATE SCHEMA aside;
CREATE EXTENSION citext SCHEMA aside;
CREATE FUNCTION third(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 8; END';
CREATE FUNCTION eighths() RETURNS SETOF cash IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 0.125; END';
CREATE FUNCTION first_of(VARIADIC cash[]) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1[1]';
CREATE FUNCTION round(cents) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 77';
CREATE FUNCTION kind(cash) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION kind(numeric) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION plus(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + $2';
CREATE AGGREGATE total(int) (SFUNC = plus, STYPE = int, INITCOND = 0);
CREATE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION aside.fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION aside.same(bool) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION both_of(cash, cash) RETURNS cash STRICT IMMUTABLE LANGUAGE sql AS 'SELECT $1 + $2';
CREATE AGGREGATE takings(cash) (SFUNC = both_of, STYPE = cash);
CREATE DOMAIN pair AS int[];
CREATE FUNCTION shape(pair) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION shape(int[]) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1);
CREATE FUNCTION f0(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT 1::numeric(10, 2) AS a INTO r; r.a := 0.125; RETURN r.a = 0.125; END';
CREATE INDEX i0 ON t ((n + 1)) WHERE f0(n);
CREATE FUNCTION f1(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT third(1::cash) = 0.125';
CREATE INDEX i1 ON t ((n + 1)) WHERE f1(n);
CREATE FUNCTION f2(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT it = 0.125 FROM eighths() it';
CREATE INDEX i2 ON t ((n + 1)) WHERE f2(n);
CREATE FUNCTION f3(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT first_of(0.125) = 0.125';
CREATE INDEX i3 ON t ((n + 1)) WHERE f3(n);
CREATE FUNCTION f4(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT round(7) = 77';
CREATE INDEX i4 ON t ((n + 1)) WHERE f4(n);
CREATE FUNCTION f5(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT kind(NULLIF(1::cash, 0)) = 1';
CREATE INDEX i5 ON t ((n + 1)) WHERE f5(n);
CREATE FUNCTION f6(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT kind(unnest(ARRAY[1::cash])) = 2';
CREATE INDEX i6 ON t ((n + 1)) WHERE f6(n);
CREATE FUNCTION f7(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT total(DISTINCT 1) = 2 FROM generate_series(1, 2)';
CREATE INDEX i7 ON t ((n + 1)) WHERE f7(n);
CREATE FUNCTION f8(int) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT strpos('A'::aside.citext, 'a'::aside.citext) = 1$$;
CREATE INDEX i8 ON t ((n + 1)) WHERE f8(n);
CREATE FUNCTION f9(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT takings(0.125) = 0.125';
CREATE INDEX i9 ON t ((n + 1)) WHERE f9(n);
CREATE FUNCTION f10(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT shape(ARRAY(SELECT ARRAY[1]::pair)) = 1';
CREATE INDEX i10 ON t ((n + 1)) WHERE f10(n);
CREATE FUNCTION f11(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT fee() = 2';
CREATE INDEX i11 ON t ((n + 1)) WHERE aside.same(f11(n));
CREATE TABLE generated (n int PRIMARY KEY,
  g0 bool GENERATED ALWAYS AS (f0(n)) STORED,
  g1 bool GENERATED ALWAYS AS (f1(n)) STORED,
  g2 bool GENERATED ALWAYS AS (f2(n)) STORED,
  g3 bool GENERATED ALWAYS AS (f3(n)) STORED,
  g4 bool GENERATED ALWAYS AS (f4(n)) STORED,
  g5 bool GENERATED ALWAYS AS (f5(n)) STORED,
  g6 bool GENERATED ALWAYS AS (f6(n)) STORED,
  g7 bool GENERATED ALWAYS AS (f7(n)) STORED,
  g8 bool GENERATED ALWAYS AS (f8(n)) STORED,
  g9 bool GENERATED ALWAYS AS (f9(n)) STORED,
  g10 bool GENERATED ALWAYS AS (f10(n)) STORED,
  called bool GENERATED ALWAYS AS (third((n / n)::cash) = 0.125) STORED);
INSERT INTO generated VALUES (1);

-- Stored calls that lack their arguments' domains, or do not say which arguments they left out.
CREATE DATABASE calls;
\connect calls
CREATE DOMAIN email AS varchar(40);
CREATE TABLE users (address email, spare email);
CREATE FUNCTION nvl(anyelement, anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE UNIQUE INDEX ON users (nvl(address, ''));
CREATE INDEX by_address ON users (nvl(address, spare));
INSERT INTO users VALUES ('a');
CREATE DOMAIN due AS numeric(10, 2) CHECK (VALUE >= 0);
CREATE FUNCTION times(anyelement, numeric) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * $2; END';
CREATE TABLE bills (amount due, rate numeric, fee numeric GENERATED ALWAYS AS (times(amount, rate)) STORED);
CREATE TABLE fees (fee numeric DEFAULT times(1::due, 0.125), paid due CHECK (times(paid, 0.125) = 0.13));
CREATE DOMAIN share AS numeric DEFAULT times(1::due, 0.125) CHECK (times(VALUE::due, 0.125) <> 0.125);
CREATE TABLE shares (part share);
CREATE FUNCTION tip(n numeric DEFAULT times(1::due, 0.125)) RETURNS numeric LANGUAGE sql AS 'SELECT n';
CREATE FUNCTION fee(percent int DEFAULT 2) RETURNS int LANGUAGE sql AS 'SELECT percent';
CREATE TABLE charges (id int, fee int DEFAULT fee());
CREATE TABLE people (id int PRIMARY KEY, email text COLLATE "C", alias text);
INSERT INTO people VALUES (1, 'a', 'JOSÉ');
CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'DECLARE e people.email%TYPE := x; BEGIN RETURN lower(e); END';
CREATE INDEX ON people (norm(alias));
CREATE TABLE parts (id int, amount due) PARTITION BY HASH (id);
CREATE TABLE parts_0 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE parts_1 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON parts (times(amount, 0.125));
INSERT INTO parts SELECT n, n FROM generate_series(1, 8) n;

-- What rate() means to bucket() depends on the roles of its owner.
CREATE DATABASE granted;
\connect granted
CREATE ROLE app;
CREATE ROLE staff;
CREATE SCHEMA special;
GRANT USAGE ON SCHEMA special TO staff;
GRANT CREATE ON SCHEMA public TO app;
CREATE FUNCTION special.rate() RETURNS int IMMUTABLE RETURN 3;
CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 2;
SET ROLE app;
CREATE FUNCTION bucket(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET search_path = special, public AS 'BEGIN RETURN n * rate(); END';
CREATE TABLE bills (id int PRIMARY KEY, amount int);
INSERT INTO bills VALUES (1, 10);
CREATE UNIQUE INDEX ON bills (bucket(amount));
RESET ROLE;

-- Once eighth() rounds as it should, two rows of each of the first two tables have the same key.
CREATE DATABASE duplicates;
\connect duplicates
CREATE FUNCTION eighth(n int) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT 1::numeric(10, 0) AS a INTO r; r.a := n / 8.0; RETURN r.a; END';
CREATE TABLE indexed (n int PRIMARY KEY);
CREATE UNIQUE INDEX by_eighth ON indexed (eighth(n));
INSERT INTO indexed VALUES (8), (9);
CREATE TABLE generated (n int PRIMARY KEY, part numeric UNIQUE GENERATED ALWAYS AS (eighth(n)) STORED);
INSERT INTO generated VALUES (8), (9);
CREATE TABLE sound (n int PRIMARY KEY);
CREATE UNIQUE INDEX sound_by_eighth ON sound (eighth(n));
INSERT INTO sound VALUES (9), (17);

-- As in PostgreSQL, a stored value outlasts a change to its function.
CREATE DATABASE replaced;
\connect replaced
CREATE FUNCTION fee(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * 2';
CREATE TABLE bills (n int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(n)) STORED);
INSERT INTO bills VALUES (1);
CREATE OR REPLACE FUNCTION fee(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * 3';
