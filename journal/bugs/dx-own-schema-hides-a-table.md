# Dx. For the role `ledgerline`, a table called `nodes` or `shards` was hidden by the cluster's

Status: mended

**How it showed.** `CREATE TABLE nodes` succeeded, `SELECT * FROM nodes` then listed the cluster's nodes, and `INSERT` got `42809`.
That is the role as which a new cluster is first used.

**Cause.** The default search path begins with `"$user"`, and the schema that shows the cluster has the same name as that role.

**Fix.** `"$user"` never stands for that schema. A path may still name it outright.

**Test.** `tests/sql/ledgerline/cluster.slt`.

**Cost.** That role must write `ledgerline.nodes` too, as all others must and as the documents do.
