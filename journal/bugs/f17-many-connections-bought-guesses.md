# F17. Many connections bought a guesser more tries

Status: mended

**How it showed.** One address, with 1,500 connections, was told of hundreds of wrong guesses a second at one role.

**Cause.** Each verdict waited for up to a second, but they all waited side by side.

**Fix.** Once an address is slowed, each of its failures holds up its next verdict, by 100 ms for that role and 25 ms for any. A
right password waits too, but holds up nobody. An attempt that would wait over 10 s is refused unjudged, with 53300.

**Test.** `throttle::tests::guesses_that_come_all_at_once_are_judged_in_turn_or_not_at_all`.

**Cost.** An honest client that shares its address with a guesser, as behind a proxy, waits or is refused while the guessing
lasts.
