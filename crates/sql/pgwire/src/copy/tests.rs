use engine::ResultColumn;
use engine::ast::{CopyOption, CopyOptionValue};
use proptest::prelude::*;
use types::{Modifier, SqlError, SqlState, Type, Value};

use super::decoder::{Decoder, MAX_ROW_BYTES};
use super::{Dialect, Encoder};
use crate::wire::{Direction, Framer, Replies};

type Options<'a> = &'a [(&'a str, &'a str)];

const CSV: Options = &[("format", "csv")];
const BINARY: Options = &[("format", "binary")];

fn dialect(options: Options, direction: Direction) -> Result<Dialect, SqlError> {
    let option = |&(name, text): &(&str, &str)| CopyOption {
        name: name.to_owned(),
        value: if name.starts_with("force") {
            CopyOptionValue::Columns(vec![text.to_owned()])
        } else {
            CopyOptionValue::Text(text.to_owned())
        },
    };
    Dialect::new(&options.iter().map(option).collect::<Vec<_>>(), direction)
}

fn columns() -> [ResultColumn; 2] {
    let column = |name: &str, ty| ResultColumn::new(name, ty);
    [column("id", Type::BigInt), column("note", Type::Text)]
}

fn row(id: i64, note: Option<&str>) -> Vec<Value> {
    vec![id.into(), note.into()]
}

