# Logs and views take the grammar's own tokens

**The problem.** A statement was parsed by PostgreSQL's grammar, and shown by a second lexer. Where the two differed, the audit log [missed statements](bugs/escape-string-hides-statements-from-the-audit.md) or [showed digits](bugs/digits-of-a-number-in-the-logs.md).

| option | verdict |
|---|---|
| Teach the second lexer continued strings and the forms of numbers | Not built. The next change of grammar would bring the next difference |
| `pg_query::normalize` | Not built. It parses again, and keeps comments and the constants of most utility statements |
| `pg_query::scan_tokens`, with the bounds that the grammar gave each statement | Chosen |

The audit's text is made in the same pass as the statistics' text. It used to be made later, by scanning the statistics' text again, and `$1` beside a word does not scan as it was meant.

The second lexer stays for weighing a text and for lifting literals. Neither guesses: where it cannot tell, one counts every byte and the other gives up. A lifted statement is shown by the shape that the grammar parsed.

**The cost could not be told from noise.** This is the coordinator's CPU time for each simple query, in three alternating runs of development builds on a heavily loaded machine. The two builds also differed in other fixes.

| query | before | after |
|---|---|---|
| short, and parsed each time | 977, 903 and 847 µs | 820, 517 and 610 µs |
| short, and lifted | 942, 878 and 760 µs | 928, 846 and 852 µs |
| with 50,000 constants | 254, 280 and 268 ms | 252, 202 and 262 ms |
