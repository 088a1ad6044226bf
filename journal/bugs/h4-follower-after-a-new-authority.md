# H4. After the authority was replaced, a follower copied nothing and said nothing

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** The cluster was healthy and the follower ran, but its backup never got further.

**Cause.** A command read its credentials once, and made itself a certificate for 30 days. A follower took every failed handshake for an outage, and waited in silence.

**Fix.** A command reads the operator's folder and certifies itself anew before a connection, at most once a second. Doing so only after a failure would not serve: under TLS 1.3 a client's handshake succeeds before its own certificate is judged. Apart from that, a follower warns once it has reported no progress for 10 s, whatever the cause, and again whenever that time doubles.

**Test.** The case `a_follower_goes_on_once_the_authority_has_been_replaced`, and `backups::following::a_follower_says_when_it_gets_no_further_and_goes_on_when_it_can`.
