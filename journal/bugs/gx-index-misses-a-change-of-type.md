# An index missed a change to a type that its function used

Status: mended

**Found by.** A tester of clients.

**How it showed.** After `ALTER TYPE .. ADD VALUE .. BEFORE`, a unique index on a label's position took a duplicate. Reading showed the same of a domain that is
made again, a type that is renamed, and a dropped function that hid a namesake.

**Cause.** A body finds types and functions by name as it runs, and only a command about a routine, other than `DROP`, rebuilt any index.

**Fix.** Every definition rebuilds the indexes whose functions may reach a routine or a type that it has changed, or a namesake of one that it has dropped.
Such a function may look up no other kind of name, and may catch no refusal.

**Test.** `an_index_stays_true_when_what_its_function_names_changes`, in `tests/known-bugs/cases/privileges.py`.

**Cost.** `ADD VALUE` and `ALTER DOMAIN` rebuild each index whose function may use the type, though most would come out the same.
