-- Unquoted bodies whose literals 0.4.0 stored as they were typed, by a session that reads days first, in Tokyo.
SET datestyle = 'ISO, DMY';
SET timezone = 'Asia/Tokyo';

CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TABLE accounts (id int PRIMARY KEY, balance int, opened date, mood mood);
INSERT INTO accounts VALUES (1, 0, '2027-01-01', 'glad'), (2, 0, '2027-01-01', 'glad');
CREATE PROCEDURE pay(source int, target int) BEGIN ATOMIC
  UPDATE accounts SET balance = balance - 5 WHERE id = source AND opened < '31/12/2099' AND mood = 'glad';
  UPDATE accounts SET balance = balance + 5 WHERE id = target;
END;

-- Only in Tokyo does its condition repeat that of the index, and its output repeat its group.
CREATE TABLE visits (id int, at timestamptz, n int);
CREATE UNIQUE INDEX ON visits (id) WHERE at > '2020-01-01';
INSERT INTO visits VALUES (1, '2027-01-01', 0), (2, '2027-01-01', 0);
CREATE PROCEDURE visit(source int) BEGIN ATOMIC
  INSERT INTO visits VALUES (3, now(), 0) ON CONFLICT (id) WHERE at > '2020-01-01' DO NOTHING;
  UPDATE visits SET n = n + 1 WHERE id = source AND true IN (SELECT at > '2021-01-01' FROM visits GROUP BY at > '2021-01-01 00:00+09');
END;

CREATE FUNCTION due() RETURNS date RETURN '01/02/2027'::date;
CREATE FUNCTION dues() RETURNS date[] RETURN '{01/02/2027, 13/02/2027}'::date[];
CREATE FUNCTION clock() RETURNS timestamptz RETURN timestamptz 'now';
CREATE FUNCTION thrice(at timestamptz) RETURNS text
  RETURN concat(at < '02/04/2027', ' ', at::date < '02/04/2027', ' ', length('02/04/2027'));
CREATE FUNCTION grouped() RETURNS bigint
  RETURN (SELECT count(*) FROM (SELECT at < '2027-01-01 00:01' FROM visits GROUP BY at < '2027-01-01 00:01') AS groups);

CREATE FUNCTION is_early(at timestamptz) RETURNS bool IMMUTABLE RETURN at < '2027-04-01';
CREATE INDEX ON visits (is_early(at));

CREATE TYPE term AS (n int, ends date);
CREATE FUNCTION term_ends() RETURNS date RETURN ('(1,01/02/2027)'::term).ends;
