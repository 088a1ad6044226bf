# A label cannot be renamed while a body also spells it as text

Status: open

**Found by.** The author of [the fix for standard bodies](g5-standard-body-bound-anew.md), whose cost it is.

**How it showed.** With a function that is `RETURN concat('open'::state, ' ', 'open'::text)`, `ALTER TYPE state RENAME VALUE 'open' TO 'due'` gets `0A000`. PostgreSQL renames it.

**Cause.** A body's labels are kept by their spelling and not by their place, so the two literals cannot be told apart.

**What was tried.** No fix. The refusal changes nothing, where a guess could change the body's meaning.

**Test.** `./dev known-bugs a_label_can_be_renamed`.

**For users.** In one transaction, replace the body, rename the label, and put the body back with the new label.
