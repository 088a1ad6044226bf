//! The file in which `ledgerline recover` keeps what it discards: one line of JSON for each change.
//!
//! It is written under another name while the operator is asked, and gets its own, and its last line,
//! only once it is complete and agreed to.
//!
//! A stored row may bear any name that an enum's label has had, and no catalog can be read during a recovery. So
//! each line also has its labels' ranks, by which they are [renamed](DiscardFile::add_names) afterwards.
//! Its table is named then too. The recovery may take its storage out of the catalog, so the catalog's own
//! discarded rows are kept for that.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use base::{Key, TableId, Timestamp};
use bytes::Bytes;
use node::{Archive, Discard, Fate, Names};
use oracle::Calendar;
use serde_json::{Value, json};

/// Far more than the first line takes.
const MAX_HEADER_BYTES: u64 = 4096;

pub struct DiscardFile {
    path: PathBuf,
    calendar: Calendar,
    /// Made only once there is something to list.
    draft: Option<Draft>,
    is_finished: bool,
    definitions: Vec<(Key, Bytes)>,
}

struct Draft {
    path: PathBuf,
    file: BufWriter<File>,
    whole_through: Timestamp,
    changes: usize,
    whole: usize,
}

impl DiscardFile {
    pub fn at(path: PathBuf, calendar: Calendar) -> Self {
        let (draft, is_finished) = (None, false);
        Self {
            path,
            calendar,
            draft,
            is_finished,
            definitions: Vec::new(),
        }
    }

    /// The catalog's rows that it lists. `None` if it has not been written.
    pub fn definitions(&self) -> Option<&[(Key, Bytes)]> {
        self.is_finished.then_some(&self.definitions)
    }

    /// Names each line's table and labels. The file is replaced in one step.
    pub fn add_names(&self, names: &Names) -> io::Result<()> {
        let folder = folder_of(&self.path);
        let draft = tempfile::Builder::new()
            .suffix(".partial")
            .tempfile_in(folder)?;
        let mut draft = BufWriter::new(draft);
        for text in BufReader::new(File::open(&self.path)?).lines() {
            let text = text?;
            let mut line = serde_json::from_str(&text)?;
            name_relation(&mut line, names);
            rename_labels(&mut line, names);
            writeln!(draft, "{line}")?;
        }
        let draft = draft.into_inner()?;
        draft.as_file().sync_all()?;
        draft.persist(&self.path)?;
        File::open(folder)?.sync_all()
    }

    /// Another file may be the only copy of its rows, so this replaces none.
    fn check_name(&self) -> io::Result<()> {
        match fs::symlink_metadata(&self.path) {
            Ok(_) => Err(self.explain(io::Error::other("File exists"))),
            Err(_) => Ok(()),
        }
    }

    fn explain(&self, error: io::Error) -> io::Error {
        io::Error::other(format!("{}: {error}", self.path.display()))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _gone_if_it_was_finished = fs::remove_file(&self.path);
    }
}

impl Archive for DiscardFile {
    fn begin(&mut self, cut: Option<Timestamp>, whole_through: Timestamp) -> io::Result<()> {
        self.draft = None;
        self.definitions.clear();
        if std::mem::take(&mut self.is_finished) {
            fs::remove_file(&self.path)?;
        }
        self.check_name()?;
        let mut path = self.path.clone().into_os_string();
        path.push(format!(".{}.partial", std::process::id()));
        // It holds rows, so it is private.
        let file = (OpenOptions::new().write(true).create_new(true).mode(0o600)).open(&path);
        let file = BufWriter::new(file.map_err(|error| self.explain(error))?);
        let draft = self.draft.insert(Draft {
            path: path.into(),
            file,
            whole_through,
            changes: 0,
            whole: 0,
        });
        writeln!(draft.file, "{}", header(cut, &self.calendar))
    }

    fn write(&mut self, discards: Vec<Discard>) -> io::Result<()> {
        let draft = self.draft.as_mut().expect("an archive is begun first");
        for discard in discards {
            let is_whole = matches!(discard.fate, Fate::Committed(at) if at <= draft.whole_through);
            let mut line = line(&discard, &self.calendar);
            line["whole"] = is_whole.into();
            if discard.key.table() == TableId::DEFINITIONS {
                let rows = discard.after.into_iter().chain(discard.before);
                (self.definitions).extend(rows.map(|row| (discard.key.clone(), row)));
            }
            writeln!(draft.file, "{line}")?;
            draft.changes += 1;
            draft.whole += usize::from(is_whole);
        }
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        let mut draft = self.draft.take().expect("an archive is begun first");
        let end =
            json!({ "end": true, "changes": draft.changes, "of_whole_transactions": draft.whole });
        writeln!(draft.file, "{end}")?;
        draft.file.flush()?;
        draft.file.get_ref().sync_all()?;
        self.check_name()?;
        fs::rename(&draft.path, &self.path)?;
        self.is_finished = true;
        File::open(folder_of(&self.path))?.sync_all()
    }
}

