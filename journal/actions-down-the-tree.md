# Each action goes down the tree

Partitions followed their parent by the difference between its versions before and after a statement. That spared each action from knowing of partitions.
But a difference does not show an action that leaves the parent as it was, the order of two actions, or which rights an action needs.
Those were [G4](bugs/g4-dropped-trigger-still-fires.md), [G6](bugs/g6-old-rows-get-the-later-default.md), [J3](bugs/j3-only-on-a-parent.md), [L6](bugs/l6-parent-reaches-others-partitions.md) and [some more](bugs/jx-partitions-keep-their-own.md).

| option | verdict |
|---|---|
| Take the difference after each action, and look for removals too | Mends the order. `ENABLE TRIGGER` and `DROP DEFAULT` still show no difference. |
| Keep no copies, and look up the parent's parts when writing | A partition may have its own default, and its own firing for a trigger. It would also change what is stored. |
| **Apply each action to the descendants, as PostgreSQL does** | Chosen. `partition/alter.rs` matches every action with no wildcard, so a new one must say how it descends. |

A new index, constraint or trigger is copied as it was bound, and not bound again, so that it means the same in each partition. Other actions are run again by name.
At the end of a statement nothing is handed down any more. The tree is only checked, and its bounds worked out.

Nothing that is stored has changed, so this does not wait for a cluster version. The options were compared by reasoning, and not measured.
