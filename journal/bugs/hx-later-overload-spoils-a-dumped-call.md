# A later overload took over a dumped call, or made it ambiguous

Status: mended, but for one kind

**Found by.** The author of [the fixes for dumps](../definitions-keep-their-meaning.md).

**How it showed.** A view calls `kind(anyelement)` on an integer, and `kind(int)` is made later. The loaded view called the new one, in silence. If a call left out an argument, and a later overload took just the others, the load failed with `42725`.

**Cause.** No spelling of such a call leads to its routine once both exist, and a dump makes all functions first.

**Fix.** `pg_depend` says that the overload depends on whatever holds the call, so `pg_dump` makes it afterwards, as it was made at first. The binder names just the overloads that would spoil the printed call (`binder/src/explicit/rivals.rs`).

**Cost.** `pg_depend` has rows that PostgreSQL's lacks. They bar no `DROP`.

**Still open.** If a generated column calls the overload, and its own table or any index holds the older call, no order serves: `pg_dump` makes a table whole, and indexes last. That load now fails, where it used to
give the older call to the overload in silence. A tester proposed to leave the row out of `pg_depend` there, which would bring back the silence. A hint in a comment would do the same in PostgreSQL. Only new syntax that names an overload could load, and only here. Rename one of the two functions, and dump again.

**Test.** `./dev known-bugs dumps`; `./dev compat dumps`.
