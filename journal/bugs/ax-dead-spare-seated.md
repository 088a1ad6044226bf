# AX. `recover` gave an evicted oracle's seat to a spare that was dead

Status: mended

**How it showed.** A spare had died with the two oracles, and got a seat. If `recover` was still running, it gave that one up too. If not, the replacement
never ended, and once another newcomer had the other seat, `node remove` of the dead one was refused: only the last to be seated could be replaced.

**Cause.** Spares send no heartbeats, so the map's leader did not know which were running.

**Fix.** The leader asks a spare before it seats it. The map lists every newcomer, and any of them may be replaced.

**Test.** `last_map::the_seats_of_the_evicted_go_to_no_spare_that_is_dead`, with the planted bug `seat-a-spare-unasked`, and
`last_map::either_of_two_oracles_that_replace_the_evicted_may_die_and_be_replaced`.

**Cost.** The council, and the change that seats a spare, have new encodings.
