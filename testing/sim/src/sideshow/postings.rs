//! Transfers as a wallet writes them: numbered postings with foreign keys, an outbox that is indexed
//! by status, and a turnover that every transfer adds to.
//!
//! A posting is numbered under its purse's lock. So whoever has seen one of a purse's postings, or has
//! drawn a number under that lock, has seen all that the purse will ever have with lower numbers.

use std::cell::RefCell;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Failure, Protocol, Reply, Request};

pub const POSTINGS: Bill = Bill {
    name: "postings",
    catches: &[],
    make: |random| {
        Box::new(Wallet {
            purses: random.pick(&[2, 4, 12]),
            protocol: random.pick(&[Protocol::Simple, Protocol::Extended, Protocol::Prepared]),
            sightings: RefCell::default(),
            acknowledged: RefCell::default(),
        })
    },
};

const SCHEMA: &str = "
    CREATE TABLE purses (id bigint PRIMARY KEY, cents bigint CHECK (cents >= 0));
    CREATE TABLE coins (id bigint PRIMARY KEY);
    CREATE TABLE postings (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        purse bigint REFERENCES purses, coin bigint REFERENCES coins ON DELETE SET NULL,
        cents bigint, at timestamptz DEFAULT now());
    CREATE INDEX ON postings (purse, at);
    CREATE TABLE letters (id bigserial PRIMARY KEY, status text DEFAULT 'new', cents bigint);
    CREATE INDEX ON letters (status, id);
    CREATE TABLE turnover (id int PRIMARY KEY, total bigint, held bigint, at timestamptz,
        CHECK (total >= held));
    ALTER TABLE turnover ALTER total SET (reservable = true), ALTER held SET (reservable = true);
    INSERT INTO coins VALUES (1);
    INSERT INTO turnover VALUES (1, 0, 0)";
const OPENING_CENTS: i64 = 30;
const LEVELS: [&str; 5] = [
    "",
    "ISOLATION LEVEL READ COMMITTED",
    "ISOLATION LEVEL READ COMMITTED",
    "ISOLATION LEVEL REPEATABLE READ",
    "ISOLATION LEVEL SERIALIZABLE",
];
/// An overdraft; a coin that is withdrawn for the moment.
const EXCUSES: [&str; 2] = ["23514", "23503"];

struct Wallet {
    purses: u64,
    protocol: Protocol,
    sightings: RefCell<Vec<Sighting>>,
    /// The postings of the transfers that are known to have committed.
    acknowledged: RefCell<Vec<i64>>,
}

/// A purse had so many postings, and can get no more with numbers up to `through`.
#[derive(Debug)]
struct Sighting {
    purse: i64,
    through: i64,
    count: i64,
}

impl Wallet {
    fn any_purse(&self, random: &Random) -> i64 {
        random.within(1..=self.purses).cast_signed()
    }

    fn statements_of_a_transfer(&self, random: &Random) -> Vec<Request> {
        let (payer, cents) = (self.any_purse(random), random.within(1..=9).cast_signed());
        let mut legs = [[payer, -cents], [payer % self.purses as i64 + 1, cents]];
        legs.sort_unstable();
        let [pay, pay_other] =
            legs.map(|it| Request::new("UPDATE purses SET cents = cents + $2 WHERE id = $1", it));
        let posting = "INSERT INTO postings (purse, coin, cents) VALUES ($1, 1, $2) RETURNING id";
        let [post, post_other] = legs.map(|it| Request::new(posting, it));
        let mut all = match random.chance(0.5) {
            true => vec![pay, pay_other, post, post_other],
            false => vec![pay, post, pay_other, post_other],
        };
        let letter = Request::new("INSERT INTO letters (cents) VALUES ($1)", [cents]);
        all.insert(random.below(all.len() + 1), letter);
        let count = "UPDATE turnover SET total = total + $1, at = now() WHERE id = 1";
        all.insert(all.len() - random.below(2), Request::new(count, [cents]));
        all.insert(
            0,
            Request::new(format!("BEGIN {}", random.pick(&LEVELS)), []),
        );
        all.push(Request::new("COMMIT", []));
        all
    }

