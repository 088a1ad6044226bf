# Dx. A table with a column `system_user` could not be dumped, and `E'\v'` stored a vertical tab

Status: mended

**How it showed.** `pg_dump` stopped at a syntax error in its own `COPY`, so the whole database had no backup. `E'C:\var'` is `C:var` in PostgreSQL 15, and here had a control character.

**Cause.** The grammar is that of PostgreSQL 18, which reserves that word and knows that escape.

**Fix.** A text that has either is spelled anew before it is parsed (`syntax/src/parse/dialect.rs`). The texts that Ledgerline writes quote the word.
The quotes are kept apart from a `u&` before them, with which they would spell another name. A view that an earlier release made with `E'\v'` keeps its vertical tab, and is dumped with `\013`.

**Test.** `tests/sql/postgres/rare_spellings.slt`, and one in `dialect.rs`.

**Cost.** Each text that is parsed is first searched for the two. `quote_ident('system_user')` has quotes, as from PostgreSQL 16 on.
