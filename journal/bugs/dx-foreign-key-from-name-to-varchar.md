# Dx. A foreign key from `name` to `varchar` was refused, and one from `text[]` to `name[]` was not

Status: mended

**How it showed.** Foreign keys between every two of 28 types were compared with PostgreSQL's. One from `name` or `"char"` to `varchar` got `42804`.
One from an array of texts to `name[]`, which PostgreSQL refuses, was accepted, though its cast cuts long elements short and so could admit an orphan.

**Cause.** An implicit cast to the parent's type was both required and enough. PostgreSQL compares a `varchar` as a `text`.

**Fix.** A parent of `varchar` takes whatever one of `text` does. Only a `name[]` may refer to a `name[]`.

**Test.** `tests/sql/postgres/rare_definitions.slt`.

**Cost.** A key from `text[]` to `name[]` that exists goes on working, but cannot be made again. Give both columns one type before dumping it.
