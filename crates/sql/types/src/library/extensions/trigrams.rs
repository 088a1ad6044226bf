//! `pg_trgm`: how alike two texts are, by the runs of three letters that their words share.

use std::collections::{BTreeMap, BTreeSet};

use crate::library::{Answer, Arguments, Library};
use crate::{Array, Expr, Float, Locale, Operation, Service, SqlError, Type, Value};

pub(crate) type Trigram = [char; 3];
type Measure = fn(&str, &str, Locale) -> f32;

const EFFORT_FOR_A_TRIGRAM: usize = 64;

pub(super) fn define(library: &mut Library) {
    library.function("show_trgm(text) -> text[] with locale", show);
    let swapped: Measure = |text, word, locale| word_similarity(word, text, locale);
    let measures: [(&str, &str, &str, Measure); 3] = [
        ("similarity", "%", "<->", similarity),
        ("word_similarity", "<%", "<<->", word_similarity),
        ("word_similarity", "%>", "<->>", swapped),
    ];
    for (name, test, distance, measure) in measures {
        let measure = move |a: &Arguments<'_>| Ok(measure(a.text(0)?, a.text(1)?, a.locale));
        if test != "%>" {
            library.function(
                &format!("{name}(text, text) -> float4 with locale"),
                move |a| measure(a).map(real),
            );
        }
        library.function(
            &format!("{distance}(text, text) -> float4 with locale"),
            move |a| Ok(real(1.0 - measure(a)?)),
        );
        library.implying(vec![threshold(name)], |library| {
            library.function(
                &format!("{test}(text, text) -> bool with locale"),
                move |a| Ok(f64::from(measure(a)?) >= a.double(2)?),
            );
        });
    }
    library.implying(vec![threshold("similarity")], |library| {
        library.function("show_limit() -> float4", |a| Ok(real(a.double(0)? as f32)));
    });
}

/// The session's setting for a measure.
fn threshold(measure: &str) -> Expr {
    let text = |text: &str| Expr::Constant(text.into());
    let name = text(&format!("pg_trgm.{measure}_threshold"));
    let set = Expr::Apply(
        Operation::Service(Service::Variable),
        vec![name, Expr::Constant(true.into())],
    );
    let set = Expr::Apply(Operation::NullIf, vec![set, text("")]);
    let default = text(if measure == "similarity" {
        "0.3"
    } else {
        "0.6"
    });
    // `Expr::cast` would look in the library, which is still being built.
    Expr::Apply(
        Operation::Cast(Type::Double),
        vec![Expr::Apply(Operation::Coalesce, vec![set, default])],
    )
}

fn real(number: f32) -> Value {
    Value::Real(Float(number.into()))
}

/// Those of each word in turn, in lower case, with two blanks before the word and one after.
pub(crate) fn trigrams(text: &str, locale: Locale) -> Vec<Trigram> {
    trigrams_of_part(text, locale, [true; 2])
}

/// Those that any text has which holds `part`. The flags say whether it starts and ends that text.
pub(crate) fn trigrams_of_part(
    part: &str,
    locale: Locale,
    [starts, ends]: [bool; 2],
) -> Vec<Trigram> {
    base::effort::spend(EFFORT_FOR_A_TRIGRAM * part.len());
    let (part, mut all) = (locale.lower(part), Vec::new());
    let words = Vec::from_iter(part.split(|it| !locale.is_alphanumeric(it)));
    for (place, word) in words.iter().enumerate().filter(|it| !it.1.is_empty()) {
        let before = if starts || place > 0 { "  " } else { "" };
        let after = if ends || place + 1 < words.len() {
            " "
        } else {
            ""
        };
        let padded = Vec::from_iter([before, word, after].into_iter().flat_map(str::chars));
        all.extend(padded.windows(3).map(|it| [it[0], it[1], it[2]]));
    }
    all
}

fn show(a: &Arguments<'_>) -> Answer<Array> {
    let all = BTreeSet::from_iter(trigrams(a.text(0)?, a.locale));
    // PostgreSQL shows a checksum in place of such a one.
    if !all.iter().flatten().all(char::is_ascii) {
        return Err(SqlError::unsupported("show_trgm of letters beyond ASCII"));
    }
    Array::list(
        Type::Text,
        all.iter().map(|it| String::from_iter(it).into()).collect(),
    )
}

/// Jaccard's index, of two sets of these sizes.
fn ratio(shared: usize, left: usize, right: usize) -> f32 {
    shared as f32 / (left + right - shared).max(1) as f32
}

fn similarity(left: &str, right: &str, locale: Locale) -> f32 {
    let [left, right] = [left, right].map(|it| BTreeSet::from_iter(trigrams(it, locale)));
    ratio(left.intersection(&right).count(), left.len(), right.len())
}

/// The best similarity of `word` to a stretch of `text`. As in PostgreSQL the search is greedy: at
/// each trigram that the two share, the stretch's start moves on to wherever suits it best.
fn word_similarity(word: &str, text: &str, locale: Locale) -> f32 {
    let (word, text) = (
        BTreeSet::from_iter(trigrams(word, locale)),
        trigrams(text, locale),
    );
    let (mut start, mut best) = (0, 0.0_f32);
    for end in (0..text.len()).filter(|&it| word.contains(&text[it])) {
        base::effort::spend(EFFORT_FOR_A_TRIGRAM * (end + 1 - start));
        let last_places = BTreeMap::from_iter((start..=end).map(|it| (text[it], it)));
        let mut size = last_places.len();
        let mut shared = last_places.keys().filter(|it| word.contains(*it)).count();
        let (mut best_here, places) = (0.0, start..=end);
        for place in places {
            if ratio(shared, word.len(), size) > best_here {
                (start, best_here) = (place, ratio(shared, word.len(), size));
            }
            if last_places[&text[place]] == place {
                size -= 1;
                shared -= usize::from(word.contains(&text[place]));
            }
        }
        best = best.max(best_here);
    }
    best
}
