//! Files of JSON lines.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Lines that may wait for the disk before a client has to.
const MAX_WAITING_LINES: usize = 1 << 16;

/// A file written by a thread of its own, so that a slow disk does not pass for a slow database.
pub struct Lines<T> {
    sender: SyncSender<T>,
    writer: JoinHandle<anyhow::Result<()>>,
}

impl<T: Serialize + Send + 'static> Lines<T> {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let (sender, lines) = sync_channel(MAX_WAITING_LINES);
        let writer = thread::spawn(move || {
            let mut file = BufWriter::new(file);
            for line in lines {
                serde_json::to_writer(&mut file, &line)?;
                writeln!(file)?;
            }
            Ok(file.flush()?)
        });
        Ok(Self { sender, writer })
    }

    pub fn add(&self, line: T) {
        let _reported_by_close = self.sender.send(line);
    }

    pub fn close(self) -> anyhow::Result<()> {
        drop(self.sender);
        let written = self.writer.join().expect("the writer does not panic");
        written.context("writing the record")
    }
}

pub fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("reading {}", path.display()))?;
    let parse = |line: std::io::Result<String>| anyhow::Ok(serde_json::from_str(&line?)?);
    let lines = BufReader::new(file).lines().zip(1u64..);
    lines
        .map(|(line, number)| {
            parse(line).with_context(|| format!("reading line {number} of {}", path.display()))
        })
        .collect()
}
