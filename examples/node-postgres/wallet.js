// Tellers move money at once, each transfer exactly once, and then the books are checked.
//
// usage: node wallet.js URL...

import { randomInt, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";

const ACCOUNTS = 20;
const TELLERS = 8;
const TRANSFERS_EACH = 100;
const MAX_ATTEMPTS = 50;

// A conflict, a deadlock, an overload, and a commit whose outcome is unknown.
const WORTH_A_RETRY = ["40001", "40P01", "53000", "40003"];
const SHUTTING_DOWN = "57P01";
const CHECK_VIOLATION = "23514";

function randomTransfer() {
  const payer = randomInt(ACCOUNTS) + 1;
  const payee = ((payer + randomInt(ACCOUNTS - 1)) % ACCOUNTS) + 1;
  return { id: randomUUID(), payer, payee, amount: (randomInt(1, 5001) / 100).toFixed(2) };
}

/** Makes the transfer unless an earlier attempt did, so it is always safe to call again. */
async function pay(client, { id, payer, payee, amount }) {
  await client.query("BEGIN");
  try {
    const recorded = await client.query(
      `INSERT INTO transfers (id, payer, payee, amount) VALUES ($1, $2, $3, $4)
       ON CONFLICT (id) DO NOTHING`,
      [id, payer, payee, amount],
    );
    if (recorded.rowCount === 1) {
      // Taking accounts in order avoids deadlocks.
      const legs = [[payer, `-${amount}`], [payee, amount]].sort(([a], [b]) => a - b);
      for (const leg of legs) {
        await client.query("UPDATE accounts SET balance = balance + $2 WHERE id = $1", leg);
      }
    }
  } catch (error) {
    await client.query("ROLLBACK");
    throw error;
  }
  await client.query("COMMIT");
}

/** Holds one connection, and turns to the next server when that is lost. */
class Teller {
  constructor(urls, first) {
    this.urls = urls;
    this.server = first;
  }

  async connection() {
    if (!this.client) {
      const client = new pg.Client(this.urls[this.server++ % this.urls.length]);
      client.on("error", () => {}); // The next query reports it.
      await client.connect();
      this.client = client;
    }
    return this.client;
  }

  async hangUp() {
    await this.client?.end();
    this.client = undefined;
  }

  async retrying(work) {
    for (let attempt = 1; ; attempt++) {
      try {
        return await work(await this.connection());
      } catch (error) {
        const isLost = !this.client || !(error instanceof pg.DatabaseError) || error.code === SHUTTING_DOWN;
        if (attempt === MAX_ATTEMPTS || !(isLost || WORTH_A_RETRY.includes(error.code))) throw error;
        if (isLost) await this.hangUp();
      }
      await sleep(Math.random() * Math.min(2 * 2 ** attempt, 1000));
    }
  }

  /** Returns the ids of the transfers that were paid. The others lacked the funds. */
  async serve() {
    const paid = [];
    for (const transfer of Array.from({ length: TRANSFERS_EACH }, randomTransfer)) {
      try {
        await this.retrying((client) => pay(client, transfer));
        paid.push(transfer.id);
      } catch (error) {
        if (error.code !== CHECK_VIOLATION) throw error;
      }
    }
    return paid;
  }
}

async function booksAgree(client, paid) {
  const { rows: [found] } = await client.query(
    `SELECT count(*)::int AS recorded, count(*) FILTER (WHERE id = ANY ($1))::int AS ours,
       (SELECT count(*)::int FROM discrepancies) AS wrong
     FROM transfers`,
    [paid],
  );
  return found.recorded === paid.length && found.ours === paid.length && found.wrong === 0;
}

const urls = process.argv.slice(2);
if (urls.length === 0) throw new Error("usage: node wallet.js URL...");

const tellers = Array.from({ length: TELLERS }, (_, number) => new Teller(urls, number));
const paid = (await Promise.all(tellers.map((teller) => teller.serve()))).flat();
if (!(await tellers[0].retrying((client) => booksAgree(client, paid)))) {
  throw new Error("the books are wrong");
}
console.log(`${paid.length} of ${TELLERS * TRANSFERS_EACH} transfers paid, and the books agree`);
await Promise.all(tellers.map((teller) => teller.hangUp()));
