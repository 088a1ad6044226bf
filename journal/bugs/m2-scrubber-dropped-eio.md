# M2. The scrubber dropped `EIO` in silence

Status: mended

**Found by** a tester of the libraries' defaults.

**How it showed.** Its reads failed, nothing was logged, and it never got past that block.

**Cause.** Only RocksDB's "Corruption" counted as damage. Any other error began the round again.

**Fix.** A read that gets `EIO`, `EBADMSG` or `EUCLEAN` is damage, wherever it is made. After any other error the scrubber warns, and tries the same place again.

**Test.** `damage::tests::a_block_that_cannot_be_read_is_damage_and_a_shortage_is_not`.
