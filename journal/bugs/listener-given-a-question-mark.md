# A listener was given `?` for a character that its encoding lacks

Status: mended

**Found by** a tester of migrations, as a lead.

**How it showed.** A LATIN1 listener heard `5 ?` for `5 €`. PostgreSQL ends the connection.

**Cause.** A payload was converted as an error's message is, as nearly as possible.

**Fix.** The listener is ended with `22P05`.

**Cost.** None for UTF8. Any other listener's payload is converted twice.

**Test.** `tests/known-bugs/cases/listeners_encodings.py`.
