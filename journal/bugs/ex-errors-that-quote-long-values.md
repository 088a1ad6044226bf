# EX. Errors that quoted long values ran their coordinator out of memory

Status: mended

**How it showed.** 300 clients cast a text of 15 MB to an integer, and did not read the error. The coordinator passed 2 GiB.

**Cause.** The message quoted the whole text, and an error is sent whether or not there is memory for it.

**Fix.** An error's message, detail, hint and context are each cut at 64 KiB.

**Test.** `heavy::an_error_quotes_only_the_beginning_of_a_long_value`.
