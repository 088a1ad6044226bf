# H3. A dump loaded with no error and meant something else

Status: mended

**How it showed.** A `citext` view became case-sensitive, a view called the built-in `round`, and a procedure emptied the archive in place of the live table.

**Found by.** A tester of 0.4.0, who had not written the code.

**Cause.** The printer guessed, by name alone, which object a word meant, and gave no operator a schema. A dump is loaded with an empty search path.

**Fix.** The binder binds the text as it does to run it, and notes its choices. Calls get schemas and, beside other overloads, casts. Operators get `OPERATOR()`. `IN`, `BETWEEN`, `CASE`, `USING` and comparisons of rows are unfolded into operators. See [the decision](../definitions-keep-their-meaning.md).

**Cost.** Printing a view binds it. One that needs any of this is laid out afresh, without its comments.

**Test.** `tests/known-bugs/cases/dumps.py`; `./dev compat dumps`; the test in `crates/sql/parser/src/print`.
