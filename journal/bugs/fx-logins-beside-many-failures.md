# Fx. A wrong password waits for more than 1 s if over 25 connections from its address keep failing

Status: open

**How it showed.** With 120 connections that retry a stale password, each is refused after about 5 s. Past 250, any attempt from that
address at that role may get `53300`. The promise is `28P01`, after at most 1 s.

**Cause.** [The bound on guesses](f17-many-connections-bought-guesses.md) gives an address 25 verdicts a second at one role.

**What was tried.** [A right password no longer queues](fx-right-password-queued.md). No design keeps both that bound and the rest of
the promise. If N connections are each refused within a second and try again, their address is told of N wrong passwords a second. So for N
above the bound, some refusal must be later than that, or some attempt go unjudged, unless a retry can be told from a guess. It cannot:

- A proof by SCRAM is mixed with the client's own nonce. Two proofs of one wrong password have nothing in common that the server can see.
- Nor can it recognise a role's former password, since the client works out its proof with the new salt.
- To exempt an address that has logged in would exempt the very hosts that an intruder is likeliest to share.
- To give `28P01` to an attempt that goes unjudged would keep the promise's words, by telling a client that its right password is wrong.
- To give `53300` whenever the queue is over a second long would bound every wait. But a right password would then be turned away beside 25 failing connections, and not 250.
- A wait before the exchange would hold up the right password too.
- Keeping a role's salt and former key when its password changes would let the former password be recognised. But `psql`'s `\password` brings its own salt,
  a password that was never right would still count, and a prompt refusal would tell a guesser the former password.
- Asking a swamped address for its password in the clear, under TLS, would tell a retry from a guess. But it gives up what SCRAM is for, and clients that require channel binding would refuse.

Without the bound one address gets some 2,000 guesses a second, which is worse.

**Test.** `./dev known-bugs a_wrong_password`.

**For users.** After changing a password, stop the processes that still have the old one. Other addresses are not slowed.
