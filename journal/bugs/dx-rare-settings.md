# Dx. `statement_timeout = '010'` meant 10 ms, and other variables were read unlike PostgreSQL's

Status: mended

**How it showed.** PostgreSQL takes `'010'` for 8 ms and `'1.01d'` for a day, and accepts `'0x10'` and `'1500us'`. It cuts `application_name` to 63 bytes of printable ASCII. It refuses `SET timezone = 'interval 5'`, and `SET TRANSACTION NOT DEFERRABLE` under a savepoint. Ledgerline did none of this.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** Each variable's rule was written from the manual, which leaves most of these out.

**Fix.** Amounts, `application_name` and an interval for a zone are read as PostgreSQL reads them. `[NOT] DEFERRABLE` gets `25001` under a savepoint, or if it changes the mode after a query. What `ALTER ROLE` and `ALTER DATABASE` have stored is in a form that is read as before.

**Test.** `tests/sql/postgres/rare_settings.slt`.
