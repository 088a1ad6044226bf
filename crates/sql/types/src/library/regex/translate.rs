//! From PostgreSQL's "advanced" regular expressions to the syntax of the library that runs them.
//!
//! Every literal is written as an escape, so nothing means there what it did not mean here. The
//! library's cases and classes are used only for ASCII. Beyond that they are the locale's, spelled out.

use std::fmt::Write;
use std::iter::Peekable;
use std::mem;
use std::ops::Range;
use std::str::Chars;

use super::alphabet::{Alphabet, Class, Distinctions};
use super::flags::Flags;
use crate::library::Answer;
use crate::{Locale, SqlError, SqlState};

const MAX_PATTERN_BYTES: usize = 32 << 10;
const EFFORT_FOR_A_BYTE: usize = 128;
const EFFORT_FOR_ALL_CASES: usize = 8 << 10;
const MAX_REPEATS: u32 = 255;
/// Cases and classes make a translation longer. No longer one would compile.
const MAX_TRANSLATED_BYTES: usize = 2 << 20;
const WORD_START: &str = r"\b{start}";
const WORD_END: &str = r"\b{end}";

#[derive(Clone, Default)]
pub(super) struct Translation {
    pub pattern: String,
    /// What each capturing group of `pattern` stands for, in order.
    pub groups: Vec<Group>,
    /// In the order of their starts.
    pub landmarks: Vec<Landmark>,
}

/// Where a group stands in a translated pattern, or else a constraint such as `^`.
#[derive(Clone)]
pub(super) struct Landmark {
    pub span: Range<usize>,
    pub group: Option<usize>,
}

/// The library has neither lookaround nor back references, so a group marks the place of each.
#[derive(Clone)]
pub(super) enum Group {
    /// One that was written.
    Numbered,
    /// It is empty. `to` is where its group stands in the translated pattern.
    BackReference {
        to: Range<usize>,
        ignores_case: bool,
    },
    /// It is empty.
    Lookaround(Lookaround<Translation>),
}

#[derive(Clone)]
pub(super) struct Lookaround<Body> {
    pub body: Body,
    pub side: Side,
    pub is_negated: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Ahead,
    Behind,
}

impl Translation {
    /// Whether the library can run it unaided.
    pub fn is_regular(&self) -> bool {
        (self.groups.iter()).all(|group| matches!(group, Group::Numbered))
    }
}

impl Group {
    pub fn refers_to(&self) -> Option<Range<usize>> {
        match self {
            Self::BackReference { to, .. } => Some(to.clone()),
            Self::Numbered | Self::Lookaround(_) => None,
        }
    }
}

pub(super) fn invalid(reason: &str) -> SqlError {
    SqlError::new(
        SqlState::INVALID_REGULAR_EXPRESSION,
        format!("invalid regular expression: {reason}"),
    )
}

/// The translation is to be run on texts that the alphabet has reduced.
pub(super) fn translate(pattern: &str, flags: Flags) -> Answer<(Translation, Alphabet)> {
    let (translation, distinctions) = translate_over(pattern, flags, &Alphabet::default())?;
    if flags.locale == Locale::C || !distinctions.has_classes() {
        return Ok((translation, Alphabet::default()));
    }
    let alphabet = Alphabet::new(distinctions);
    Ok((translate_over(pattern, flags, &alphabet)?.0, alphabet))
}

fn translate_over(
    mut pattern: &str,
    mut flags: Flags,
    alphabet: &Alphabet,
) -> Answer<(Translation, Distinctions)> {
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(invalid("regular expression is too complex"));
    }
    base::effort::spend(EFFORT_FOR_A_BYTE * pattern.len());
    if let Some(rest) = pattern.strip_prefix("***=").filter(|_| !flags.is_literal) {
        (pattern, flags.is_literal) = (rest, true);
    }
    if let Some(rest) = pattern.strip_prefix("***:").filter(|_| !flags.is_literal) {
        pattern = rest;
    }
    let options = pattern
        .strip_prefix("(?")
        .filter(|rest| !flags.is_literal && rest.starts_with(char::is_alphabetic));
    if let Some(options) = options {
        let bad = || invalid("invalid embedded option");
        let (letters, rest) = options.split_once(')').ok_or_else(bad)?;
        (pattern, flags) = (
            rest,
            letters
                .chars()
                .try_fold(flags, Flags::with)
                .map_err(|_| bad())?,
        );
    }
    let mut translator = Translator {
        rest: pattern.chars().peekable(),
        flags,
        alphabet,
        distinctions: Distinctions::default(),
        written_bytes: 0,
        numbered: Vec::new(),
        is_in_lookaround: false,
        output: Translation::default(),
    };
    if flags.is_literal {
        pattern
            .chars()
            .for_each(|character| translator.literal(character));
        return Ok((translator.output, translator.distinctions));
    }
    translator.alternatives(0)?;
    match translator.rest.next() {
        None => Ok((translator.output, translator.distinctions)),
        Some(_) => Err(invalid("parentheses () not balanced")),
    }
}

