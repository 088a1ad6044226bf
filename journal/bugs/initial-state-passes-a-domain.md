# Values claimed a domain that they had not been held to

Status: mended

**Found by** a tester of [the fix that caused it](domain-checked-again.md), a tester of connectors, and a review of that fix.

**How it showed.** A polymorphic aggregate with `INITCOND '{-1}'` gave -1 as a value of its input's domain. That entered arguments and variables, and was stored past a `NOT VALID` check.
So did a strict aggregate's first input, unrounded, and for a while any input of the base type. `DISTINCT` compared inputs before they were rounded.

**Cause.** That fix trusts whatever has a domain's type. These had been given the type without the check, which the next conversion used to make up for.

| claim | fix |
|---|---|
| an aggregate's state and result | The state has its full type. The initial value, each input, each step's result and the final one are converted to theirs. |
| `v.field[1] := x` in PL/pgSQL | Each part is held to its own domain, and so is each whole that has one. |
| a polymorphic parameter's default, in a stored call | It is checked where it is filled in. A typed default of `anycompatible` has a say in the call's type, as in PostgreSQL. |
| `ARRAY(SELECT ..)` of a domain over an array; `enum_first` and its kin | They give the base type. |

The review tried about 180 statements beside PostgreSQL 15. It found no other claim.

**Test.** `tests/sql/postgres/values_that_claim_a_domain.slt`, and `what_postgresql_cannot_call_…`.

**Cost.** A state of a domain is checked at each step whose function does not return that domain. Not timed. A bad `INITCOND` is refused at each call, where PostgreSQL refuses a plain one's definition.
