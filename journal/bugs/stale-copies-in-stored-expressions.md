# Some stored expressions kept old labels, checks and default arguments

Status: mended

**Found by** a tester of migrations (schema-6), and by predicting its siblings from the design (seams-10, seams-11).

**How it showed.** An `INSTEAD OF` trigger stored null in place of a domain's default. A `DELETE` removed a row that a rule protected, once a function's default argument had been replaced. A temporary table's default gave 1 where the function gave 5.

**Cause.** Three kinds of copy live in many kinds of object, and each pair had its own upkeep. Views' triggers and rules had none, temporary objects skipped arguments, and conditions did not mark what they left out.

**Fix.** `Object::expressions_mut` takes every kind of object apart with no `..`, and `renew_copies_of` refreshes all three kinds, for definitions and temporary objects alike. Every stored call marks its omissions.
A view's columns get their domains as a write is bound, so views that 0.5.0 stored need no repair. One more sibling came to light: a table's copy of a domain's check or default did not follow a replaced default argument.

**Cost.** A condition that 0.5.0 stored does not say which arguments it left out. Replacing the function warns of it, and the trigger or the rule must be created again.

**Test.** `tests/sql/postgres/stored_copies.slt`.
