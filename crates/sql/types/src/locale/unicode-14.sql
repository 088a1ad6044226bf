-- Prints unicode-14.txt, when run by `psql -XAtq` in a PostgreSQL 15 database whose locale is the
-- C.UTF-8 of glibc 2.36. Indexes depend on that file, so a later Unicode needs a locale of its own.
SELECT '# Unicode 14.0, as glibc 2.36 reads it. Made by unicode-14.sql. Never change it.';
SELECT '# A line is a class or a mapping, a first and a last code point, and for a mapping a step and an offset.';
CREATE TEMP TABLE characters AS
  SELECT code, chr(code) AS it FROM generate_series(128, 1114111) code WHERE code NOT BETWEEN 55296 AND 57343;
SELECT format('%s %s %s', class, to_hex(min(code)), to_hex(max(code)))
FROM (SELECT class, code, code - row_number() OVER (PARTITION BY class ORDER BY code) AS run
      FROM characters, unnest('{alpha,cntrl,lower,print,space,upper}'::text[]) class
      WHERE it ~ ('[[:' || class || ':]]')) members
GROUP BY class, run ORDER BY class, min(code);
SELECT format('%s %s %s %s %s', mapping, to_hex(min(code)), to_hex(max(code)), step, shift)
FROM (SELECT *, code - step * row_number() OVER (PARTITION BY mapping, shift ORDER BY code) AS run
      FROM characters,
           LATERAL (VALUES ('tolower', ascii(lower(it)) - code), ('toupper', ascii(upper(it)) - code)) m (mapping, shift),
           LATERAL (SELECT CASE abs(shift) WHEN 1 THEN 2 ELSE 1 END AS step) s
      WHERE shift <> 0) pairs
GROUP BY mapping, shift, step, run ORDER BY mapping, min(code);
