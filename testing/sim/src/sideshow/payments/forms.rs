//! One attempt at a payment, in any form. Each is right for a repeated id and for an overdraft.

use super::books::{Known, Payment, Row};
use super::{LOCK, Payments, READ, READ_COMMITTED};
use crate::client::{Replies, Reply, Request};
use crate::sideshow::{Halt, Stage, demand};

const UNIQUE_VIOLATION: &str = "23505";
const CHECK_VIOLATION: &str = "23514";
/// A commit that fails with any of these has certainly had no effect.
const REFUSALS: [&str; 4] = [UNIQUE_VIOLATION, CHECK_VIOLATION, "40001", "40P01"];

const BEGINS: [&str; 5] = [
    "BEGIN",
    "BEGIN",
    READ_COMMITTED,
    READ_COMMITTED,
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];
const ADD: &str = "UPDATE wallets SET balance = balance + $2, version = version + 1 WHERE id = $1";
const RETURNING: &str = " RETURNING balance, version";
const GUARD: &str = " AND balance + $2 >= 0";
const WRITE_BACK: &str = "UPDATE wallets SET balance = $2, version = $3 WHERE id = $1";
const INSERT: &str = "INSERT INTO payments VALUES ($1, $2, $3, $4)";
const IF_NEW: &str = " ON CONFLICT (id) DO NOTHING";
const ITEMISE: &str =
    "INSERT INTO legs (payment, wallet, amount) VALUES ($1, $2, $3), ($1, $4, $5) RETURNING id";
const IDEMPOTENT: &str = "WITH request AS (\
        INSERT INTO payments VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO NOTHING RETURNING id\
    ), low AS (\
        UPDATE wallets SET balance = balance + $6, version = version + 1 \
        WHERE id = $5 AND EXISTS (SELECT FROM request) RETURNING balance\
    ) \
    UPDATE wallets SET balance = balance + $8, version = version + 1 \
    WHERE id = $7 AND EXISTS (SELECT FROM low) RETURNING balance, version";
/// Ways to read a row that has just been written back, each of which must find the new values.
const REREADS: [&str; 4] = [
    READ,
    LOCK,
    "SELECT balance, version FROM wallets WHERE id + 0 = $1",
    "UPDATE wallets SET version = version WHERE id = $1 RETURNING balance, version",
];

enum Ending {
    Paid,
    Taken,
    Declined,
}

struct Attempt<'a, 'b> {
    show: &'a Payments,
    stage: &'a mut Stage<'b>,
    payment: Payment,
    begin: &'static str,
    /// As of its beginning.
    known: Known,
    /// What it has been told that it leaves in each wallet.
    left: [Option<Row>; 2],
}

impl Payments {
    pub(super) async fn pay(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (payment, form) = (self.books.next_payment(stage.random), stage.random.below(7));
        let mut attempt = Attempt {
            show: self,
            begin: stage.random.pick(&BEGINS),
            stage,
            payment,
            known: self.books.known(),
            left: [None; 2],
        };
        let ending = match form {
            _ if payment.is_itemised => attempt.whole().await,
            0 => attempt.whole().await,
            1 => attempt.idempotent().await,
            2 => attempt.guarded().await,
            3 | 4 => attempt.interactive().await,
            _ => attempt.orm().await,
        };
        let ending = match ending {
            Err(Halt::Failed(it)) if it.state() == Some(UNIQUE_VIOLATION) => Ending::Taken,
            Err(Halt::Failed(it)) if it.state() == Some(CHECK_VIOLATION) => Ending::Declined,
            ending => ending?,
        };
        match ending {
            Ending::Paid => self
                .books
                .note_paid(payment, attempt.left, &attempt.known)?,
            Ending::Taken => self.books.note_taken(payment),
            Ending::Declined => self.books.note_declined(payment)?,
        }
        if stage.client.in_transaction() {
            stage.client.execute("ROLLBACK").await?;
        }
        Ok(())
    }
}

impl Attempt<'_, '_> {
    async fn whole(&mut self) -> Result<Ending, Halt> {
        let [low, high] = self.updates();
        let mut requests = vec![self.begin.into(), low, high, self.insert("")];
        if self.payment.is_itemised {
            let parameters = [&[self.payment.id], self.payment.legs().as_flattened()].concat();
            requests.push(Request::new(ITEMISE, parameters));
        }
        requests.push("COMMIT".into());
        let replies = self.commit(&requests).await;
        // Answers that come before a failure must be true as well.
        for (leg, reply) in replies.succeeded.iter().skip(1).take(2).enumerate() {
            self.note_update(leg, reply)?;
        }
        let ids = replies.succeeded.get(4).map(|it| it.integers().concat());
        replies.last()?;
        (self.show.books).note_legs(self.payment, &ids.unwrap_or_default());
        Ok(Ending::Paid)
    }