fn folder_of(file: &Path) -> &Path {
    let folder = file.parent().filter(|it| !it.as_os_str().is_empty());
    folder.unwrap_or(Path::new("."))
}

fn header(cut: Option<Timestamp>, calendar: &Calendar) -> String {
    let time = |moment| time(moment, calendar);
    let timestamp = cut.map(|it| it.to_string());
    json!({ "discarded_after": cut.map(time), "timestamp": timestamp }).to_string()
}

/// The file of what was discarded after `cut`, if it is `path` or the newest such beside that.
/// With it comes the time that it gives for `cut`, which a later calendar could put otherwise.
pub fn find(path: &Path, cut: Timestamp) -> Option<(PathBuf, String)> {
    let with_time = |path: PathBuf| {
        let file = File::open(&path).map(|it| BufReader::new(it.take(MAX_HEADER_BYTES)));
        let header = file.ok().and_then(|it| it.lines().next()?.ok());
        let header = header.and_then(|line| serde_json::from_str::<Value>(&line).ok());
        let header = header.filter(|header| header["timestamp"] == cut.to_string())?;
        Some((path, header["discarded_after"].as_str()?.to_owned()))
    };
    let files = fs::read_dir(folder_of(path))
        .ok()?
        .flatten()
        .map(|it| it.path());
    let is_named = |it: &PathBuf| {
        it.file_name() == path.file_name() || it.extension().is_some_and(|it| it == "jsonl")
    };
    files
        .filter(|it| is_named(it) && it.is_file())
        .filter_map(with_time)
        .max()
}

/// Timestamps are strings, since not every reader of JSON keeps 64 bits of a number.
fn line(discard: &Discard, calendar: &Calendar) -> Value {
    let time = |moment| time(moment, calendar);
    let mut line = match discard.fate {
        Fate::Committed(at) => json!({ "commit": at.to_string(), "time": time(at) }),
        Fate::Unfinished(start) => json!({ "unfinished": start.to_string(), "time": time(start) }),
    };
    line["relfilenode"] = discard.key.table().0.into();
    line["key"] = hex(discard.key.primary_key()).into();
    line["before"] = discard.before.as_deref().map(columns).into();
    line["after"] = discard.after.as_deref().map(columns).into();
    for (side, row) in [("before", &discard.before), ("after", &discard.after)] {
        let values = row.as_deref().and_then(|it| types::row::decode(it).ok());
        for (value, column) in values.into_iter().flatten().zip(1..) {
            // A `regclass` or its like is a label too, whose number is an OID.
            if let types::Value::Label(label) = value
                && label.number > u32::MAX.into()
            {
                line["ranks"][side][format!("{column}")] = label.number.to_string().into();
            }
        }
    }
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

/// Returns `None` if the line is of no relation that `names` has.
fn name_relation(line: &mut Value, names: &Names) -> Option<()> {
    let name = names.relation(TableId(line.get("relfilenode")?.as_u64()?))?;
    line["database"] = name.database.into();
    line["schema"] = name.schema.into();
    line["table"] = name.table.into();
    if let Some(index) = name.index {
        line["index"] = index.into();
    }
    Some(())
}

/// Returns `None` if the line has no labels.
fn rename_labels(line: &mut Value, names: &Names) -> Option<()> {
    for (side, ranks) in line.get("ranks")?.as_object()?.clone() {
        for (column, rank) in ranks.as_object()? {
            if let Some(name) = names.label(rank.as_str()?.parse().ok()?) {
                line[&side][column.parse::<usize>().ok()? - 1] = name.into();
            }
        }
    }
    Some(())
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

pub fn time_of_day(moment: Timestamp, calendar: &Calendar) -> jiff::Timestamp {
    let nanoseconds = calendar.time_of(moment).0;
    jiff::Timestamp::from_nanosecond(nanoseconds.into()).expect("it is before the year 2555")
}

pub fn time(moment: Timestamp, calendar: &Calendar) -> String {
    format!("{:.6}", time_of_day(moment, calendar))
}
