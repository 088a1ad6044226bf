# The SQL scripts outgrew their test's time

Status: mended

**Found by** the gate, which refused ee3c0980.

**How it showed.** Both runs of `tests/sql` were ended at 300 s. The gate's last runs before that had taken 125, 200 and 289 s, and nobody read those times. An overrun on a busy machine had also been seen, and was put down to its load.

**Cause.** One test ran all 167 scripts, one statement after another, while the lints and the simulator took every core. Each fix added to them: they had 8,141 statements in 0.4.0, and then 9,569.
A first guess was that a long history of definitions slows later ones. It does not: five late scripts took 18.5 s in their place, and 21.4 s on a new cluster. The slowest script took 11.5 s of 198.

**Fix.** Each run is four tests, with a quarter of the scripts each. The scripts and the limit are the same. No cluster now sees all the scripts.
The tests of the `disk` package came next, at up to 198 s of 300. None had failed, and none is about time. They now get the 600 s that the default profile gives them.

**Test.** `./dev test sql::`.
