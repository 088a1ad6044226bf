//! Arrays as text: `{1,2}`, `[0:1][1:1]={{"a b"},{NULL}}`, and a vector's `1 2`.

use std::fmt;

use super::{check_count, quote};
use crate::wire::{is_space, trim};
use crate::{Array, Dimension, SqlError, SqlState, Type, Value};

/// Reads one element.
type Parse<'a> = &'a dyn Fn(&str) -> Result<Value, SqlError>;

impl Array {
    pub(crate) fn parse(ty: Type, text: &str, element: Parse<'_>) -> Result<Self, SqlError> {
        if !matches!(ty, Type::Array(_)) {
            let words = text.split_ascii_whitespace().map(element);
            return Self::list(ty, words.collect::<Result<_, _>>()?);
        }
        let mut reader = Reader {
            whole: text,
            rest: text,
            lengths: Vec::new(),
            leaf_depth: None,
            items: Vec::new(),
        };
        let dimensions = reader.array()?;
        let item = |item: &Option<String>| item.as_deref().map_or(Ok(Value::Null), element);
        let elements = reader.items.iter().map(item);
        Self::new(ty, &dimensions, elements.collect::<Result<_, _>>()?)
    }

    /// `[1:2][1:3]`
    pub(crate) fn bounds_text(&self) -> String {
        let bounds = |it: &Dimension| format!("[{}:{}]", it.lower, it.upper());
        self.dimensions().iter().map(bounds).collect()
    }

    pub(crate) fn write(
        &self,
        show: &dyn Fn(&Value) -> String,
        out: &mut impl fmt::Write,
    ) -> fmt::Result {
        if !matches!(self.ty(), Type::Array(_)) {
            let words: Vec<_> = self.elements().iter().map(show).collect();
            return out.write_str(&words.join(" "));
        }
        if self.elements().is_empty() {
            return out.write_str("{}");
        }
        if self.dimensions().iter().any(|it| it.lower != 1) {
            write!(out, "{}=", self.bounds_text())?;
        }
        write_part(self.dimensions(), self.elements(), show, out)
    }
}

fn write_part(
    dimensions: &[Dimension],
    elements: &[Value],
    show: &dyn Fn(&Value) -> String,
    out: &mut impl fmt::Write,
) -> fmt::Result {
    let [outer, inner @ ..] = dimensions else {
        if elements[0].is_null() {
            return out.write_str("NULL");
        }
        let text = show(&elements[0]);
        let is_special = |it| is_space(it) || matches!(it, '{' | '}' | ',' | '"' | '\\');
        if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) {
            return quote(&text, |_| '\\', out);
        }
        return out.write_str(&text);
    };
    for (index, part) in elements.chunks(elements.len() / outer.length).enumerate() {
        out.write_char(if index == 0 { '{' } else { ',' })?;
        write_part(inner, part, show, out)?;
    }
    out.write_char('}')
}

struct Reader<'a> {
    whole: &'a str,
    rest: &'a str,
    /// At each depth, once a list there has ended.
    lengths: Vec<Option<usize>>,
    leaf_depth: Option<usize>,
    items: Vec<Option<String>>,
}

