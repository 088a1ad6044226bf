-- Views whose tables have changed since they were made. A dump must restore each as it behaves now.
CREATE TYPE state AS ENUM ('paid', 'held');
CREATE SEQUENCE receipts;
CREATE TABLE ticks ();
CREATE TABLE payments (id int PRIMARY KEY, legacy text, cents int);
CREATE TABLE notes (id int PRIMARY KEY, note text);
CREATE TABLE owners (id int PRIMARY KEY, name text);
CREATE TABLE events (body jsonb);
CREATE SCHEMA archive;
CREATE TABLE archive.owners AS SELECT 7 AS id;
INSERT INTO ticks DEFAULT VALUES;
INSERT INTO payments VALUES (1, 'a', 50), (2, 'b', 20);
INSERT INTO notes VALUES (1, 'late');
INSERT INTO owners VALUES (1, 'ann'), (2, 'bob');
INSERT INTO events VALUES ('{"state": "paid"}');

CREATE VIEW export AS SELECT*, to_jsonb(o) AS document FROM owners o;
CREATE VIEW pointed AS SELECT o.*, to_jsonb(o.*) AS document, o IS NOT NULL AS is_whole FROM public.owners o;
CREATE VIEW matched AS SELECT *, to_jsonb(o) AS document FROM owners o NATURAL LEFT JOIN notes;
CREATE VIEW paired AS SELECT *, to_jsonb(n) AS document FROM owners FULL JOIN notes n USING (id);
CREATE VIEW bundled AS SELECT b, to_jsonb(j) AS document FROM (owners JOIN notes USING (id)) j(a, b);
CREATE VIEW spread AS SELECT ROW(o.*)::text AS spread, to_jsonb(o) AS document FROM owners o;
CREATE VIEW nested AS SELECT * FROM (SELECT * FROM owners) inside(a, b) WHERE EXISTS (SELECT * FROM notes);
CREATE VIEW aliased AS SELECT to_jsonb(p) AS document, c FROM payments AS p (a, b, c);
CREATE VIEW states AS SELECT state, state = ANY ('{held,paid}') AS is_known FROM events, jsonb_to_record(body) AS r (state state);
CREATE VIEW named AS SELECT 'state'::regtype::text AS ty, pg_table_is_visible('notes'::regclass) AS is_visible,
  '{notes,receipts}'::regclass[]::text AS relations, '{paid}'::_state::text AS labels;
CREATE VIEW twins (a, b, c) AS SELECT * FROM owners, archive.owners;
CREATE VIEW starred AS SELECT o.* AS ignored FROM ONLY (owners) o WHERE id IN (SELECT id FROM owners * WHERE name > 'a');
CREATE VIEW opened AS SELECT (o).*, to_jsonb(o) AS document FROM owners o;
CREATE VIEW joined AS SELECT j.name, j.document FROM (owners o CROSS JOIN LATERAL (SELECT to_jsonb(o) AS document) d) j;
CREATE VIEW beside AS SELECT to_jsonb(o) AS document FROM owners o WHERE EXISTS (SELECT * FROM (SELECT 1, 2) pair);
CREATE VIEW computed AS SELECT (coalesce(o, o)).*, (jsonb_each((SELECT to_jsonb(n) - 'since' FROM (SELECT * FROM notes WHERE id = 1 * 1) n) - 'id')).*,
  to_jsonb(o) AS document FROM owners o;
CREATE VIEW keyed AS SELECT name FROM owners WHERE EXISTS (SELECT * FROM (SELECT 1, 2) pair) GROUP BY id;
CREATE VIEW labelled AS SELECT to_jsonb(inside) AS document FROM (SELECT o.* value FROM owners o) inside;
CREATE VIEW escaped (number) AS SELECT id U&"d!0061t" UESCAPE '!' FROM owners U&"!006f" UESCAPE '!';
CREATE VIEW tabled AS TABLE owners ORDER BY owners.name;

CREATE VIEW writable_all AS SELECT * FROM owners;
CREATE VIEW writable_table (account, who) AS TABLE owners;
CREATE VIEW writable_listed (cents, account, id) AS SELECT(id),cents AS amount,cents+1"more"FROM payments ORDER BY amount;
CREATE VIEW writable_sorted (cents) AS SELECT id FROM ONLY payments ORDER BY cents;
CREATE VIEW writable_opened AS SELECT (o).* FROM owners o;
CREATE VIEW writable_renamed AS SELECT * FROM writable_all;

ALTER VIEW writable_renamed RENAME COLUMN name TO label;
ALTER TYPE state RENAME VALUE 'held' TO 'on hold';
ALTER TABLE payments DROP COLUMN legacy, ADD fee int DEFAULT 5;
ALTER TABLE owners RENAME name TO called;
ALTER TABLE owners ADD note text DEFAULT 'new', ADD since date;
ALTER TABLE notes ADD since date DEFAULT '2020-01-01';
