# A routine's own 42501 puts its message in the log

Status: mended

**Who found it.** A tester of access rules, on real processes (a lead).

**How it showed.** `RAISE insufficient_privilege` with a card number in its message left that number in the log of refusals.

**Cause.** Every error with that code was logged with its message.

**Fix.** The log has the place of the `RAISE` instead.

**Test.** `audit_log::the_log_of_refusals_has_no_message_that_a_routine_raised`.

**Cost.** None.
