# A routine checked a null that was of its domain already

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A null of a `NOT NULL` domain, from an outer join or `lag`, got `23502` from a polymorphic function or aggregate, from `RETURN QUERY` and from a column definition list. 0.4.0 and PostgreSQL pass it on.

**Cause.** [Results had gained their domains](j1-records-forget-scales-and-domains.md), and each was converted whatever type it had.

**Fix.** A null result whose column has the domain is not converted. Nor is a null that an aggregate is given, or one in `RETURN QUERY` or in a returned record, where PostgreSQL converts nothing.

**Test.** `tests/sql/postgres/domains_of_results.slt`.

**Cost.** As in 0.4.0, `RETURN QUERY` passes on a null of the base type too. PostgreSQL refuses that query with `42804`.
