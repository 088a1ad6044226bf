# Liquibase reads the same schema back from both servers.
read_back() {
  local url="jdbc:postgresql://$PGHOST:${PORTS[1]}/$PGDATABASE?sslmode=$PGSSLMODE&sslrootcert=$PGSSLROOTCERT"
  sql -f "$ROOT/tests/compat/applications/shop.sql"
  rm -f read.postgresql.sql
  java -cp 'target/dependency/*' liquibase.integration.commandline.LiquibaseCommandLine --analytics-enabled=false \
    --url "$url" --username "$PGUSER" --password "$PGPASSWORD" --changelog-file read.postgresql.sql generate-changelog >&2
  grep --invert-match '^--' read.postgresql.sql | sort
}

{
  echo '<project><modelVersion>4.0.0</modelVersion><groupId>check</groupId><artifactId>check</artifactId><version>1</version><dependencies>'
  printf '<dependency><groupId>%s</groupId><artifactId>%s</artifactId><version>%s</version></dependency>\n' \
    org.liquibase liquibase-core 4.31.1 info.picocli picocli 4.7.6 org.postgresql postgresql 42.7.5
  echo '</dependencies></project>'
} >pom.xml
mvn --batch-mode --quiet dependency:copy-dependencies
alike_on_both read_back
