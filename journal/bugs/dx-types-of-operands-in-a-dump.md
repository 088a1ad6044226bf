# Dx. A dump changed the meaning of `char(n) LIKE ANY (...)`, and cut short a constant beside a `"char"`

Status: mended

**How it showed.** `c LIKE ANY (ARRAY['a'])` on a `char(3)` was dumped with `(c)::text`, which trims its blanks. A restored generated column had other values, and a table with such a check
lost its rows. `document ? ANY (...)` on a `jsonb` did not restore at all. In `coalesce(letter::varchar, 'ab '::varchar(3))`, the constant was cast to `"char"`.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** The operand before `ANY` or `ALL` was printed as the type of the array's elements, though an operator's two operands may differ. And a cast from `"char"` or `name`
to text takes no operation, so the printer gave the other operands the narrower type.

**Fix.** That operand is printed as the type that its operator declares. In a definition, the binder marks such a cast, as it does [others](dx-types-of-constants-in-a-dump.md).

**Test.** `tools::rare_expressions_mean_the_same_once_they_are_restored` in `crates/ledgerline/tests/cluster`.

**Cost.** A definition that is stored already has no marks, so a bare constant beside a cast `"char"` or `name` is dumped as before, until it is made again.
