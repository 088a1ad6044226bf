# The manual's page on change feeds prints what it shows, with pg_recvlogical and a PostgreSQL subscriber.
blocks() { sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{/^\`\`\`/!p}" "$ROOT/docs/developing/change-feeds.md"; }

export WAREHOUSE="port=$POSTGRES_PORT dbname=change_feeds"
on postgres true
on ledgerline bash -euxo pipefail -c "$(blocks sh)" >printed
blocks text >shown
grep --fixed-strings --line-regexp --file shown printed | diff -u shown -
