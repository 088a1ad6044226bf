//! Gives each ticket to the client that became idle last, as PgBouncer and HikariCP reuse connections.
//!
//! A connection that is used again at once acknowledges its last reply with its next request. One that
//! rests for 40 ms sends a packet just for that.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::{Notify, oneshot};

use super::schedule::{Schedule, Ticket};

#[derive(Default)]
pub struct Pool {
    idle: Mutex<Idle>,
    became_idle: Notify,
}

#[derive(Default)]
struct Idle {
    clients: Vec<oneshot::Sender<Ticket>>,
    is_closed: bool,
}

impl Pool {
    /// Deals out tickets as they fall due, until there are no more.
    pub async fn deal(&self, schedule: &Schedule) {
        while let Some(ticket) = schedule.next_ticket().await {
            let _run_was_dropped = self.last_idle().await.send(ticket);
        }
        let mut idle = self.idle();
        idle.is_closed = true;
        idle.clients.clear();
    }

    pub async fn next_ticket(&self) -> Option<Ticket> {
        let (client, ticket) = oneshot::channel();
        Some(self.idle())
            .filter(|it| !it.is_closed)?
            .clients
            .push(client);
        self.became_idle.notify_one();
        ticket.await.ok()
    }

    async fn last_idle(&self) -> oneshot::Sender<Ticket> {
        loop {
            if let Some(client) = self.idle().clients.pop() {
                return client;
            }
            self.became_idle.notified().await;
        }
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("no client panicked")
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[tokio::test]
    async fn the_last_to_wait_is_served_first_and_no_ticket_of_a_backlog_is_lost() {
        let started = Instant::now() - Duration::from_secs(5);
        let schedule = Schedule::new(started, Some(Duration::from_secs(1)), Some(4));
        let pool = Pool::default();
        let take = async |most| {
            let mut numbers = Vec::new();
            while numbers.len() < most
                && let Some(ticket) = pool.next_ticket().await
            {
                numbers.push(ticket.number);
            }
            numbers
        };
        let dealt = tokio::join!(biased; take(1), take(9), pool.deal(&schedule));
        assert_eq!(dealt, (vec![1], vec![0, 2, 3], ()));
    }
}
