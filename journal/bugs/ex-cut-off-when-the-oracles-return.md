# EX. Leads moved for nothing when the oracles came back from an outage

Status: mended

**How it showed.** All three oracles lost power for 10 s. Just after they came back, up to three of four data nodes called themselves
cut off from the oracles, handed over their leads, and took them back 3 s later. It happened in 4 of 16 schedules. No answer was wrong.

**Cause.** A node counts as cut off when an oracle answers a relay and none answers directly. After an outage each node connects again
in its own time, up to about a second apart. So the first to connect was a relay for the rest, whose own links were still down.

**Fix.** A node that has seen the oracles answer nobody gives its own links 1.1 s to come back before it counts as cut off (`node/src/cutoff.rs`).

**Test.** `cut_links::no_lead_moves_off_the_last_node_to_find_that_the_oracles_are_back`, with the planted bug `blame-a-late-redial`.
`cut_links::a_node_that_stays_cut_off_when_the_oracles_are_back_gives_up_its_leads` holds the wait within the promised 2 s.

**Cost.** A node that really is cut off when such an outage ends keeps its leads about a second longer, and serves by a relay meanwhile. With real processes
it gave them up in 1.5 to 1.8 s. A first version waited 1.5 s, and took up to 2.3.