impl Reader<'_> {
    fn array(&mut self) -> Result<Vec<Dimension>, SqlError> {
        let mut stated = Vec::new();
        while self.takes('[') {
            Array::check_dimensions(stated.len() + 1)?;
            stated.push(self.bounds()?);
        }
        if !stated.is_empty() && !self.takes('=') {
            return Err(self.malformed("Missing \"=\" after array dimensions."));
        }
        if !self.takes('{') {
            return Err(
                self.malformed("Array value must start with \"{\" or dimension information.")
            );
        }
        self.list(0)?;
        if !trim(self.rest).is_empty() {
            return Err(self.malformed("Junk after closing right brace."));
        }
        let lengths = self.lengths.iter().flatten().copied();
        if stated.is_empty() {
            return Ok(lengths.map(Dimension::from_one).collect());
        }
        if !lengths.eq(stated.iter().map(|dimension| dimension.length)) {
            return Err(self.malformed("Specified array dimensions do not match array contents."));
        }
        Ok(stated)
    }

    fn bounds(&mut self) -> Result<Dimension, SqlError> {
        let missing = || self.malformed("Missing \"]\" after array dimensions.");
        let (bounds, rest) = self.rest.split_once(']').ok_or_else(missing)?;
        let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
        let (Ok(lower), Ok(upper)) = (lower.parse::<i32>(), upper.parse::<i32>()) else {
            return Err(
                self.malformed("\"[\" must introduce explicitly-specified array dimensions.")
            );
        };
        if upper < lower {
            return Err(Array::bad_subscript(
                "upper bound cannot be less than lower bound",
            ));
        }
        self.rest = rest;
        let length = upper.abs_diff(lower) as usize + 1;
        Ok(Dimension { lower, length })
    }

    /// Reads what follows an opening brace.
    fn list(&mut self, depth: usize) -> Result<(), SqlError> {
        Array::check_dimensions(depth + 1)?;
        self.lengths.resize(self.lengths.len().max(depth + 1), None);
        let mut length = 0;
        while !self.takes('}') {
            if length > 0 && !self.takes(',') {
                return Err(self.unexpected());
            }
            if self.leaf_depth != Some(depth) && self.takes('{') {
                self.list(depth + 1)?;
            } else if *self.leaf_depth.get_or_insert(depth) == depth
                && self.lengths.len() == depth + 1
            {
                check_count(self.items.len())?;
                let item = self.item()?;
                self.items.push(item);
            } else {
                return Err(self.unexpected());
            }
            length += 1;
        }
        if *self.lengths[depth].get_or_insert(length) != length {
            return Err(self.malformed(
                "Multidimensional arrays must have sub-arrays with matching dimensions.",
            ));
        }
        Ok(())
    }

    fn item(&mut self) -> Result<Option<String>, SqlError> {
        let is_quoted = self.takes('"');
        // What is escaped or quoted is kept, even if it is a trailing blank.
        let (mut item, mut kept, mut is_plain) = (String::new(), 0, !is_quoted);
        loop {
            let mut characters = self.rest.chars();
            match (characters.next(), is_quoted) {
                (Some('"'), true) => {
                    self.rest = characters.as_str();
                    return Ok(Some(item));
                }
                (Some(',' | '}'), false) if !item.is_empty() => break,
                (None, _) | (Some('"' | '{' | '}' | ','), false) => return Err(self.unexpected()),
                (Some('\\'), _) => {
                    item.extend(characters.next());
                    (kept, is_plain) = (item.len(), false);
                }
                (Some(character), _) => {
                    item.push(character);
                    kept = if is_space(character) {
                        kept
                    } else {
                        item.len()
                    };
                }
            }
            self.rest = characters.as_str();
        }
        item.truncate(kept);
        Ok((!is_plain || !item.eq_ignore_ascii_case("null")).then_some(item))
    }

    /// Skips blanks, and then `symbol` if that is next.
    fn takes(&mut self, symbol: char) -> bool {
        self.rest = self.rest.trim_start_matches(is_space);
        let after = self.rest.strip_prefix(symbol);
        after.map(|rest| self.rest = rest).is_some()
    }

    fn unexpected(&self) -> SqlError {
        match self.rest.chars().next() {
            None => self.malformed("Unexpected end of input."),
            Some(symbol @ ('{' | '}' | ',')) => {
                self.malformed(&format!("Unexpected \"{symbol}\" character."))
            }
            Some(_) => self.malformed("Unexpected array element."),
        }
    }

    fn malformed(&self, detail: &str) -> SqlError {
        let message = format!("malformed array literal: \"{}\"", self.whole);
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(detail)
    }
}
