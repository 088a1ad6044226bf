//! `citext`: text that is compared, matched and searched without regard to case.

use crate::library::{Answer, Arguments, Library, check_size};
use crate::{
    AggregateFunction, Comparison, Function, Locale, Operation, Pattern, SqlError, Type, Value,
};

pub(super) fn define(library: &mut Library) {
    for comparison in Comparison::ALL {
        let declaration = format!("{}(citext, citext) -> bool", comparison.symbol());
        library.operation(&declaration, move |_| Operation::Compare(comparison));
    }
    library.aggregate("min(citext) -> citext", AggregateFunction::Min);
    library.aggregate("max(citext) -> citext", AggregateFunction::Max);
    for caseless in ["~*", "!~*", "~~*", "!~~*"] {
        let plain = caseless.trim_end_matches('*');
        let declaration = format!("{plain} {caseless}(citext, T) -> bool for citext text");
        library.function(&declaration, move |a| {
            on_text(caseless, 2)?.call(a.returns, a)
        });
    }
    for (name, rest, flags) in [
        ("regexp_match", "text?) -> text[]", 2),
        ("regexp_split_to_array", "text?) -> text[]", 2),
        ("regexp_replace", "text, text?) -> text", 3),
    ] {
        library.function(&format!("{name}(citext, citext, {rest}"), move |a| {
            on_text(name, flags + 1)?.call(a.returns, &ignoring_case(a, flags)?)
        });
    }
    for (name, returns) in [
        ("regexp_matches", "text[]"),
        ("regexp_split_to_table", "text"),
    ] {
        library.rows(
            &format!("{name}(citext, citext, text?) -> {returns}"),
            move |a| on_text(name, 3)?.rows(a.returns, &ignoring_case(a, 2)?),
        );
    }
    library.function("strpos(citext, citext) -> int4", |a| {
        let lower = |place| a.text(place).map(|it| Locale::Utf8.lower(it).into());
        on_text("strpos", 2)?.call(a.returns, &[lower(0)?, lower(1)?])
    });
    library.function("replace(citext, citext, citext) -> text", |a| {
        let operands = [a[0].clone(), literally(a)?, a[2].clone(), "gi".into()];
        on_text("regexp_replace", 4)?.call(a.returns, &operands)
    });
    library.function("split_part(citext, citext, int4) -> text", |a| {
        let (ty, operands) = (
            crate::signature::array_of(Type::Text)?,
            [a[0].clone(), literally(a)?, "i".into()],
        );
        let parts = on_text("regexp_split_to_array", 3)?.call(ty, &operands)?;
        let place = usize::try_from(a.integer(2)?.saturating_sub(1)).ok();
        Ok(parts
            .as_array()
            .and_then(|it| it.elements().get(place?))
            .cloned())
    });
    library.function("translate(citext, citext, text) -> text", |a| {
        let (translate, from) = (on_text("translate", 3)?, a.text(1)?);
        let cases = [Locale::Utf8.lower(from), Locale::Utf8.upper(from)];
        (cases.into_iter()).try_fold(a[0].clone(), |text, from| {
            translate.call(a.returns, &[text, from.into(), a[2].clone()])
        })
    });
}

/// The function of this name that takes so many texts.
fn on_text(name: &str, count: usize) -> Answer<Function> {
    let takes_texts = |it: &&Function| {
        let patterns = it.declaration().parameters.iter().map(|it| it.pattern);
        patterns.eq(std::iter::repeat_n(Pattern::Exactly(Type::Text), count))
    };
    let found = Function::named(name).iter().find(takes_texts);
    found
        .map(|it| it.in_locale(Locale::Utf8))
        .ok_or_else(SqlError::ill_typed)
}

/// The arguments, with an `i` before any flags at `place`.
fn ignoring_case(a: &Arguments<'_>, place: usize) -> Answer<Vec<Value>> {
    let flags = format!(
        "i{}",
        a.optional(place, Arguments::text)?.unwrap_or_default()
    );
    Ok(a.iter()
        .take(place)
        .cloned()
        .chain([flags.into()])
        .collect())
}

/// A pattern that matches just the second argument.
fn literally(a: &Arguments<'_>) -> Answer {
    check_size(2 * a.text(1)?.len())?;
    let escaped = |it: char| {
        it.is_ascii_punctuation()
            .then_some('\\')
            .into_iter()
            .chain([it])
    };
    Ok(String::from_iter(a.text(1)?.chars().flat_map(escaped)).into())
}