    async fn transfer(&self, stage: &mut Stage<'_>) -> Result<(), Failure> {
        let (all, mut numbers) = (self.statements_of_a_transfer(stage.random), Vec::new());
        let at_a_time = stage
            .random
            .pick(&[1, all.len() - 1, 99, 99, 99, 99, 99, 99]);
        for batch in all.chunks(at_a_time) {
            let replies = stage.client.send(batch, self.protocol).await;
            numbers.extend(replies.succeeded.iter().flat_map(Reply::integers).flatten());
            replies.last()?;
        }
        self.acknowledged.borrow_mut().extend(numbers);
        Ok(())
    }

    async fn draw_under_a_lock(&self, stage: &mut Stage<'_>) -> Result<(), Failure> {
        let purse = self.any_purse(stage.random);
        let look = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM purses WHERE id = {purse} FOR SHARE;
             SELECT {purse}, nextval('postings_id_seq'), count(*) FROM postings WHERE purse = {purse}"
        );
        let seen = stage.client.execute(&look).await?;
        stage.client.execute("COMMIT").await?;
        self.note(&seen);
        Ok(())
    }

    fn note(&self, seen: &Reply) {
        let sightings = seen.integers().into_iter().map(|row| Sighting {
            purse: row[0],
            through: row[1],
            count: row[2],
        });
        self.sightings.borrow_mut().extend(sightings);
    }

    async fn audit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let poll = "SELECT purse, max(id), count(*) FROM postings GROUP BY purse";
        self.note(&stage.client.execute(poll).await?);
        let flaws = format!(
            "SELECT (SELECT count(*) FROM purses p WHERE cents <> {OPENING_CENTS} +
                        (SELECT coalesce(sum(cents), 0) FROM postings WHERE purse = p.id)),
                 (SELECT count(*) FROM postings) -
                     2 * (SELECT count(*) FROM letters WHERE status IN ('new', 'sent')),
                 (SELECT count(*) FROM postings WHERE coin IS NOT NULL AND coin NOT IN (TABLE coins)),
                 total - (SELECT coalesce(sum(cents), 0) FROM letters), least(total - held, 0)
             FROM turnover"
        );
        let flaws = stage.client.execute(&flaws).await?.integers();
        demand(flaws == [[0; 5]], || {
            format!("the books are out by {flaws:?}")
        })
    }

    async fn take_turn(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let send = "UPDATE letters SET status = 'sent' WHERE id IN (SELECT id FROM letters \
                    WHERE status = 'new' ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED)";
        let reissue = "INSERT INTO coins VALUES (1) ON CONFLICT DO NOTHING";
        match stage.random.below(24) {
            0..=1 => self.draw_under_a_lock(stage).await?,
            2 => drop(stage.client.execute(send).await?),
            3 => {
                stage
                    .client
                    .execute("DELETE FROM coins WHERE id = 1")
                    .await?;
                self.audit(stage).await?;
                stage.client.execute(reissue).await?;
            }
            4 => drop(stage.client.execute(reissue).await?),
            5..=6 => {
                let cents = stage.random.pick(&[-20, 20, 60, 200]);
                let hold = format!("UPDATE turnover SET held = held + {cents} WHERE id = 1");
                stage.client.execute(&hold).await?;
            }
            _ => {
                self.transfer(stage).await?;
                self.audit(stage).await?;
            }
        }
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sideshow for Wallet {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        stage.client.execute(SCHEMA).await?;
        let purses = self.purses;
        let fill =
            format!("INSERT INTO purses SELECT generate_series(1, {purses}), {OPENING_CENTS}");
        stage.client.execute(&fill).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match self.take_turn(stage).await {
            Err(Halt::Failed(failure)) if EXCUSES.map(Some).contains(&failure.state()) => {
                stage.client.execute("ROLLBACK").await?;
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.audit(stage).await?;
        let postings = stage.client.execute("SELECT purse, id FROM postings");
        let postings = postings.await?.integers();
        for seen in &*self.sightings.borrow() {
            let is_covered = |it: &&Vec<i64>| it[0] == seen.purse && it[1] <= seen.through;
            let count = postings.iter().filter(is_covered).count() as i64;
            demand(count == seen.count, || format!("{seen:?} grew to {count}"))?;
        }
        for number in &*self.acknowledged.borrow() {
            let is_there = postings.iter().any(|it| it[1] == *number);
            demand(is_there, || format!("posting {number} is lost"))?;
        }
        Ok(())
    }
}
