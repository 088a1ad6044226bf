//! The fuzzer's way into COPY's three formats.

use engine::ResultColumn;
use engine::ast::{CopyOption, CopyOptionValue};
use types::time::Style;
use types::{SqlError, SqlState, Type, Value};

use super::Dialect;
use super::decoder::Decoder;
use crate::wire::Direction;

/// Decodes a line of options, such as `format=csv quote=~`, and then the data. Where the messages
/// that carry the data end must make no difference.
pub fn rows(input: &[u8]) {
    let mut parts = input.splitn(2, |byte| *byte == b'\n');
    let (Some(Ok(options)), Some(data)) = (parts.next().map(str::from_utf8), parts.next()) else {
        return;
    };
    let options: Vec<_> = options.split(' ').filter_map(option).collect();
    let whole = decode(&options, data, usize::MAX);
    assert_eq!(whole, decode(&options, data, 1));
    if let Err(error) = whole {
        assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{error}");
    }
}

fn option(text: &str) -> Option<CopyOption> {
    let (name, text) = text.split_once('=')?;
    let value = match name.starts_with("force") {
        true => CopyOptionValue::Columns(vec![text.to_owned()]),
        false => CopyOptionValue::Text(text.to_owned()),
    };
    let name = name.to_owned();
    Some(CopyOption { name, value })
}

fn decode(
    options: &[CopyOption],
    data: &[u8],
    piece_bytes: usize,
) -> Result<Vec<Vec<Value>>, SqlError> {
    let columns = [("a", Type::Integer), ("b", Type::Text), ("c", Type::Bytea)];
    let columns = columns.map(|(name, ty)| ResultColumn::new(name, ty));
    let dialect = Dialect::new(options, Direction::In)?;
    let mut decoder = Decoder::new(dialect, Style::default(), "t", &columns)?;
    let (mut pieces, mut rows) = (data.chunks(piece_bytes), Vec::new());
    loop {
        match decoder.next_row()? {
            Some(row) => rows.push(row.values),
            None if decoder.is_complete() => return Ok(rows),
            None => match pieces.next() {
                Some(piece) => decoder.push(piece),
                None => decoder.complete(),
            },
        }
    }
}
