// Tellers move money at once, each transfer exactly once, and then the books are checked.
//
// usage: go run . URL...
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	accounts       = 20
	tellers        = 8
	transfersEach  = 100
	maxAttempts    = 50
	checkViolation = "23514"
)

// A conflict, a deadlock, an overload, and a commit whose outcome is unknown.
var worthARetry = []string{"40001", "40P01", "53000", "40003"}

type transfer struct {
	id           uuid.UUID
	payer, payee int
	cents        int64
}

func randomTransfer() transfer {
	order := rand.Perm(accounts)
	return transfer{uuid.New(), order[0] + 1, order[1] + 1, rand.Int64N(5000) + 1}
}

func money(cents int64) pgtype.Numeric {
	return pgtype.Numeric{Int: big.NewInt(cents), Exp: -2, Valid: true}
}

// pay makes the transfer unless an earlier attempt did, so it is always safe to call again.
func (t transfer) pay(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		recorded, err := tx.Exec(ctx, `
			INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4)
			ON CONFLICT (id) DO NOTHING`, t.id, t.payer, t.payee, money(t.cents))
		if err != nil || recorded.RowsAffected() == 0 {
			return err
		}
		// Taking accounts in order avoids deadlocks. Both updates go in one round trip.
		change := map[int]int64{t.payer: -t.cents, t.payee: t.cents}
		var legs pgx.Batch
		for _, id := range []int{min(t.payer, t.payee), max(t.payer, t.payee)} {
			legs.Queue("UPDATE accounts SET balance = balance + $2 WHERE id = $1", id, money(change[id]))
		}
		return tx.SendBatch(ctx, &legs).Close()
	})
}

// A teller holds one connection, and turns to the next server when that is lost.
type teller struct {
	urls   []string
	server int
	conn   *pgx.Conn
}

type work func(context.Context, *pgx.Conn) error

func (t *teller) isLost() bool { return t.conn == nil || t.conn.IsClosed() }

func (t *teller) try(ctx context.Context, do work) (err error) {
	if t.isLost() {
		t.server++
		if t.conn, err = pgx.Connect(ctx, t.urls[t.server%len(t.urls)]); err != nil {
			return err
		}
	}
	return do(ctx, t.conn)
}

func (t *teller) retrying(ctx context.Context, do work) error {
	for attempt := 1; ; attempt++ {
		err := t.try(ctx, do)
		mayRetry := t.isLost() || slices.Contains(worthARetry, sqlState(err))
		if err == nil || attempt == maxAttempts || !mayRetry {
			return err
		}
		time.Sleep(rand.N(2 * time.Millisecond << min(attempt, 9)))
	}
}

func sqlState(err error) string {
	var fromServer *pgconn.PgError
	if errors.As(err, &fromServer) {
		return fromServer.Code
	}
	return ""
}

// serve returns the ids of the transfers that were paid. The others lacked the funds.
func (t *teller) serve(ctx context.Context) (paid []uuid.UUID) {
	for range transfersEach {
		next := randomTransfer()
		if err := t.retrying(ctx, next.pay); err == nil {
			paid = append(paid, next.id)
		} else if sqlState(err) != checkViolation {
			log.Fatal(err)
		}
	}
	return paid
}

func checkBooks(paid []uuid.UUID) work {
	return func(ctx context.Context, conn *pgx.Conn) error {
		var recorded, ours, wrong int
		err := conn.QueryRow(ctx, `
			SELECT count(*), count(*) FILTER (WHERE id = ANY ($1)), (SELECT count(*) FROM discrepancies)
			FROM transfers`, paid).Scan(&recorded, &ours, &wrong)
		if err == nil && (recorded != len(paid) || ours != len(paid) || wrong != 0) {
			return errors.New("the books are wrong")
		}
		return err
	}
}

func main() {
	ctx, urls := context.Background(), os.Args[1:]
	if len(urls) == 0 {
		log.Fatal("usage: go run . URL...")
	}
	var shift sync.WaitGroup
	paidBy := make([][]uuid.UUID, tellers)
	for number := range tellers {
		shift.Go(func() { paidBy[number] = (&teller{urls: urls, server: number}).serve(ctx) })
	}
	shift.Wait()

	paid, auditor := slices.Concat(paidBy...), teller{urls: urls}
	if err := auditor.retrying(ctx, checkBooks(paid)); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d of %d transfers paid, and the books agree\n", len(paid), tellers*transfersEach)
}
