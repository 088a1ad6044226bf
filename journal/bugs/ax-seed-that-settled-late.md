# AX. A seed said that replicas differed, while the balancer was still at work

Status: no bug; the harness is mended

**How it showed.** `./dev sim --seed 1799214126095823` fails at `aed15c83`, as at `c406c3e0`, with "the healed cluster does not settle: the replicas of group 16 differ".

**Found by.** The simulator, in one of about 20,000 fresh seeds.

**Cause.** The simulator takes a cluster to be at rest once its map has stood still for a while, 2.5 s in this seed, and then gives it 20 s to settle. Here the map's leader and two shards' leaders handed over
between two waves of splits, and the pause was 3 s. The balancer went on splitting for 18 s more, since the seed's shards may hold only 1,000 bytes. So the shards' horizons were still advancing when the time ran out.
The replicas had applied the same entries, and differed in one record, that of the horizon and the other bounds, which each saves in its own time. No row differed.
In a trial with a longer wait, the cluster settled 0.9 s past the limit, and passed every check.

**Fix.** The time to settle counts from the map's last change, within the same total. With that, the seed passes at `aed15c83`.
