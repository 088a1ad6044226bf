//! Which process is at the other end of a loopback connection. Linux tells, under `/proc`.
//!
//! Its table lists every connection of the machine, and is costly to read. A node that is kept waiting
//! dials again, so with a reading for each call, a busy machine would fall ever further behind.
//! So one reading answers all who have asked since the last.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{fs, thread};

use tokio::sync::oneshot;

/// The table may skip a row if it changes while it is being read.
const MAX_READINGS: usize = 3;
const INODE_COLUMN: usize = 9;

/// The name and the pid of each node that is running.
pub type Processes = Vec<(String, u32)>;
/// The caller's port, and the one that it called.
type Ports = (u16, u16);

pub struct Callers(Sender<Question>);

struct Question {
    ports: Ports,
    /// Dropped if the table does not list the connection.
    answer: oneshot::Sender<Option<String>>,
}

impl Callers {
    pub fn among(processes: impl Fn() -> Processes + Send + 'static) -> Self {
        let (questions, asked) = mpsc::channel();
        thread::spawn(move || answer_in_batches(&asked, processes));
        Self(questions)
    }

    /// `None` if it is no node: an operator's command, for instance.
    pub async fn name(&self, from: SocketAddr, to: SocketAddr) -> io::Result<Option<String>> {
        let ports = (from.port(), to.port());
        for _ in 0..MAX_READINGS {
            let (answer, answered) = oneshot::channel();
            let _goes_unanswered = self.0.send(Question { ports, answer });
            if let Ok(name) = answered.await {
                return Ok(name);
            }
        }
        Err(ErrorKind::NotConnected.into())
    }
}

fn answer_in_batches(asked: &Receiver<Question>, processes: impl Fn() -> Processes) {
    while let Ok(first) = asked.recv() {
        let batch = Vec::from_iter([first].into_iter().chain(asked.try_iter()));
        let table = fs::read_to_string("/proc/net/tcp").unwrap_or_default();
        let inodes: HashMap<_, _> = table.lines().filter_map(open_socket).collect();
        let mut holders = HashMap::new();
        for (name, pid) in processes() {
            holders.extend(sockets_of(pid).map(|inode| (inode, name.clone())));
        }
        for Question { ports, answer } in batch {
            if let Some(inode) = inodes.get(&ports) {
                let _may_have_left = answer.send(holders.get(inode).cloned());
            }
        }
    }
}

/// The ports and the inode in a row of the table.
fn open_socket(row: &str) -> Option<(Ports, u64)> {
    let column = |place| row.split_whitespace().nth(place);
    let port = |place| u16::from_str_radix(column(place)?.split_once(':')?.1, 16).ok();
    let inode = column(INODE_COLUMN)?.parse().ok()?;
    // One that is closing has none, and no process to answer for it.
    (inode != 0).then_some(((port(1)?, port(2)?), inode))
}

fn sockets_of(pid: u32) -> impl Iterator<Item = u64> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter();
    descriptors.flatten().filter_map(|descriptor| {
        let link = fs::read_link(descriptor.ok()?.path()).ok()?;
        let inode = link.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?;
        inode.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn a_crowd_of_callers_is_named_by_a_few_readings() {
        const CROWD: usize = 100;
        let (readings, (go, held)) = (Arc::new(AtomicUsize::new(0)), mpsc::channel::<()>());
        let counted = readings.clone();
        let callers = Arc::new(Callers::among(move || {
            let _until_all_have_asked = held.recv();
            counted.fetch_add(1, Ordering::Relaxed);
            vec![("caller".into(), std::process::id())]
        }));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let to = listener.local_addr().unwrap();
        let crowd = [(); CROWD].map(|()| TcpStream::connect(to).unwrap());
        let mut names = JoinSet::new();
        for caller in &crowd {
            let (callers, from) = (callers.clone(), caller.local_addr().unwrap());
            names.spawn(async move { callers.name(from, to).await.unwrap() });
        }
        tokio::spawn(async { drop(go) });
        for name in names.join_all().await {
            assert_eq!(name.as_deref(), Some("caller"));
        }
        assert!(readings.load(Ordering::Relaxed) < CROWD);
    }
}
