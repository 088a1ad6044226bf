//! A target's inputs as one text file: an input to a line, with escapes such as `\n` and `\x00`.

use std::path::{Path, PathBuf};
use std::{fs, io};

fn path(target: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("corpus/{target}.txt"))
}

pub fn load(target: &str) -> io::Result<Vec<Vec<u8>>> {
    let malformed = |line| io::Error::other(format!("a bad escape in: {line}"));
    let text = fs::read_to_string(path(target))?;
    let inputs = text
        .lines()
        .map(|it| unescape(it).ok_or_else(|| malformed(it)));
    inputs.collect()
}

/// The lines are sorted, so that a new input changes only its own.
pub fn save(target: &str, inputs: &[Vec<u8>]) -> io::Result<()> {
    let mut lines: Vec<_> = inputs.iter().map(|input| escape(input) + "\n").collect();
    lines.sort();
    lines.dedup();
    fs::write(path(target), lines.concat())
}

pub fn escape(input: &[u8]) -> String {
    let escape = |byte: &u8| match byte {
        b'\'' | b'"' => char::from(*byte).to_string(),
        _ => byte.escape_ascii().to_string(),
    };
    input.iter().map(escape).collect()
}

fn unescape(line: &str) -> Option<Vec<u8>> {
    let (mut bytes, mut input) = (line.bytes(), Vec::new());
    while let Some(byte) = bytes.next() {
        input.push(match byte {
            b'\\' => match bytes.next()? {
                b'\\' => b'\\',
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                b'x' => {
                    let digits = [bytes.next()?, bytes.next()?];
                    u8::from_str_radix(str::from_utf8(&digits).ok()?, 16).ok()?
                }
                _ => return None,
            },
            plain => plain,
        });
    }
    Some(input)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_survives_its_line() {
        let input: Vec<u8> = (0..=u8::MAX).collect();
        assert_eq!(escape(&input).lines().count(), 1);
        assert_eq!(unescape(&escape(&input)), Some(input));
    }
}
