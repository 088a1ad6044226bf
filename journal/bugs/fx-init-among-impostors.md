# Fx. `init`, run from an old backup, gives the authority to an impostor at every oracle's address

Status: mended

**How it showed.** The true oracles are gone. One who has an unexpired token, made before the founding or from a backup of that time, waits at each address of `--join`.
`init`, run with that backup, gives it the authority's key.

**Cause.** That is just what a first founding looks like. The folder, the token, the command and all that answers are the same in both, so whatever refuses the one refuses the other.

**What was tried.** [A lone impostor now gets nothing](fx-init-trusted-a-lone-oracle.md). To demand `token --oracle` of founders would close the rest, but the README, and every script
that follows it, starts all nodes with the one token that `init` makes. To make that one an oracle's token would give the authority to any data node's machine, for a day.

To refuse plain tokens once the authority is a day old would spare only the older backups, and would refuse whoever runs `init --secrets-only` some days before the machines
are ready. A note of the founding outside the operator's folder is lost with the machine, which is when a backup is used. And no node can be asked: the true oracles are gone,
and the folder names no others.

**Fix.** The folder's contents are the same in both, but its files are not. `init` notes the inode and birth time of the authority's file as it makes it. Plain tokens earn the
authority only while those match, the file is under a day old, and no founding has ended. So the documented commands work unchanged, which demanding `token --oracle` of every
founder would have broken. Whoever copies the folder before founding, or waits over a day, is told to use that token.

**What remains.** An image of the operator's whole disk, taken before the founding and put back within that same day, is the first founding in every respect.

**Test.** `nor_to_impostors_at_every_address_from_a_backup_that_predates_the_founding`.
