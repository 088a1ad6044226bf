//! The operators and functions that take a `jsonpath`. The work is done in [`crate::json`].

use super::sets::singly;
use super::{Answer, Arguments, Library};
use crate::Value;
use crate::json::{Jsonb, Path, Query};

pub(super) fn define(library: &mut Library) {
    const OPERANDS: &str = "(jsonb, jsonpath) -> bool with locale";
    library.function(&format!("@? jsonb_path_exists_opr{OPERANDS}"), |a| {
        ask(a, false, |it| it.exists())
    });
    library.function(&format!("@@ jsonb_path_match_opr{OPERANDS}"), |a| {
        ask(a, false, |it| it.matches())
    });
    functions(library, false);
    functions(library, true);
}

fn functions(library: &mut Library, has_zone: bool) {
    const LIST: &str = "target jsonb, path jsonpath, vars jsonb = {}, silent bool = false";
    let declare = |name: &str, returns: &str| match has_zone {
        true => format!("jsonb_path_{name}_tz({LIST}) -> {returns} with locale, now, zone"),
        false => format!("jsonb_path_{name}({LIST}) -> {returns} with locale"),
    };
    let items = move |a: &Arguments<'_>| ask(a, has_zone, |it| it.items());
    library.function(&declare("exists", "bool"), move |a| {
        ask(a, has_zone, |it| it.exists())
    });
    library.function(&declare("match", "bool"), move |a| {
        ask(a, has_zone, |it| it.matches())
    });
    library.rows(&declare("query", "jsonb"), move |a| {
        Ok(singly(items(a)?.into_iter().map(Value::Jsonb)))
    });
    library.function(&declare("query_array", "jsonb"), move |a| {
        Jsonb::array(items(a)?)
    });
    library.function(&declare("query_first", "jsonb"), move |a| {
        Ok(items(a)?.into_iter().next())
    });
}

fn ask<T>(a: &Arguments<'_>, has_zone: bool, question: fn(&Query<'_>) -> Answer<T>) -> Answer<T> {
    question(&Query {
        path: &*Path::get(a.text(1)?)?,
        root: a.jsonb(0)?,
        variables: a.optional(2, Arguments::jsonb)?,
        is_silent: a.optional(3, Arguments::boolean)?.unwrap_or(true),
        clock: match has_zone {
            true => Some((a.zone()?, a.now()?)),
            false => None,
        },
        locale: a.locale,
    })
}
