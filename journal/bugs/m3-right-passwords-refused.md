# M3. Some right passwords could never log in

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** A password with a character such as U+1D49, or of only a soft hyphen, was accepted by `CREATE ROLE` and refused at each login.

**Cause.** The crate `stringprep` judges a password after it is normalised, and libpq before. The crate also allows an empty result, and takes the direction
of letters from today's Unicode, not from 3.2.

**Fix.** `crates/sql/catalog/src/saslprep.rs` takes libpq's steps, with the crate's tables. The directions that differ come from Python's `stringprep` and `unicodedata`.

**Test.** `a_role_logs_in_with_the_password_that_it_was_given_whatever_its_characters`, in `tests/known-bugs/cases/privileges.py`.

**Cost.** Such a password must be set again. A driver that follows the RFC, and not libpq, then fails with it, as it does on PostgreSQL.
