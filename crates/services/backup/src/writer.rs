//! Writes the chunks of one run.

use std::cell::Cell;

use crate::format::{Draft, Run, Seal};
use crate::{Error, Job};

pub struct Writer<'a> {
    job: Job<'a>,
    run: Cell<Run>,
    written_bytes: Cell<u64>,
}

impl<'a> Writer<'a> {
    pub fn new(job: Job<'a>) -> Self {
        let name = job.cluster.host.random();
        let (run, written_bytes) = (Run { name, chunks: 0 }.into(), Cell::default());
        Self {
            job,
            run,
            written_bytes,
        }
    }

    /// With every chunk whose writing has begun.
    pub fn run(&self) -> Run {
        self.run.get()
    }

    /// Since the last call.
    pub fn take_written_bytes(&self) -> u64 {
        self.written_bytes.take()
    }

    /// Writes `draft` and empties it, if it is full.
    pub async fn offer(&self, draft: &mut Draft) -> Result<(), Error> {
        match draft.size_bytes() >= self.job.settings.chunk_bytes {
            true => self.write(std::mem::take(draft), None).await,
            false => Ok(()),
        }
    }

    pub async fn write(&self, draft: Draft, seal: Option<Seal>) -> Result<(), Error> {
        let run = self.run.get();
        self.run.set(Run {
            chunks: run.chunks + 1,
            ..run
        });
        let encode = move || draft.encode(&run.file(run.chunks), seal);
        let file = self.job.cluster.host.offload(encode).await;
        self.written_bytes.update(|it| it + file.len() as u64);
        Ok(self.job.repository.put(&run.file(run.chunks), file).await?)
    }
}
