# A Node.js job queue runs its migrations, and its worker runs a job.
tour() {
  graphile-worker --schema-only
  sql -c "SELECT FROM graphile_worker.add_job('pay', '{\"amount\": 5}')"
  PGPORT=${PORTS[1]} graphile-worker --once | grep 'paid 5'
  holds 'count(*) = 0 FROM graphile_worker.jobs'
}

enter_node graphile-worker@0.17.3
mkdir -p tasks
echo "module.exports = ({ amount }) => console.log('paid', amount)" >tasks/pay.js
on_both tour
