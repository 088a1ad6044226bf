# Letting formats evolve

Messages and stored structs are postcard, which has no field tags, and a frame's version had to match exactly. So no release could ever run beside another.

| option | verdict |
|---|---|
| Tagged fields everywhere, as protobuf has | Not built. It rewrites every stored command, and an old replica still cannot apply a new kind of command. |
| Negotiate a version on each link | Not built. A log entry outlives its link, and reaches replicas by way of others. |
| One version for the cluster, in the map, as CockroachDB has | **Chosen.** Each frame also begins with its sender's range, for one more byte, so that builds with nothing in common name each other. |

The stored map could take no new field, so the version is a further variant of the one that says whether the cluster is established.
A cluster that was never upgraded is at version 4 and logs nothing, which left every seed's timing as it was.

The leader asks each node, since oracles send it no heartbeats. A silent coordinator does not hold an upgrade up, and is refused if it returns too old.

This release supports only version 4, so the tests stand a wider range in for a later release. They show the gate, and not two encodings side by side.
Log commands are still numbered by position. The pinned disks of `crates/node/tests/stories` are what notices a change.
