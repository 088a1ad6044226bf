//! The file in which `ledgerline recover` keeps what it discards: one line of JSON for each change.

use std::fs::{File, OpenOptions};
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use base::Timestamp;
use node::{Archive, Discard, Fate};
use serde_json::{Value, json};

pub struct DiscardFile {
    path: PathBuf,
    /// Made only once there is a moment to go back to.
    file: Option<BufWriter<File>>,
    count: usize,
}

impl DiscardFile {
    pub fn at(path: PathBuf) -> Self {
        let (file, count) = (None, 0);
        Self { path, file, count }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    fn file(&mut self) -> &mut BufWriter<File> {
        self.file.as_mut().expect("an archive is begun first")
    }

    /// It holds rows, so it is private. It may be the only copy of them, so it replaces no other.
    fn create(&self) -> io::Result<File> {
        let mut options = OpenOptions::new();
        let file = (options.write(true).create_new(true).mode(0o600)).open(&self.path);
        file.map_err(|error| io::Error::other(format!("{}: {error}", self.path.display())))
    }
}

impl Archive for DiscardFile {
    fn begin(&mut self, cut: Timestamp) -> io::Result<()> {
        if self.file.is_none() {
            self.file = Some(BufWriter::new(self.create()?));
        }
        self.count = 0;
        self.file().rewind()?;
        self.file().get_ref().set_len(0)?;
        let header = json!({ "discarded_after": time(cut), "timestamp": cut.to_string() });
        writeln!(self.file(), "{header}")
    }

    fn write(&mut self, discards: Vec<Discard>) -> io::Result<()> {
        self.count += discards.len();
        (discards.iter()).try_for_each(|it| writeln!(self.file(), "{}", line(it)))
    }

    fn finish(&mut self) -> io::Result<()> {
        self.file().flush()?;
        self.file().get_ref().sync_all()?;
        let folder = self.path.parent().filter(|it| !it.as_os_str().is_empty());
        File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
    }
}

/// Timestamps are strings, since not every reader of JSON keeps 64 bits of a number.
fn line(discard: &Discard) -> Value {
    let mut line = match discard.fate {
        Fate::Committed(at) => json!({ "commit": at.to_string(), "time": time(at) }),
        Fate::Unfinished(start) => json!({ "unfinished": start.to_string(), "time": time(start) }),
    };
    line["relfilenode"] = discard.key.table().0.into();
    line["key"] = hex(discard.key.primary_key()).into();
    line["before"] = discard.before.as_deref().map(columns).into();
    line["after"] = discard.after.as_deref().map(columns).into();
    if let Some(addition) = &discard.addition {
        let terms = addition.terms();
        let terms =
            terms.map(|(column, it)| json!({ "column": column + 1, "amount": it.to_string() }));
        line["add"] = terms.collect();
        for (column, time) in addition.stamps() {
            line["set"][(column + 1).to_string()] =
                (!time.is_null()).then(|| time.to_string()).into();
        }
    }
    line
}

/// Each as PostgreSQL would print it. A row that cannot be read is kept as it is stored.
fn columns(row: &[u8]) -> Value {
    let text = |it: types::Value| (it != types::Value::Null).then(|| it.to_string());
    match types::row::decode(row) {
        Ok(values) => values.into_iter().map(text).collect(),
        Err(_) => hex(row).into(),
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn time(moment: Timestamp) -> String {
    let time = jiff::Timestamp::from_nanosecond(moment.0.into());
    time.map_or_else(|_| moment.to_string(), |it| format!("{it:.6}"))
}
