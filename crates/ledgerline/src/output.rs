//! Printing for people and for pipes.

use std::fmt::Display;
use std::io::{self, BufRead, ErrorKind, IsTerminal, Write};

/// Prints a line. A reader that has seen enough, as `head` does, is not an error.
pub fn say(text: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Asks the operator to type `word`, and returns whether that was the answer.
pub fn confirms(word: &str) -> bool {
    let (input, mut answer) = (io::stdin(), String::new());
    let prompt = match input.is_terminal() {
        true => format!("Type `{word}` to go on:"),
        false => format!(
            "Waiting for the word `{word}` on the standard input, since --yes was not given."
        ),
    };
    say(prompt).is_ok() && input.lock().read_line(&mut answer).is_ok() && answer.trim() == word
}

/// Lays out `rows` in columns under `header`.
pub fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)]
        .into_iter()
        .chain(rows)
        .collect();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
        let widths = rows.iter().map(|row| row[column].chars().count());
        widths.max().unwrap_or(0)
    });
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths);
        let cells = cells.map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// A table's cell for something that may be absent.
pub fn cell(value: Option<impl Display>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

/// Such as "1 shard" or "2 shards".
pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
