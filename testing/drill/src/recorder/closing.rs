//! The last look at the database, once the load has stopped.

use std::time::Instant;

use workload::connection::Error;
use workload::{Histogram, Session, TcpConnection, quillpay};

use super::tables::{BALANCE, LISTS, Layout, STATEMENTS};
use super::{Scene, TIMEOUT, lists};
use crate::record::{Closing, Wear};

const WEAR_READS: usize = 200;

pub async fn take(scene: &Scene, postings: &[quillpay::Record]) -> anyhow::Result<Closing> {
    let mut session = Session::new(&scene.target, 0, STATEMENTS);
    let began = scene.clock.now();
    let lists = session.persist(TIMEOUT, read_lists).await?;
    let span = scene.clock.since(began);
    let progress = quillpay::progress_bar("Reconciling the ledger");
    let ledger = quillpay::verify(&scene.target, postings, &progress).await?;
    let wear = session.persist(TIMEOUT, async |connection| {
        measure_wear(connection, &scene.layout).await
    });
    Ok(Closing {
        span,
        lists,
        postings: ledger.acknowledged,
        wrong_in_ledger: ledger.wrong_answers,
        wear: wear.await?,
    })
}

async fn read_lists(connection: &mut TcpConnection) -> Result<Vec<Vec<i64>>, Error> {
    let all = "SELECT elements FROM drill_lists ORDER BY id";
    let rows = connection.query(all).await?.rows;
    let lists = rows.iter().map(|row| lists::parse(row.first()?.as_ref()?));
    let lists: Vec<_> = lists.flatten().collect();
    match lists.len() as i64 {
        LISTS => Ok(lists),
        found => Err(Error::Unexpected(format!("{found} of {LISTS} lists"))),
    }
}

/// Reads the two rows by turns, so that whatever else the machine is doing slows both alike.
async fn measure_wear(connection: &mut TcpConnection, layout: &Layout) -> Result<Wear, Error> {
    let mut read = async |row, costs: &mut Histogram| {
        let began = Instant::now();
        connection.enqueue(&BALANCE, &[row])?;
        let [balance] = connection.sync().await?.integers()?;
        costs.record(began.elapsed());
        Ok::<_, Error>(balance)
    };
    let (mut worn, mut fresh) = (Histogram::default(), Histogram::default());
    // Each version of the worn row added one to it.
    let mut versions = 0;
    for _ in 0..WEAR_READS {
        versions = read(layout.pairs[0][0], &mut worn).await?;
        read(layout.fresh, &mut fresh).await?;
    }
    Ok(Wear {
        versions: versions.unsigned_abs(),
        worn_ms: worn.percentiles().p50_ms,
        fresh_ms: fresh.percentiles().p50_ms,
    })
}
