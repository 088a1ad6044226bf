# An aggregate's initial state can pass its domain's check

Status: open

**Found by** a tester of [the fix that caused it](domain-checked-again.md).

A polymorphic aggregate with `INITCOND '{-1}'` claims its input's domain unchecked. So -1 enters arguments and variables, and is stored past a `NOT VALID` check. A validated check still refuses it.
That fix had also stopped checking an aggregate's inputs of the base type. That line is undone, with no test.

**Test.** None yet.
