# M8. The tutorial took a remark about a node for its row

Status: mended

**Found by** the gate, and explained by a tester of known faults.

**How it showed.** The tutorial's test failed once, and never in 139 further runs. The tester guessed at "data-2 is slow". The failed run's own output shows the remark that it was: "data-2 has a disk that is over 90% full", since builds had filled the machine.

**Cause.** `local status` prints remarks under its table, and the tutorial's `awk` goes by a line's first word.

**Fix.** Each remark there begins with `note:`, which mends scripts that were copied from the tutorial too. The tests of the manual now name the command that failed, first.

**Test.** The case `the_tutorials_way_to_find_a_pid_works_though_status_remarks_on_the_node`.
