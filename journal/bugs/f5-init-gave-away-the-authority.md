# F5. A rerun of `init` gave the authority's key to a plain token

Status: mended

**How it showed.** With one oracle stopped, a node with a plain token waited at its address. `init`, run again, gave it
`authority.pem`, and only then found the cluster founded.

**Cause.** `init` enrolled whoever waited at an oracle's address before it asked the cluster anything.

**Fix.** It asks first, and enrols nobody if any oracle knows of a cluster. Since all the true oracles may be down, it also leaves
a file `founded` in the operator's folder, and heeds that. And since the folder may be a backup from before that, a plain token that is made once the file
exists says so, and `init` gives its holder nothing. Only the tokens that were made for the founding, which last a day, or from such a backup, can still earn the authority
that way, and [only at every oracle's address at once](fx-init-trusted-a-lone-oracle.md).

**Test.** `security::joining::init_gives_no_plain_token_the_authority_of_a_founded_cluster`.

**Cost.** To found a new cluster with an old folder of credentials, that file must be deleted. The error says so. Its oracles need tokens that were made afterwards, or an oracle's.