    async fn idempotent(&mut self) -> Result<Ending, Halt> {
        let parameters = [&self.payment.row(), self.payment.legs().as_flattened()].concat();
        let request = Request::new(IDEMPOTENT, parameters);
        let reply = self.commit(&[request]).await.last()?;
        if reply.count() == 0 {
            self.show.books.note_commit_refused(self.payment);
            return Ok(Ending::Taken);
        }
        self.note_update(1, &reply)?;
        Ok(Ending::Paid)
    }

    async fn guarded(&mut self) -> Result<Ending, Halt> {
        let legs = self.payment.legs();
        let [low, high] = legs.map(|leg| Request::new([ADD, GUARD, RETURNING].concat(), leg));
        let requests = [self.begin.into(), self.insert(IF_NEW), low, high];
        let mut replies = self.show.send(self.stage, &requests).await;
        let answers = std::mem::take(&mut replies.succeeded);
        replies.last()?;
        let mut is_covered = true;
        for (leg, reply) in answers[2..].iter().enumerate() {
            match (reply.count(), legs[leg]) {
                (0, [_, ..0]) => is_covered = false,
                _ => self.note_update(leg, reply)?,
            }
        }
        match (answers[1].count(), is_covered) {
            (0, _) => Ok(Ending::Taken),
            (_, false) => Ok(Ending::Declined),
            (_, true) => self.commit_alone().await,
        }
    }

    async fn interactive(&mut self) -> Result<Ending, Halt> {
        self.show.run(self.stage, self.begin, &[]).await?;
        for (leg, update) in self.updates().into_iter().enumerate() {
            let reply = self.show.send(self.stage, &[update]).await.last()?;
            self.note_update(leg, &reply)?;
        }
        self.insert_and_commit().await
    }

    async fn orm(&mut self) -> Result<Ending, Halt> {
        let (show, random) = (self.show, self.stage.random);
        show.run(self.stage, self.begin, &[]).await?;
        // Without locks, only the snapshot keeps an update from being lost.
        let is_optimistic = self.begin != READ_COMMITTED && random.chance(0.3);
        let read = if is_optimistic { READ } else { LOCK };
        let mut rows = Vec::new();
        for [wallet, change] in self.payment.legs() {
            let row = Row::of(&show.run(self.stage, read, &[wallet]).await?)?;
            show.books.observe(wallet, row, &self.known)?;
            rows.push((wallet, row.after(change)));
        }
        if rows.iter().any(|(_, row)| row.balance < 0) {
            return Ok(Ending::Declined);
        }
        for (leg, (wallet, row)) in rows.into_iter().enumerate() {
            let update = match random.chance(0.3) {
                true => self.updates()[leg].clone(),
                false => Request::new(WRITE_BACK, [wallet, row.balance, row.version]),
            };
            let reply = show.send(self.stage, &[update]).await.last()?;
            self.note_update(leg, &reply)?;
            self.left[leg] = Some(row);
            if random.chance(0.1) {
                show.run(self.stage, "SAVEPOINT slip", &[]).await?;
                show.run(self.stage, WRITE_BACK, &[wallet, 0, 0]).await?;
                show.run(self.stage, "ROLLBACK TO slip", &[]).await?;
            }
            if random.chance(0.2) {
                let again = Row::of(
                    &show
                        .run(self.stage, random.pick(&REREADS), &[wallet])
                        .await?,
                )?;
                demand(again == row, || {
                    format!("wallet {wallet} was written as {row:?}, and read back as {again:?}")
                })?;
            }
        }
        self.insert_and_commit().await
    }

    fn updates(&self) -> [Request; 2] {
        let returning = self.stage.random.pick(&["", RETURNING, RETURNING]);
        (self.payment.legs()).map(|leg| Request::new([ADD, returning].concat(), leg))
    }

    fn insert(&self, clause: &str) -> Request {
        Request::new([INSERT, clause].concat(), self.payment.row())
    }

    /// Whether or not the attempt commits, the row that it started from was a committed one.
    fn note_update(&mut self, leg: usize, reply: &Reply) -> Result<(), Halt> {
        let [wallet, change] = self.payment.legs()[leg];
        demand(reply.count() == 1, || {
            format!("{reply:?} for wallet {wallet}")
        })?;
        if reply.rows.is_empty() {
            return Ok(());
        }
        let row = Row::of(reply)?;
        self.left[leg] = Some(row);
        (self.show.books).observe(wallet, row.before(change), &self.known)
    }

    async fn insert_and_commit(&mut self) -> Result<Ending, Halt> {
        let insert = self.insert("");
        self.show.send(self.stage, &[insert]).await.last()?;
        self.commit_alone().await
    }

    async fn commit_alone(&mut self) -> Result<Ending, Halt> {
        self.commit(&["COMMIT".into()]).await.last()?;
        Ok(Ending::Paid)
    }

    /// Sends requests that end in a commit.
    async fn commit(&mut self, requests: &[Request]) -> Replies {
        self.show.books.note_commit_asked(self.payment);
        let replies = self.show.send(self.stage, requests).await;
        let state = replies.failure.as_ref().and_then(|it| it.state());
        if state.is_some_and(|state| REFUSALS.contains(&state)) {
            self.show.books.note_commit_refused(self.payment);
        }
        replies
    }
}
