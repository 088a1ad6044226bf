# Wrong answers that one session can get

The SQL reference had come to list differences that were simply wrong answers. The rule now: where SQL or
PostgreSQL defines a result, we give it or we raise an error. This page goes through that list, as far as it concerns
one session, and records how the rest were looked for.

## Each "Differs", and its verdict

| section | difference | verdict |
|---|---|---|
| Types | an error in a constant is raised only when a row reaches it | not wrong: SQL does not say when; no row differs |
| | float sums, `array_agg` and `string_agg` follow the shards' order | not wrong: undefined in PostgreSQL too |
| | the last digit of float functions | not wrong: ours is correctly rounded, PostgreSQL's varies by platform |
| | groups of a regular expression shared out differently | **fixed** |
| | ambiguous calls are accepted | not wrong: PostgreSQL has no answer to differ from |
| | a whole row is a `record` | **fixed** for `pg_typeof` and field names; the row description still says `record`, with the same text |
| | `oidvector` sorts like any array | **fixed**; a key on one is **now an error** |
| | `to_char` drops a sign or a point | **fixed** |
| | limits on size and depth | errors already |
| Dates | `now()` is each coordinator's clock; zone rules are compiled in | not wrong: any server has a clock and a version of the rules |
| | `'now'`, `'today'` and literals with no zone are read again | **fixed** in defaults, checks, views and named statements |
| | unknown abbreviations, far dates, `age` of infinity, intervals by `J`, other SQLSTATEs | errors already |
| JSON | limits, and the wording of errors | errors already |
| | a bad escape is found late | not wrong: malformed escapes are refused on input. PostgreSQL too stores `\u0000` and lone surrogates in `json`. We give the right value of another member where it fails |
| Catalogs | sizes are null and `reltuples` is -1 | not wrong: both say "unknown" |
| | views and expressions are printed otherwise | not wrong: they mean the same |
| | `pg_typeof` of a bare literal | **fixed** |
| | no row types | **fixed** in the catalogs; using one as a type is an error |
| | types of some catalog columns, other OIDs, no system columns, read-only catalogs | the same text, undefined, or errors already |
| Variables | commits are always durable; planner advice is ignored | not wrong: no result changes |
| Queries | no order without `ORDER BY` | not wrong: undefined |
| | a whole row in a view gains no columns | **fixed**, but for the dump of a view that also has a `*` |
| | constants are not folded; no alias needed; `GROUP BY a::bigint` | not wrong: we answer, rightly, where PostgreSQL refuses |
| Plans | no statistics, how indexes are stored, what `EXPLAIN` shows, limits | not wrong: rows are the same, or it is an error |
| Drivers | held cursors in memory; null statements and counts; `UNLISTEN` | not wrong: an error, "unknown", and nothing to undo |

Roles, `FOR UPDATE` and rows that were waited for are not one session's business, and are not judged here.

`lower`, `upper`, `ILIKE` and `~*` know only ASCII. That is what the locale we advertise, C, does: PostgreSQL made with
`--locale=C` gave the same answers for accented letters.

## Groups in regular expressions

The library's engine shares text out as Perl does, by the first alternative that works. PostgreSQL gives each part, from
left to right, the longest or shortest text that leaves the rest a match. No crate that we use does that, so
`regex-syntax` parses the translated pattern, and `regex/dissect.rs` splits a match with the library's lazy DFAs: one pass
backward for where the rest can start, one forward for where the part can end. That is linear for each part, where
trying each split in turn would be quadratic.

Of 6,000 random calls of `regexp_match`, with nested groups and every kind of quantifier, 566 differed before and none after.
The earlier figure of 6 in 12,000 came from tamer patterns.

`'a' ~ '$()|^\1'` is false in PostgreSQL, although `$()` matches at the end of the text: its search for matches with back
references stops one position early. We did not copy that. A back reference to a group in another alternative can never
match, so such a pattern is refused.

## `to_char`

The documentation named two differences. Of 6,000 random pictures and numbers, 1,535 differed, in where signs go, what
overflow shows, and where the result ends. So the writer was rebuilt around PostgreSQL's notion of a place in
the picture. Two still differ, as errors: we refuse `SPR`.

The readers were then tried likewise. Of 4,000 calls of `to_number`, 173 gave another number, mostly by its sign, and now none
does. Of 4,000 pictures of times, written and read back, 12 gave another time. One is left, an exact picture (`FX`) after an escaped quote.

## Literal times

A view is kept as text. We could have stored its zone and its moment beside it, but a dump would have lost them. So the
literal is replaced in the text by what it meant. The tree has no positions for literals, so they are matched by their
text. One text that is read as several values needs a spelling that serves them all, such as `2024-01-01 00:00:00+09` for a date
and an instant, and is refused if there is none.

Plans are shared between sessions by text, so a prepared statement cannot keep a value in its plan. Its description
remembers the zone and the time, and it is planned apart only if it says `'now'` or the zone has since changed.

## Equal is not the same

`Value`'s equality is that of `GROUP BY`. Two places used it where identity was meant: a cascade from -0 to 0, and the
match of a query's constants with an index's, where a month equalled thirty days. Both now ask `Value::is_identical`.

## PostgreSQL's regression files

The statements of 76 of PostgreSQL 15's files were sent to both servers, with `TEMP` removed, and whatever we refused was
rolled back on PostgreSQL too. On the first run 226 gave other rows and one gave XX000. Beside what is above, that showed
grouping sets of two equal outputs, `DISTINCT ON` beside a set, `COPY` of generated columns, stars in `VALUES`, writable
views, arrays of vectors and `variance`. What still differs is undefined order, the layout of printed definitions, the last
digit of floats, rows about what we lack (TOAST, triggers, `NO INHERIT`, collations in indexes), the numbers in
`enumsortorder` and `log_cnt`, and what follows from a statement that only one server refused.

One wrong guess: for grouping sets of two equal outputs we first recorded PostgreSQL's order too. It ignores the `ORDER BY`
there, taking the two keys for one, so the records compare rows only.
