# Describing the database to tools that were written for another

psql, pg_dump, JDBC and the ORMs learn a schema by querying `pg_catalog`. We first logged what psql and
pg_dump send to a real PostgreSQL 15. One pg_dump of three tables sends 84 statements over
about fifty catalogs, most of them for features that we lack, with joins, correlated subqueries,
`unnest` and a recursive CTE. So nothing short of the ordinary executor would do.

## Where the rows come from

- **Store them**, as PostgreSQL does. Every DDL statement would write a dozen more rows, and there would be two
  descriptions of a table that could disagree. Not built.
- **Compute a few tables, and define the views in SQL** over them. That is two mechanisms, and
  `information_schema.columns` would be a join of five at each use. Not built.
- **Compute them all** from the catalog that the statement was planned with, which was kept. A relation is a
  list of columns with a line of Rust each, and a transaction sees its own DDL for free.

Tools ask about each table in turn, and pg_dump runs a subquery on `pg_type` for each row of `pg_type`. So
the rows are kept for as long as the catalog is the same, and an equality on any column is a hash lookup.
With 1,000 tables of ten columns, in a debug build on a busy machine, and counting psql's own start:

| | ms |
|---|---|
| `\d+` of one table, the first time | 117 |
| of the next | 62 |
| all 10,936 rows of `information_schema.columns` | 250 |
| every column's default, by a correlated subquery | 98 |
| pg_dump, each table also having a sequence, two indexes and a foreign key | 2,661 |

## Printing expressions

Defaults and checks are stored bound, so that renaming a column or a sequence needs no rewriting. Alembic
and Django compare their texts, and take them apart with patterns, so we print them as PostgreSQL does,
casts and parentheses included. A bound expression has no node for a cast that changes nothing, such as
varchar to text; the printer works the types out again and puts those back.

Views are the exception. Printing a whole query as PostgreSQL does would need a second, typed tree for
queries, kept only for show. A view keeps its author's text, and only the names in it are replaced, by
whatever finds the same object now. A view that came from a dump therefore goes back into one unchanged.

## What a dump taught us

- pg_dump and psql look for foreign keys only where `relhastriggers` is set, since PostgreSQL keeps them by triggers.
- pg_dump dumps every schema that it does not know by name. So the schema `ledgerline` is not listed.
- A dump adds keys last. A view that groups by a primary key could not be restored until we recorded that it does.
- A null list of privileges on `public` made pg_dump revoke everyone's use of it.
- Restoring our own dumps into PostgreSQL showed that `json::text`, which had no node, was printed as json.
