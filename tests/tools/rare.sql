-- Definitions whose operands' types are easily lost when they are printed.
CREATE TABLE rare (
  padded char(3) CHECK (padded NOT LIKE ALL (ARRAY['a'])),
  document jsonb,
  letter "char",
  label name,
  is_like bool GENERATED ALWAYS AS (padded LIKE ANY (ARRAY['a', 'ab'])) STORED,
  has_key bool GENERATED ALWAYS AS (document ? ANY (ARRAY['k'])) STORED,
  written text GENERATED ALWAYS AS (coalesce(letter::varchar, 'ab '::varchar(3))) STORED,
  untyped text GENERATED ALWAYS AS (coalesce(letter::text, 'abc')) STORED,
  length int GENERATED ALWAYS AS (length(coalesce(
    label::text, 'This text has more than the sixty-three bytes that a name can hold.'
  ))) STORED
);
INSERT INTO rare (padded, document) VALUES ('a', '{"k": 1}');
CREATE TABLE widths (narrow int[], wide bigint[], CHECK (0 < ALL (coalesce(narrow, wide))), CHECK (0 < ALL (least(narrow, wide))));
INSERT INTO widths VALUES (NULL, '{5000000000}');

-- A dump has objects in the order of their names, unless it is told what they depend on.
CREATE VIEW x_view AS SELECT 1 AS x;
CREATE VIEW y_view AS SELECT 1 AS y;
CREATE TABLE z_row (z int);
CREATE TABLE z_listed (z int);
CREATE VIEW a_view AS SELECT 'x_view'::regtype::text AS x, 'y_view[]'::regtype::text AS y;
CREATE TABLE a_row (a text DEFAULT 'z_row'::regtype);
CREATE TABLE a_listed (a text DEFAULT '{z_listed}'::regclass[]);
