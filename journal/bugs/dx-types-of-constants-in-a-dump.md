# Dx. A dump, or a change of type, gave a constant in a default or a check another type

Status: mended

**How it showed.** `DEFAULT json_build_object('k', '{}'::json)` was printed with `'{}'::text`, so the restored table stored a string for the object.
`NULL::int[] || 1` became null, and `to_jsonb(NULL::text)` did not restore. Nor did `CHECK (tags::text[] <@ ARRAY['a'])` on a `varchar[]`, which lost its cast.

**Cause.** A bound constant does not record its type, and a cast that changes no value leaves no trace. The printer took it from the function's declaration, which says nothing of a
polymorphic argument, nor of a field of a row.

**Fix.** In a definition, the binder marks the type of such an argument, as it does a written cast.

**Test.** `tests/sql/postgres/rare_definitions.slt`.

**Cost.** Definitions that are already stored have no marks, and print as before until they are made again.

**Later.** Four more constants lost their types, in a dump or when `ALTER COLUMN TYPE` bound a default again: a `regtype` or its kin, which became
a number; the argument of `pg_typeof`; a `json` that is cast to `jsonb`; and a null of an enum, which let the type be dropped and so left a dump
that did not restore. The first three are marked too, and a mark now counts as a use of its type. `pg_typeof` of an untyped literal is refused
in a definition. `tests/sql/postgres/respelled_defaults.slt` shows them.