struct Translator<'a> {
    rest: Peekable<Chars<'a>>,
    flags: Flags,
    alphabet: &'a Alphabet,
    distinctions: Distinctions,
    /// For the members of brackets, in lookarounds too.
    written_bytes: usize,
    /// Where each written group stands. One that has yet to end has no place, and cannot be referred to.
    numbered: Vec<Option<Range<usize>>>,
    /// There, parentheses do not capture, and nothing may be referred to.
    is_in_lookaround: bool,
    output: Translation,
}

#[derive(PartialEq, Eq)]
enum Piece {
    Atom,
    /// It matches no text, and cannot be repeated.
    Constraint,
}

/// What a backslash and what follows it stand for, inside brackets or out.
enum Escape {
    Character(char),
    Class {
        name: &'static str,
        is_negated: bool,
    },
    Constraint(&'static str),
    WordBoundary(&'static str),
    BackReference(u32),
}

/// Passes over the white space and the comments of an expanded pattern.
fn skip_blanks(rest: &mut Peekable<Chars<'_>>, flags: Flags) {
    while flags.ignores_blanks
        && let Some(blank) = rest.next_if(|it| flags.locale.is_space(*it) || *it == '#')
    {
        while blank == '#' && rest.next_if(|it| *it != '\n').is_some() {}
    }
}

impl Translator<'_> {
    const MAX_DEPTH: usize = 50;

    fn takes(&mut self, wanted: char) -> bool {
        self.rest.next_if_eq(&wanted).is_some()
    }

    fn emit(&mut self, text: &str) {
        self.output.pattern += text;
    }

    fn emit_landmark(&mut self, text: &str, group: Option<Group>) {
        let start = self.output.pattern.len();
        self.output.landmarks.push(Landmark {
            span: start..start + text.len(),
            group: group.is_some().then_some(self.output.groups.len()),
        });
        self.output.groups.extend(group);
        self.emit(text);
    }

    /// Reads up to a closing parenthesis, or the end.
    fn alternatives(&mut self, depth: usize) -> Answer<()> {
        if depth > Self::MAX_DEPTH {
            return Err(invalid("regular expression is too complex"));
        }
        loop {
            self.skip_blanks();
            if self.takes_bound() {
                return Err(invalid("quantifier operand invalid"));
            }
            match self.rest.next_if(|it| *it != ')') {
                None => break,
                Some('|') => self.emit("|"),
                Some(first) => {
                    if self.atom(first, depth)? == Piece::Atom {
                        self.skip_blanks();
                        self.quantifier()?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Also passes over each `(?#...)`.
    fn skip_blanks(&mut self) {
        skip_blanks(&mut self.rest, self.flags);
        while self.takes_all("(?#") {
            self.rest.find(|it| *it == ')');
            skip_blanks(&mut self.rest, self.flags);
        }
    }

    fn takes_all(&mut self, wanted: &str) -> bool {
        let mut rest = self.rest.clone();
        let is_there = wanted.chars().all(|it| rest.next() == Some(it));
        if is_there {
            self.rest = rest;
        }
        is_there
    }

    /// Takes the brace that opens a bound, if one comes next. Any other brace is a literal.
    fn takes_bound(&mut self) -> bool {
        let mut rest = self.rest.clone();
        if rest.next() != Some('{') {
            return false;
        }
        skip_blanks(&mut rest, self.flags);
        rest.peek().is_some_and(char::is_ascii_digit) && self.takes('{')
    }

    fn atom(&mut self, first: char, depth: usize) -> Answer<Piece> {
        match first {
            '*' | '+' | '?' => return Err(invalid("quantifier operand invalid")),
            '(' => return self.group(depth),
            '^' | '$' => {
                let mode = if self.flags.anchors_at_newline {
                    "m"
                } else {
                    ""
                };
                return Ok(self.constraint(&format!("(?{mode}:{first})")));
            }
            '.' => self.emit(if self.flags.stops_at_newline {
                "."
            } else {
                "(?s:.)"
            }),
            '[' if self.takes_all("[:<:]]") => return Ok(self.word_boundary(WORD_START)),
            '[' if self.takes_all("[:>:]]") => return Ok(self.word_boundary(WORD_END)),
            '[' => self.brackets()?,
            '\\' => match self.escape()? {
                Escape::Character(character) => self.literal(character),
                Escape::Class { name, is_negated } => self.class(name, is_negated)?,
                Escape::WordBoundary(kind) => return Ok(self.word_boundary(kind)),
                Escape::Constraint(constraint) => return Ok(self.constraint(constraint)),
                Escape::BackReference(to) => self.back_reference(to)?,
            },
            _ => self.literal(first),
        }
        Ok(Piece::Atom)
    }

    fn constraint(&mut self, constraint: &str) -> Piece {
        self.emit_landmark(constraint, None);
        Piece::Constraint
    }

    fn word_boundary(&mut self, kind: &str) -> Piece {
        self.distinctions.note_word_boundary();
        self.constraint(&match self.flags.locale {
            Locale::C => format!("(?-u:{kind})"),
            Locale::Utf8 => format!("(?u:{kind})"),
        })
    }

    fn back_reference(&mut self, to: u32) -> Answer<()> {
        let group = self.numbered.get(to as usize - 1).cloned().flatten();
        let Some(to) = group.filter(|_| !self.is_in_lookaround) else {
            return Err(invalid("invalid backreference number"));
        };
        let ignores_case = self.flags.ignores_case;
        self.emit_landmark("()", Some(Group::BackReference { to, ignores_case }));
        Ok(())
    }

    fn group(&mut self, depth: usize) -> Answer<Piece> {
        let mut opening = "(".to_owned();
        if self.takes('?') {
            opening += if self.takes('<') { "?<" } else { "?" };
            opening.extend(self.rest.next());
        }
        match opening.as_str() {
            "(" if !self.is_in_lookaround => {
                let (number, landmark) = (self.numbered.len(), self.output.landmarks.len());
                self.numbered.push(None);
                self.emit_landmark("", Some(Group::Numbered));
                self.enclosed("(", depth)?;
                let span = &mut self.output.landmarks[landmark].span;
                span.end = self.output.pattern.len();
                self.numbered[number] = Some(span.clone());
                Ok(Piece::Atom)
            }
            "(" | "(?:" => self.enclosed("(?:", depth).map(|()| Piece::Atom),
            "(?=" | "(?!" | "(?<=" | "(?<!" => {
                self.lookaround(&opening, depth).map(|()| Piece::Constraint)
            }
            _ => Err(invalid("quantifier operand invalid")),
        }
    }

    fn enclosed(&mut self, opening: &str, depth: usize) -> Answer<()> {
        self.emit(opening);
        self.alternatives(depth + 1)?;
        if !self.takes(')') {
            return Err(invalid("parentheses () not balanced"));
        }
        self.emit(")");
        Ok(())
    }

    fn lookaround(&mut self, opening: &str, depth: usize) -> Answer<()> {
        let outer = mem::take(&mut self.output);
        let was_in_lookaround = mem::replace(&mut self.is_in_lookaround, true);
        self.enclosed("(?:", depth)?;
        self.is_in_lookaround = was_in_lookaround;
        let look = Lookaround {
            body: mem::replace(&mut self.output, outer),
            side: if opening.contains('<') {
                Side::Behind
            } else {
                Side::Ahead
            },
            is_negated: opening.ends_with('!'),
        };
        self.emit_landmark("()", Some(Group::Lookaround(look)));
        Ok(())
    }

    fn quantifier(&mut self) -> Answer<()> {
        let bound = self.takes_bound().then_some('{');
        match bound.or_else(|| self.rest.next_if(|it| matches!(it, '*' | '+' | '?'))) {
            None => return Ok(()),
            Some('{') => {
                let least = self.count().unwrap_or(0);
                let is_exact = !self.takes(',');
                let most = if is_exact { Some(least) } else { self.count() };
                if self.rest.peek().is_none() {
                    return Err(invalid("braces {} not balanced"));
                }
                if !self.takes('}') || !(least..=MAX_REPEATS).contains(&most.unwrap_or(least)) {
                    return Err(invalid("invalid repetition count(s)"));
                }
                // Unlike `{2,2}`, `{2}` prefers whatever its atom does.
                self.emit(&match most {
                    _ if is_exact => format!("{{{least}}}"),
                    Some(most) => format!("{{{least},{most}}}"),
                    None => format!("{{{least},}}"),
                });
            }
            Some(symbol) => self.output.pattern.push(symbol),
        }
        let is_lazy = self.takes('?');
        self.emit(if is_lazy { "?" } else { "" });
        Ok(())
    }

    /// A number in a bound, with any blanks around its digits.
    fn count(&mut self) -> Option<u32> {
        let digits = std::iter::from_fn(|| {
            skip_blanks(&mut self.rest, self.flags);
            self.rest.next_if(char::is_ascii_digit)
        });
        let add = |count: Option<u32>, digit: char| {
            Some((count.unwrap_or(0) * 10 + digit.to_digit(10)?).min(MAX_REPEATS + 1))
        };
        digits.fold(None, add)
    }

    /// One digit is a back reference, and so are several that number a group. Others are octal.
    fn numbered_escape(&mut self) -> Option<Escape> {
        let (start, may_refer) = (self.rest.clone(), self.rest.peek() != Some(&'0'));
        if let Some(to) = self.number(10, 8).filter(|_| may_refer)
            && (to < 10 || to as usize <= self.numbered.len())
        {
            return Some(Escape::BackReference(to));
        }
        self.rest = start;
        // The code must fit in a byte.
        let most_digits = if self.rest.peek() < Some(&'4') { 3 } else { 2 };
        char::from_u32(self.number(8, most_digits)?).map(Escape::Character)
    }

    fn number(&mut self, radix: u32, most_digits: usize) -> Option<u32> {
        let digits = std::iter::from_fn(|| self.rest.next_if(|it| it.is_digit(radix)));
        u32::from_str_radix(&digits.take(most_digits).collect::<String>(), radix).ok()
    }

    fn code_point(&mut self, digits: usize) -> Option<u32> {
        let there = (self.rest.clone().take(digits)).filter(char::is_ascii_hexdigit);
        (there.count() == digits).then(|| self.number(16, digits))?
    }

    fn escape(&mut self) -> Answer<Escape> {
        let bad = || invalid("invalid escape \\ sequence");
        let coded = |code: Option<u32>| {
            code.and_then(char::from_u32)
                .map(Escape::Character)
                .ok_or_else(bad)
        };
        if self.rest.peek().is_some_and(char::is_ascii_digit) {
            return self.numbered_escape().ok_or_else(bad);
        }
        let letter = self.rest.next().ok_or_else(bad)?;
        let is_negated = letter.is_ascii_uppercase();
        let class = |name| Escape::Class { name, is_negated };
        Ok(match letter {
            'd' | 'D' => class("digit"),
            's' | 'S' => class("space"),
            'w' | 'W' => class("word"),
            'A' => Escape::Constraint(r"\A"),
            'Z' => Escape::Constraint(r"\z"),
            'm' => Escape::WordBoundary(WORD_START),
            'M' => Escape::WordBoundary(WORD_END),
            'y' => Escape::WordBoundary(r"\b"),
            'Y' => Escape::WordBoundary(r"\B"),
            'x' => coded(self.number(16, 255))?,
            'u' => coded(self.code_point(4))?,
            'U' => coded(self.code_point(8))?,
            'c' => coded(self.rest.next().map(|it| u32::from(it) & 0x1f))?,
            _ if letter.is_ascii_alphanumeric() => {
                let mut controls = "abBefnrtv"
                    .chars()
                    .zip("\x07\x08\\\x1b\x0c\n\r\t\x0b".chars());
                Escape::Character(controls.find(|it| it.0 == letter).ok_or_else(bad)?.1)
            }
            _ => Escape::Character(letter),
        })
    }

    fn literal(&mut self, character: char) {
        self.emit("[");
        self.single(character);
        self.emit("]");
    }

    /// As in PostgreSQL, a title-case letter that ignores case matches its two others, and not itself.
    fn single(&mut self, character: char) {
        let locale = self.flags.locale;
        let [one, other] = match self.flags.ignores_case {
            true => [locale.to_lower(character), locale.to_upper(character)],
            false => [character; 2],
        };
        self.exactly(one, one);
        if other != one {
            self.exactly(other, other);
        }
    }

    fn range(&mut self, first: char, last: char) -> Answer<()> {
        self.exactly(first, last);
        if self.flags.ignores_case {
            base::effort::spend((first..=last).size_hint().0.min(EFFORT_FOR_ALL_CASES));
            for other in self.flags.locale.other_cases(first..=last) {
                self.exactly(other, other);
            }
        }
        self.check_size()
    }

    fn exactly(&mut self, first: char, last: char) {
        self.distinctions.note_range(first, last);
        let pattern = &mut self.output.pattern;
        let (before, [first, last]) = (pattern.len(), [first, last].map(u32::from));
        _ = write!(pattern, "\\x{{{first:x}}}");
        if last != first {
            _ = write!(pattern, "-\\x{{{last:x}}}");
        }
        self.written_bytes += pattern.len() - before;
        base::effort::spend(EFFORT_FOR_A_BYTE);
    }

    /// It is written in brackets, which may stand inside others.
    fn class(&mut self, name: &str, is_negated: bool) -> Answer<()> {
        let class = Class::named(name).ok_or_else(|| invalid("invalid character class"))?;
        self.distinctions.note_class(class);
        self.emit(&format!("[{}[:{name}:]", if is_negated { "^" } else { "" }));
        (self.alphabet.members(class)).for_each(|member| self.exactly(member, member));
        self.emit("]");
        self.check_size()
    }

    fn check_size(&self) -> Answer<()> {
        match self.written_bytes > MAX_TRANSLATED_BYTES {
            true => Err(invalid("regular expression is too complex")),
            false => Ok(()),
        }
    }

    fn brackets(&mut self) -> Answer<()> {
        let is_negated = self.takes('^');
        self.emit(match (is_negated, self.flags.stops_at_newline) {
            (true, true) => "[^\\n",
            (true, false) => "[^",
            (false, _) => "[",
        });
        loop {
            let first = self.member()?;
            let is_range = self.rest.clone().nth(1) != Some(']') && self.takes('-');
            match (first, is_range.then(|| self.member()).transpose()?) {
                (Some(only), None) => self.single(only),
                (Some(first), Some(Some(last))) if first <= last => self.range(first, last)?,
                (None, None) => {}
                _ => return Err(invalid("invalid character range")),
            }
            if self.takes(']') {
                self.emit("]");
                return Ok(());
            }
        }
    }

    /// The next character in brackets, or `None` once it has emitted a class.
    fn member(&mut self) -> Answer<Option<char>> {
        let unbalanced = || invalid("brackets [] not balanced");
        match self.rest.next().ok_or_else(unbalanced)? {
            '[' if self.takes(':') => {
                let name: String =
                    std::iter::from_fn(|| self.rest.next_if(|it| *it != ':')).collect();
                if !self.takes(':') || !self.takes(']') {
                    return Err(unbalanced());
                }
                match name.as_str() {
                    "lower" | "upper" if self.flags.ignores_case => self.class("alpha", false)?,
                    name => self.class(name, false)?,
                }
            }
            '[' if self.takes('.') || self.takes('=') => {
                return Err(SqlError::unsupported("a collating element"));
            }
            '\\' => match self.escape()? {
                Escape::Character(character) => return Ok(Some(character)),
                Escape::Class { name, is_negated } => self.class(name, is_negated)?,
                Escape::Constraint(_) | Escape::WordBoundary(_) | Escape::BackReference(_) => {
                    return Err(invalid("invalid escape \\ sequence"));
                }
            },
            character => return Ok(Some(character)),
        }
        Ok(None)
    }
}
