# Dx. A regular expression misread `\10`, `\12` and an expanded `{ 2 }`, and refused `[[:<:]]`

Status: mended

**How it showed.** `\10` after ten groups matched the first group and a `0`, and `(a)\12` matched `aa2` in place of `a` and a newline. With the option
`x`, `a{ 2 }` matched the text `a{2}`. `\101`, `[[:<:]]` and `[[:>:]]` got `2201B`.

**Cause.** A back reference was always one digit, and a bound had to have its digit right after its brace.

**Fix.** Several digits refer to a group if there is one with that number, and are otherwise an octal code. An expanded pattern may have blanks
anywhere in a bound. The two brackets mean `\m` and `\M`.

**Test.** `tests/sql/postgres/pattern_syntax.slt`.
