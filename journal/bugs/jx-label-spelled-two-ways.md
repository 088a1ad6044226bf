# A label cannot be renamed while a body also spells it as text

Status: mended

**Found by.** The author of [the fix for standard bodies](g5-standard-body-bound-anew.md), whose cost it is.

**How it showed.** With a function that is `RETURN concat('open'::state, ' ', 'open'::text)`, `ALTER TYPE state RENAME VALUE 'open' TO 'due'` gets `0A000`. PostgreSQL renames it.

**Cause.** A body's labels are kept by their spelling and not by their place, so the two literals cannot be told apart.

**Fix.** The rename gives each such place in turn a second name for the label, and sees what the binder reads it as (`binder/src/definition/label_spelling.rs`). That serves views too, and two enums with one label.

**Cost.** The text is bound once for each such place. One place that is read both ways is still refused.

**Test.** `./dev known-bugs a_label_can_be_renamed`; `./dev compat dumps`.
