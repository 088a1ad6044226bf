# dbt builds a seed, a view, a table, an incremental model and a snapshot, and then brings them up to date.
# It runs only on Ledgerline, since each start of dbt takes several seconds.
build_twice() {
  dbt build --quiet
  echo 4,2,5 >>seeds/entries.csv
  dbt build --quiet
  holds "array_agg(id ORDER BY id) = '{1,3,4}' FROM books.posted"
  holds "array_agg(balance ORDER BY balance) = '{55,60,70}' FROM books.balance_history"
}

take_example
enter_python
on ledgerline build_twice
