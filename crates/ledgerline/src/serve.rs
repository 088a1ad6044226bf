//! Deals a coordinator's clients among its threads. The first takes none, unless it is alone.

use std::convert::Infallible;
use std::net::TcpStream;
use std::{io, thread};

use host::Acceptor;
use node::Front;
use tokio::sync::mpsc;

/// Clients that may wait for one thread to pick them up. Then accepting waits.
const MAX_WAITING_CLIENTS: usize = 1024;

pub async fn deal_clients(
    clients: Acceptor,
    own: postgres::Service,
    front: &Front,
    threads: usize,
) -> anyhow::Result<Infallible> {
    let others = (1..threads).map(|_| start_thread(front.clone()));
    let others: Vec<_> = others.collect::<io::Result<_>>()?;
    loop {
        if others.is_empty() {
            own.serve(clients.next().await);
        }
        for other in &others {
            other.send(clients.next().await.into_std()?).await?;
        }
    }
}

fn start_thread(front: Front) -> io::Result<mpsc::Sender<TcpStream>> {
    let (door, mut clients) = mpsc::channel(MAX_WAITING_CLIENTS);
    let serve = async move |host| {
        let service = front.open(&host);
        while let Some(client) = clients.recv().await {
            match tokio::net::TcpStream::from_std(client) {
                Ok(client) => service.serve(client),
                Err(error) => tracing::warn!("cannot take on a client: {error}"),
            }
        }
        // The coordinator is stopping, and its clients must outlast its port.
        std::future::pending::<()>().await;
    };
    thread::Builder::new().name("clients".into()).spawn(|| {
        host::run(serve).unwrap_or_else(|error| host::process::halt(&error.to_string()))
    })?;
    Ok(door)
}
