# An upgrade changed which overload a view or a standard body calls

Status: mended

**Found by** a reader of [the fix that caused it](jx-overloads-for-domains.md). No release has it.

**How it showed.** On 0.4.0, `RETURN f(1)` called `f(d)`, where `d` is a domain over `int`. After the upgrade it got `42725` beside `f(bigint)`, and its dump did not load. Beside `f(float8)` it called that, in silence.
So did a view that calls both.

**Cause.** Such a text is bound again at each use, and so by the new rule.

**Fix.** Where a candidate takes a domain, a text that was stored below cluster version 7 chooses by the old rule for good. A body's bindings say so, and a newer view says that it is newer. A dump prints the casts that keep the choice.

**Test.** `an_old_definition_keeps_its_choice_…`. The same was run on definitions that 0.4.0 itself had made, through finalizing and a dump.

**Cost.** Two fields in the catalog, which are written only from version 7. A quoted body is bound as a query is, and so may get `42725`, as in PostgreSQL.
