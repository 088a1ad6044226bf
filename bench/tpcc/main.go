// Runs go-tpc's TPC-C, with its own loader, transactions and consistency checks, against anything
// that speaks PostgreSQL's protocol.
package main

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lib/pq"
	"github.com/pingcap/go-tpc/pkg/workload"
	"github.com/pingcap/go-tpc/tpcc"
)

var (
	warehouses = flag.Int("warehouses", 4, "how many warehouses")
	threads    = flag.Int("threads", 16, "how many terminals, which never stop to think")
	duration   = flag.Duration("time", 30*time.Second, "how long to run")
	isolation  = flag.String("isolation", "read committed", "read committed, repeatable read, serializable, or default to name none")
)

var levels = map[string]sql.IsolationLevel{
	"default":         sql.LevelDefault,
	"read committed":  sql.LevelReadCommitted,
	"repeatable read": sql.LevelRepeatableRead,
	"serializable":    sql.LevelSerializable,
}

func main() {
	flag.Parse()
	level, isKnown := levels[*isolation]
	if !isKnown {
		log.Fatalf("no such isolation level: %s", *isolation)
	}
	actions := flag.Args()
	if len(actions) == 0 {
		actions = []string{"prepare", "run", "check", "cleanup"}
	}
	connector, err := pq.NewConnector("")
	must(err)
	load, err := tpcc.NewWorkloader(sql.OpenDB(translatingConnector{connector}), &tpcc.Config{
		Threads: *threads, Warehouses: *warehouses, Parts: 1, Isolation: int(level),
		MaxMeasureLatency: time.Minute,
	})
	must(err)
	for _, action := range actions {
		start := time.Now()
		switch action {
		case "prepare":
			onEachThread(load, load.Prepare)
			onEachThread(load, load.CheckPrepare)
		case "run":
			run(load)
		case "check":
			onEachThread(load, load.Check)
		case "cleanup":
			onEachThread(load, load.Cleanup)
		default:
			log.Fatalf("no such action: %s", action)
		}
		fmt.Printf("%s: done in %.1f s\n", action, time.Since(start).Seconds())
	}
}

// A conflict is counted, and its terminal goes on. Any other error ends the run.
func run(load workload.Workloader) {
	var conflicts atomic.Int64
	end := time.Now().Add(*duration)
	onEachThread(load, func(ctx context.Context, thread int) error {
		for time.Now().Before(end) {
			if err := load.Run(ctx, thread); isConflict(err) {
				conflicts.Add(1)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	load.OutputStats(true)
	fmt.Printf("conflicts: %d\n", conflicts.Load())
}

func onEachThread(load workload.Workloader, work func(context.Context, int) error) {
	var all sync.WaitGroup
	for thread := range *threads {
		all.Go(func() {
			ctx := load.InitThread(context.Background(), thread)
			defer load.CleanupThread(ctx, thread)
			must(work(ctx, thread))
		})
	}
	all.Wait()
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
