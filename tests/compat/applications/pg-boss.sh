# A Node.js job queue installs its partitioned schema, and a job is sent, fetched and completed.
enter_node pg-boss@10.4.2
cat >tour.mjs <<'JAVASCRIPT'
import PgBoss from 'pg-boss'

const boss = await new PgBoss({}).start()
await boss.createQueue('pay')
await boss.send('pay', { amount: 5 })
const [job] = await boss.fetch('pay')
await boss.complete('pay', job.id)
await boss.maintain()
console.log(job.data, (await boss.getJobById('pay', job.id)).state)
await boss.stop()
JAVASCRIPT
alike_on_both node tour.mjs
