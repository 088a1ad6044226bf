# DX. A prepared `COPY TO` was refused once its table had other columns

Status: mended

**How it showed.** It got `0A000`, "cached plan must not change result type". PostgreSQL copies the columns that the table now has.

**Cause.** It was held to its first columns like a query, although its client is told of them only when it runs.

**Fix.** That check leaves out `COPY`.

**Test.** `protocol::copy::a_prepared_copy_gives_the_columns_that_its_table_has_when_it_runs`.
