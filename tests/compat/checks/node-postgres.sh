# The wallet in JavaScript. Its first address refuses every login, as a coordinator does that is cut off.
past_a_refusal() {
  local login="user=$PGUSER&sslmode=$PGSSLMODE&sslrootcert=$PGSSLROOTCERT"
  survives node wallet.js "postgresql://$PGHOST:$PGPORT/absent?$login"
}

take_example
npm ci
on_both past_a_refusal
