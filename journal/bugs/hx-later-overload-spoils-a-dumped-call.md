# A later overload took over a dumped call, or made it ambiguous

Status: mended

**Found by.** The author of [the fixes for dumps](../definitions-keep-their-meaning.md).

**How it showed.** A view calls `kind(anyelement)` on an integer, and `kind(int)` is made later. The loaded view called the new one, in silence. If a call left out an argument, and a later overload took just the others, the load failed with `42725`.

**Cause.** No spelling of such a call leads to its routine once both exist, and a dump makes all functions first.

**Fix.** `pg_depend` says that the overload depends on whatever holds the call, so `pg_dump` makes it afterwards, as it was made at first. The binder names just the overloads that would spoil the printed call (`binder/src/explicit/rivals.rs`).

**Cost.** `pg_depend` has rows that PostgreSQL's lacks. They bar no `DROP`. If the holder has come to need the overload too, by way of something that was replaced since, no order serves, and `pg_dump` warns of a loop.

**Test.** `./dev known-bugs dumps`; `./dev compat dumps`.
