# L5. An error was judged as a trigger's owner

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** Beside a `SECURITY DEFINER` trigger, a duplicate's detail showed a card's number to a role that could not read it.

**Cause.** A routine's statement first has its caller's parked writes sent. Their error came out of that statement, and was judged as its role.

**Fix.** A run notes its role as it calls a routine, and the error of its parked writes is judged as that.

**Test.** `an_error_hides_unreadable_values_beside_a_security_definer_trigger`, in `tests/known-bugs/cases/privileges.py`.

**Cost.** None.
