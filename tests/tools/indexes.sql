-- Definitions that name an index, which a dump makes after its tables, views and rows.
CREATE SCHEMA other;
CREATE TABLE other.y (n int);
CREATE INDEX listed ON other.y (n);
CREATE TABLE z (id int PRIMARY KEY, n int);
CREATE INDEX plain ON z (n);
CREATE VIEW names AS SELECT
  'plain'::regclass::text AS plain,
  'z_pkey'::regclass::text AS key,
  '{other.listed}'::regclass[]::text AS listed;
CREATE VIEW sizes AS SELECT coalesce(pg_relation_size('plain'), 0) >= 0 AS is_sized;
CREATE VIEW above AS SELECT * FROM names, sizes;
CREATE TABLE checked (o oid CHECK (o <> 'plain'::regclass), p oid CHECK (p <> 'z_pkey'::regclass));
INSERT INTO checked VALUES (1, 2);
ALTER TABLE z ADD CHECK (n::oid <> 'z_pkey'::regclass);
CREATE INDEX a_partial ON checked (o) WHERE o <> 'plain'::regclass;
ALTER INDEX plain RENAME TO renamed;
REINDEX TABLE z;
