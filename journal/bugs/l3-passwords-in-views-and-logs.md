# L3. Passwords showed in a view and in the slow log

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** `pg_stat_activity` and the slow log had the constants of a simple query, of a `DO` block, and of a statement with the name `"password"`.

**Cause.** The word counted only as a token by itself. A statement whose literals were lifted kept its own text beside the hidden one, by two ways.

**Fix.** `Wording::is_secret` looks for the word anywhere in the text. Its verdict stays with the statement, and `Activity::begin`, which both ways pass,
keeps no other text of such a one. Its comments are left out too.

**Test.** The three cases about passwords in views, in `tests/known-bugs/cases/privileges.py`; `a_password_is_never_shown`, in `crates/sql/parser/src/wording.rs`.

**Cost.** More statements are shown without constants. One that has the word in a string does not share its plan. Each lifted string is scanned once.
