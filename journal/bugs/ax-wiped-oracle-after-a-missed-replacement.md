# AX. An oracle with an empty disk could not rejoin while another had missed a replacement

Status: mended

**How it showed.** The first oracle was cut off while a fourth replaced the second. Then the third lost its disk. After the network healed, no oracle led again. No answer was wrong.

**Found by.** The simulator, when a change to its draws gave an old seed a new scenario.

**Cause.** An empty oracle needs two others to agree on its cluster. It knew of the first and the second, and the first knew of no more. Oracles compared their records only by asking those that they knew,
so the fourth asked the first, and was never asked back.

**Fix.** An oracle that is asked to compare asks the asker in its next round. Sending the record with the question would also do, but would add a second way for a record to arrive.

**Test.** `oracles::an_oracle_rejoins_with_an_empty_disk_while_another_has_missed_a_replacement`, with the planted bug `gossip-only-with-known-oracles`.
