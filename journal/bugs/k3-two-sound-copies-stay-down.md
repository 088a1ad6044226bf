# K3. Two sound copies of three stayed down for good

Status: mended

**Who found it.** The audit of release 0.4.0, which traced 22 failing seeds of the simulator, and then showed each cause on real processes.

**How it showed.** C was demoted, A died, and C returned. `vouch --all` changed nothing, and in two of the three ways `recover` found nothing to do.

| cause | fix |
|---|---|
| A's last entries had reached C alone. C refused B its vote, and could not stand itself. | A demoted member may stand, counting the same voters. |
| B had restarted, and knew only what its store had flushed to be committed. That was from before a move, so the check that all agree on the members failed for ever, in silence. | The last configuration but one is known to be committed. |
| A newcomer, D, was being promoted in C's place, and reinstating refused every such configuration. | The promotion becomes a swap of C for D, at the same stage. |
| `recover` and `status` judged by another function than the replica did. | A replica's report is made by the function that it goes by. |
| A voter that answers but never votes, as a wiped one with no oracle, was not missing, so no word was asked for. | Five seconds with no leader are enough. |

With only one node down, none of these now needs a word, unless the voter that is left has restarted too.

The model found one more fault on the way. C can stand in the log that swaps it for D, with D's vote. If D forgets that, and asks A, whose log has replaced C, it votes again in the same term.
So a demoted member that is replaced stays a witness for one more entry, as a voter does.

**Cost.** That one entry.

**Test.** In `demotions`: `a_word_is_asked_for_though_the_voter_that_is_of_no_help_still_answers`, `one_that_is_ahead_of_the_last_voter_is_elected`, `a_word_helps_though_the_group_has_moved_since_the_last_flush`, `the_rest_serve_at_whatever_step_of_a_replacement_a_voter_dies`
and `a_voter_that_missed_the_end_of_a_replacement_is_not_elected_by_the_replaced`. The planted bugs are `elect-only-a-voter`, `reinstate-by-the-last-flush` and `reinstate-past-a-newcomer`.
The four cases on real processes pass too. They depend on timing, so the stories take their place in the gate.