fn decode_in_pieces(
    options: Options,
    data: &[u8],
    piece_bytes: usize,
) -> Result<Vec<Vec<Value>>, SqlError> {
    let mut decoder = Decoder::new(
        dialect(options, Direction::In)?,
        Default::default(),
        "notes",
        &columns(),
    )?;
    let mut pieces = data.chunks(piece_bytes);
    let mut rows = Vec::new();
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

/// Decodes `data` whole and a byte at a time, which must come to the same.
fn decode(options: Options, data: impl AsRef<[u8]>) -> Result<Vec<Vec<Value>>, SqlError> {
    let whole = decode_in_pieces(options, data.as_ref(), usize::MAX);
    assert_eq!(whole, decode_in_pieces(options, data.as_ref(), 1));
    whole
}

fn encode(options: Options, rows: &[Vec<Value>]) -> Vec<u8> {
    let mut encoder = Encoder::new(
        dialect(options, Direction::Out).unwrap(),
        Default::default(),
    );
    let mut replies = Replies::default();
    encoder.start(&columns(), &mut replies);
    rows.iter()
        .for_each(|row| encoder.encode(row, &mut replies).unwrap());
    encoder.finish(&mut replies).unwrap();
    let mut framer = Framer::default();
    framer.push(&replies.bytes);
    let frames = std::iter::from_fn(|| framer.take_batch().unwrap()).flatten();
    frames
        .filter(|frame| frame.tag == b'd')
        .flat_map(|frame| frame.body)
        .collect()
}

#[test]
fn text_has_escapes_nulls_either_line_ending_and_an_end_marker() {
    let data = "1\ta\\tb\\\\\\101\\x42\\q\n2\t\\N\r\n3\t\\\\N\n4\ta\\\nb\n5\t\n\\.\nnot read";
    let notes = [Some("a\tb\\ABq"), None, Some("\\N"), Some("a\nb"), Some("")];
    let rows: Vec<_> = (1..).zip(notes).map(|(id, note)| row(id, note)).collect();
    assert_eq!(decode(&[], data).unwrap(), rows);
}

#[test]
fn csv_tells_null_from_empty_and_keeps_what_is_quoted() {
    let data = "1,\n2,\"\"\r\n3,\"a,\"\"b\"\"\nc\"\n4,a\"b,\"c";
    let notes = [None, Some(""), Some("a,\"b\"\nc"), Some("ab,c")];
    let rows: Vec<_> = (1..).zip(notes).map(|(id, note)| row(id, note)).collect();
    assert_eq!(decode(CSV, data).unwrap(), rows);
}

#[test]
fn forcing_a_column_swaps_which_empty_field_is_null() {
    let options = [CSV[0], ("force_null", "note"), ("force_not_null", "note")];
    let rows = decode(&options, "1,\n2,\"\"\n").unwrap();
    assert_eq!(rows, [row(1, Some("")), row(2, None)]);
}

#[test]
fn a_header_is_skipped_or_matched() {
    assert_eq!(decode(&[("header", "on")], "x\n1\ta\n").unwrap().len(), 1);
    assert_eq!(
        decode(&[("header", "match")], "id\tnote\n").unwrap().len(),
        0
    );
    assert!(decode(&[("header", "match")], "note\tid\n").is_err());
}

#[test]
fn csv_is_written_with_quotes_only_where_needed_or_forced() {
    let options = [CSV[0], ("header", "true"), ("force_quote", "id")];
    let rows = [row(1, Some("a")), row(2, Some("")), row(3, None)];
    assert_eq!(
        encode(&options, &rows),
        b"id,note\n\"1\",a\n\"2\",\"\"\n\"3\",\n"
    );
}

#[test]
fn an_error_says_which_line_and_column() {
    let error = decode(&[], "1\ta\ntwo\tb\n").unwrap_err();
    assert_eq!(error.state, SqlState::INVALID_TEXT_REPRESENTATION);
    assert_eq!(
        error.context.as_deref(),
        Some("COPY notes, line 2, column id: \"two\"")
    );
}

#[test]
fn lines_may_end_with_a_carriage_return_alone_if_the_first_does() {
    let header = [("format", "csv"), ("header", "true")];
    let rows = [row(1, Some("a\r\nb")), row(2, None)];
    for end in ["\r", "\r\n", "\n"] {
        let data = ["id,note", "1,\"a\r\nb\"", "2,", ""].join(end);
        assert_eq!(decode(&header, data).unwrap(), rows);
        let data = ["id\tnote", "1\ta\\r\\nb", "2\t\\N"].join(end);
        assert_eq!(decode(&header[1..], data).unwrap(), rows);
    }
    let error = decode(&header, "id,note\r1,a\n2,b\n").unwrap_err();
    assert_eq!(error.state, SqlState::BAD_COPY_FILE_FORMAT);
}

#[test]
fn in_csv_an_end_marker_with_no_end_of_line_is_data() {
    assert_eq!(decode(CSV, "1,a\n\\.\n").unwrap(), [row(1, Some("a"))]);
    let error = decode(CSV, "1,a\n\\.").unwrap_err();
    assert_eq!(
        error.message,
        r#"invalid input syntax for type bigint: "\.""#
    );
}

#[test]
fn an_end_marker_may_share_the_last_line_of_text_but_no_other() {
    assert_eq!(decode(&[], "1\ta\\.\n").unwrap(), [row(1, Some("a"))]);
    let rows = [row(1, Some("\\.")), row(2, Some("\\"))];
    let data = "1\t\\\\.\r\n2\t\\\\\\.\r\n";
    assert_eq!(decode(&[], data).unwrap(), rows);
    let header: Options = &[("header", "true")];
    for (options, data) in [
        (&[][..], "1\ta\\.\n2\tb\n"),
        (&[], "1\ta\\.b\n"),
        (&[], "1\ta\\."),
        (header, "id\\.\n1\ta\n"),
        (header, "id\\.note\n1\ta\n"),
    ] {
        let error = decode(options, data).unwrap_err();
        assert_eq!(error.state, SqlState::BAD_COPY_FILE_FORMAT);
    }
}

#[test]
fn a_backslash_at_the_very_end_of_text_is_no_part_of_a_null() {
    assert_eq!(decode(&[], "1\t\\N\\").unwrap(), [row(1, None)]);
}

#[test]
fn a_bare_number_in_an_array_counts_the_last_field_of_its_interval() {
    const HOUR: i32 = 1 << 10;
    let ty = Type::Interval.array().unwrap();
    let column = ResultColumn {
        modifier: Modifier::new(ty, &[HOUR]).unwrap(),
        ..ResultColumn::new("waits", ty)
    };
    let dialect = dialect(&[], Direction::In).unwrap();
    let mut decoder = Decoder::new(dialect, Default::default(), "terms", &[column]).unwrap();
    decoder.push(b"{5,NULL}\n");
    let row = decoder.next_row().unwrap().unwrap();
    assert_eq!(row.values[0].to_string(), "{05:00:00,NULL}");
}

#[test]
fn malformed_rows_are_refused() {
    let binary = encode(BINARY, &[row(1, Some("a"))]);
    let cases: [(Options, &[u8]); 6] = [
        (&[], b"1\n"),
        (&[], b"1\ta\tb\n"),
        (&[], b"1\ta\rb\n"),
        (CSV, b"1,\"a\n"),
        (BINARY, b"1\tthis is text, not binary\n"),
        (BINARY, &binary[..binary.len() - 3]),
    ];
    for (options, data) in cases {
        assert_eq!(
            decode(options, data).unwrap_err().state,
            SqlState::BAD_COPY_FILE_FORMAT
        );
    }
}

#[test]
fn a_row_without_end_is_refused() {
    let error = decode_in_pieces(&[], &vec![b'1'; MAX_ROW_BYTES + 1], 1 << 16).unwrap_err();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn options_that_would_be_ambiguous_or_ignored_are_refused() {
    let cases: [Options; 6] = [
        &[("delimiter", "n")],
        &[("quote", "'")],
        &[CSV[0], ("null", "a,b")],
        &[CSV[0], ("force_quote", "id")],
        &[BINARY[0], ("header", "on")],
        &[("on_error", "ignore")],
    ];
    for options in cases {
        assert!(dialect(options, Direction::In).is_err(), "{options:?}");
    }
}

const DIALECTS: [Options; 5] = [
    &[],
    &[("delimiter", ","), ("header", "on")],
    CSV,
    &[CSV[0], ("quote", "'"), ("escape", "\\"), ("null", "N")],
    BINARY,
];

proptest! {
    #[test]
    fn what_is_written_is_read_back(
        notes in prop::collection::vec(prop::option::of("[\\\\N.,'\"\t\r\né]{0,5}"), 0..5),
    ) {
        let rows: Vec<_> = notes.iter().map(|note| row(-7, note.as_deref())).collect();
        for options in DIALECTS {
            prop_assert_eq!(&decode(options, encode(options, &rows)).unwrap(), &rows);
        }
    }

    #[test]
    fn no_data_makes_decoding_panic(data in "[\\\\N.,'\"\t\r\n\0x17é]{0,24}") {
        for options in DIALECTS {
            let _ = decode(options, &data);
        }
        let _ = decode(BINARY, [super::binary::HEADER, data.as_bytes()].concat());
    }
}
