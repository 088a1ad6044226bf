# F17. Many connections bought a guesser more tries

Status: mended

**How it showed.** One address, with 1,500 connections, was told of hundreds of wrong guesses a second at one role.

**Cause.** Each verdict waited for up to a second, but they all waited side by side.

**Fix.** Once an address is slowed, each of its failures holds up its next verdict, by 40 ms for that role and 25 ms for any. The
first 8 s of that queue are not waited for. A right password [does not queue](fx-right-password-queued.md). An attempt that would wait over 10 s
is refused unjudged, with 53300, after a second.

The turn was at first 100 ms, with nothing free. Then 20 connections with a stale password made their host's good logins wait 2 s,
and 120 kept them out.

**Test.** `throttle::tests::guesses_that_come_all_at_once_are_judged_in_turn_or_not_at_all` and
`a_pool_with_a_stale_password_keeps_out_nobody_at_its_address`.

**Cost.** A refusal still comes within 1 s while up to 25 connections from its address keep failing at its role, or when 200 fail
once. Beside more it takes longer, and beside more than 250 any attempt may go unjudged. Failures at one role keep out no other.
[No bound on guesses can avoid this cost](fx-logins-beside-many-failures.md).
