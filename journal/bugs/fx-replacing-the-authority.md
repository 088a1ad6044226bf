# Replacing the authority stopped nodes, and left the old password

**Found** by following the manual's steps with the flags that the README gives. Data nodes and oracles then exited, since their `--token-file` was of "another cluster".
A coordinator deleted its certificate and waited for ever. The new folder's password was refused, and the old one still worked, though it had lain beside the leaked key.

Three more faults were found by reading. Nothing warned of the end of an operator's own certificate. An expired `sql.crt` replaced a good one. One of X.509 version 1 was refused with no hint.

**Mended.**

- A node notes the authorities that it trusts whenever it renews under two, and ignores a token of one that it has outlived. Ignoring every foreign token was simpler, but that check is what catches a wrong `--dir`.
- `authority.pem` carries the first password's verifier, so the one file that the steps copy replaces both. A further step could have been forgotten, with nothing to show for it.
- Every certificate's dates are checked before it is taken up. An unfit `sql.crt` does not hold back a renewed `node.crt`, as it first would have.
- Each node warns ahead of each end, in its log and through `status`.

The tests are in `crates/ledgerline/tests/cluster/security/renewal.rs`.
