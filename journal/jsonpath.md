# jsonpath

**Problem.** `@?`, `@@` and the `jsonb_path_` functions were missing.

| option | for | against |
|---|---|---|
| the crate `sql-json-path` 0.2 | kept up, and says that it passes 905 of PostgreSQL's 916 cases | it compares and adds fractions as `f64`, so amounts of money would be wrong. Its regular expressions and dates are not ours, and its work cannot be charged or stopped |
| our own | exact numerics, and the same patterns and pictures as the rest of SQL | about 1,700 lines |

We read the crate and did not build with it. The first objection decided.

A value is the path's canonical text, so rows, keys and messages needed no new kind of value. Each thread keeps its last 16 parsed paths.
That needs the text to mean what the path did, and PostgreSQL's does not always: it prints `(-@.a).abs()` without its parentheses. We print them.

## Checks

Of the 1,060 statements in PostgreSQL's own two regression files, five differed from a server of version 15. Two show the ids of `.keyvalue()`, which there are byte offsets. Three are not about paths.

Random paths and documents then found one wrong guess: we took a variable under an operator for null, and it is an error. With that mended, 5,000 such statements gave the same results and SQLSTATEs.
