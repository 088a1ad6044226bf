# A Go job queue migrates, and passes the tests of its client.
tests() { TEST_DATABASE_URL=postgres:///$PGDATABASE ./river.test -test.run '^Test' -test.parallel 4; }

[[ -f go.mod ]] || go mod init check
go get -t github.com/riverqueue/river@v0.53.0
go test -c github.com/riverqueue/river
on_both tests
