//! Deals a coordinator's clients among its threads. The first takes none, unless it is alone.

use std::convert::Infallible;
use std::{io, thread};

use node::Front;
use tls::Credentials;
use tokio::sync::mpsc;

use crate::sql_port::{Client, SqlPort};

/// Clients that may wait for one thread to pick them up. Then accepting waits.
const MAX_WAITING_CLIENTS: usize = 1024;

pub async fn deal_clients(
    mut port: SqlPort,
    own: pgwire::Service,
    front: &Front,
    threads: usize,
) -> anyhow::Result<Infallible> {
    let others = (1..threads).map(|_| start_thread(front.clone(), port.credentials()));
    let others: Vec<_> = others.collect::<io::Result<_>>()?;
    loop {
        if others.is_empty() {
            port.next().await?.hand_to(&own);
        }
        for other in &others {
            let sent = other.send(port.next().await?).await;
            sent.map_err(|_| anyhow::anyhow!("a thread that serves clients has ended"))?;
        }
    }
}

fn start_thread(
    front: Front,
    credentials: Option<Credentials>,
) -> io::Result<mpsc::Sender<Client>> {
    let (door, mut clients) = mpsc::channel::<Client>(MAX_WAITING_CLIENTS);
    let serve = async move |host| {
        let service = front.open(&host);
        while let Some(client) = clients.recv().await {
            client.hand_to(&service);
        }
        // The coordinator is stopping, and its clients must outlast its port.
        std::future::pending::<()>().await;
    };
    thread::Builder::new().name("clients".into()).spawn(|| {
        host::run(credentials, serve)
            .unwrap_or_else(|error| host::process::halt(&error.to_string()))
    })?;
    Ok(door)
}
