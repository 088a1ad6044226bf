// River installs its schema, and two clients then work each job that was committed exactly once.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/riverqueue/river/rivertype"
)

const payments = 40

type Payment struct{ Number int }

func (Payment) Kind() string { return "payment" }

// A payment that is enqueued twice is still one job.
func (Payment) InsertOpts() river.InsertOpts {
	return river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}
}

type Payer struct {
	river.WorkerDefaults[Payment]
	pool *pgxpool.Pool
}

// Every tenth payment fails once. The others are recorded in the transaction that completes their job.
func (payer *Payer) Work(ctx context.Context, job *river.Job[Payment]) error {
	if job.Args.Number%10 == 0 && job.Attempt == 1 {
		return errors.New("the bank is busy")
	}
	return pgx.BeginFunc(ctx, payer.pool, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "INSERT INTO paid VALUES ($1)", job.Args.Number); err != nil {
			return err
		}
		_, err := river.JobCompleteTx[*riverpgxv5.Driver](ctx, tx, job)
		return err
	})
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func startClient(ctx context.Context, pool *pgxpool.Pool) *river.Client[pgx.Tx] {
	workers := river.NewWorkers()
	river.AddWorker(workers, &Payer{pool: pool})
	client := must(river.NewClient(riverpgxv5.New(pool), &river.Config{
		Queues:  map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}},
		Workers: workers,
	}))
	check(client.Start(ctx))
	return client
}

func enqueue(ctx context.Context, pool *pgxpool.Pool, client *river.Client[pgx.Tx]) {
	abandoned := must(pool.Begin(ctx))
	must(client.InsertTx(ctx, abandoned, Payment{Number: -1}, nil))
	check(abandoned.Rollback(ctx))

	var batch []river.InsertManyParams
	for number := range payments - 1 {
		batch = append(batch, river.InsertManyParams{Args: Payment{Number: number}})
	}
	must(client.InsertMany(ctx, batch))
	must(client.Insert(ctx, Payment{Number: payments - 1}, &river.InsertOpts{ScheduledAt: time.Now().Add(time.Second)}))
	if !must(client.Insert(ctx, Payment{Number: 1}, nil)).UniqueSkippedAsDuplicate {
		log.Fatal("a unique job was enqueued twice")
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	config := must(pgxpool.ParseConfig(""))
	// River retries no transaction.
	config.ConnConfig.RuntimeParams["default_transaction_isolation"] = "read committed"
	config.MaxConns = 16
	pool := must(pgxpool.NewWithConfig(ctx, config))
	must(must(rivermigrate.New(riverpgxv5.New(pool), nil)).Migrate(ctx, rivermigrate.DirectionUp, nil))
	must(pool.Exec(ctx, "CREATE TABLE paid (number int NOT NULL)"))

	first, second := startClient(ctx, pool), startClient(ctx, pool)
	enqueue(ctx, pool, first)
	completed := river.NewJobListParams().States(rivertype.JobStateCompleted).First(2 * payments)
	for len(must(second.JobList(ctx, completed)).Jobs) < payments {
		time.Sleep(100 * time.Millisecond)
	}
	check(first.Stop(ctx))
	check(second.Stop(ctx))

	// River's leader does this every night.
	must(pool.Exec(ctx, "REINDEX INDEX CONCURRENTLY river_job_args_index"))
	var rows, distinct, least int
	check(pool.QueryRow(ctx, "SELECT count(*), count(DISTINCT number), min(number) FROM paid").Scan(&rows, &distinct, &least))
	if rows != payments || distinct != payments || least != 0 {
		log.Fatalf("%d payments were made, of which %d differ, from number %d", rows, distinct, least)
	}
	fmt.Println("each job was worked once")
}
