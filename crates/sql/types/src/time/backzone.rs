//! The early history of zones that the bundled rules merge with a neighbour.
//!
//! IANA's main database keeps one zone for all the places whose clocks have agreed since 1970, so
//! it gives Oslo the past of Berlin. Operating systems, and so PostgreSQL, add the rest back.

use std::sync::LazyLock;

static HISTORIES: LazyLock<Vec<(&str, Vec<Era>)>> = LazyLock::new(|| {
    let lines = include_str!("backzone.txt").lines();
    let history = |line| read(line).expect("each line has a zone and its eras");
    lines
        .filter(|it| !it.starts_with('#'))
        .map(history)
        .collect()
});

/// A stretch of time in which a zone's clocks were left alone.
#[derive(Debug)]
pub struct Era {
    pub seconds_east: i64,
    pub abbreviation: &'static str,
    /// In Unix time.
    pub end: i64,
}

/// The eras of the zone with this IANA name, in order, until it agrees with the bundled rules.
pub fn eras(zone: &str) -> &'static [Era] {
    let found = HISTORIES.iter().find(|(name, _)| *name == zone);
    found.map_or(&[], |(_, eras)| eras)
}

fn read(line: &'static str) -> Option<(&'static str, Vec<Era>)> {
    let (mut words, mut eras) = (line.split(' '), Vec::new());
    let zone = words.next()?;
    while let Some(offset) = words.next() {
        eras.push(Era {
            seconds_east: offset.parse().ok()?,
            abbreviation: words.next()?,
            end: words.next()?.parse().ok()?,
        });
    }
    Some((zone, eras))
}
