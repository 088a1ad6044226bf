# F8. A flood of an oracle's port kept out the operator and restarted nodes

Status: mended

**How it showed.** `during_a_flood_of_an_oracles_port_transfers_go_on_and_an_operator_gets_in` failed on a busy machine. Behind
3,800 callers, every `status` failed, and a restarted coordinator never served.

**Cause.** A port answers its callers in the order of the kernel's queue, and a caller could not tell that wait from a dead peer.
A command gave up after 0.6 s, a link after 2 s and an enrolment after 5 s. Each then joined the back of the queue, so once the
queue was longer than that, no number of tries got in. The test passed only while the machine had the cores to keep its queue
under 0.6 s.

**Fix.** A wire keeps its oldest attempt to connect for 30 s, and its fresh attempts race that one (`rpc/src/dialer.rs`). Calls
still fail after 0.6 s of silence, so failovers are as quick as before. A command first waits until one oracle has let it in. An
enrolment tries a slow oracle again, for 30 s.

An order for the map's leader is repeated for 30 s while any oracle is silent, since that one may be the leader.

**A second cause, in the test.** Its crowd ran on the same two threads as its auditor. Where the test's own process was the slowest
part, as on one busy core, each of the auditor's steps waited seconds behind the crowd's handshakes, and no audit ended. The crowd
now has two threads of its own. Its size and manners, and the test's patience, are as they were.

**Test.** `security::floods::an_operator_keeps_its_place_…` and `a_new_node_enrols_and_joins_from_the_back_of_a_long_queue`, whose
queues are of a fixed length in time.

**Cost.** A command whose oracles are all silent, and not merely refusing, fails after 30 s instead of 0.6 s.
