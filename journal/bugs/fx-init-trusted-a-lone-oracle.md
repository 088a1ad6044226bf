# Fx. `init`, run from an old backup, gave the authority to a plain token at one oracle's address

Status: mended

**How it showed.** All three oracles were down, and the holder of a plain token waited at the address of one. `init`, run with a copy of the operator's folder
from before the founding, gave it `authority.pem`, and then gave up waiting for the other two.

**Cause.** It enrolled each founder as it came, though it can found nothing without all three.

**Fix.** It first calls the roll, and honours only an oracle's token meanwhile. Plain tokens are honoured once every oracle has answered, and those that have
certificates have just said that they know of no cluster (`ledgerline/src/init.rs`). [One case is left](fx-init-among-impostors.md).

**Test.** `security::joining::nor_does_it_from_an_old_backup_while_the_other_oracles_are_down`.

**Cost.** No node that has a plain token gets its certificate before the last founding oracle has been started.
