# go-tpc loads a warehouse, runs TPC-C for a moment, and passes its own consistency checks.
on ledgerline "$ROOT/bench/tpcc/run" -warehouses 1 -threads 4 -time 10s
