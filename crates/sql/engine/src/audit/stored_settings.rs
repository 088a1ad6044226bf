//! Keeps a role from weakening its own audit by a setting that it stored before the audit existed.
//!
//! Until cluster version 8, any role could store any name with a dot in it, for itself or for its database.
//! Nothing tells such a setting from one that a superuser stored under version 8. So one that is
//! [in doubt](Setting::is_in_doubt) may have more statements logged, or fewer literals, and nothing else.

use std::rc::Rc;

use catalog::Setting;
use types::{Type, Value, wire};

use super::Kinds;

/// The names and values that a session starts with, given the `settings` that apply to it, weakest first.
pub fn heeded(settings: &[&Rc<Setting>]) -> Vec<(String, String)> {
    let (mut heeded, mut inherited) = (Vec::new(), Kinds::empty());
    for setting in settings {
        let mut value = setting.value.clone();
        if setting.name.eq_ignore_ascii_case(Setting::AUDITED_KINDS) {
            let own = Kinds::of_list(&value);
            inherited = match own {
                Some(own) if !setting.is_in_doubt() => own,
                _ => own.unwrap_or_default() | inherited,
            };
            if own != Some(inherited) {
                value = inherited.names();
            }
        } else if setting.is_in_doubt()
            && wire::parse(Type::Boolean, &value).ok() != Some(Value::Boolean(false))
        {
            continue;
        }
        heeded.push((setting.name.clone(), value));
    }
    heeded
}

#[cfg(test)]
mod tests {
    use catalog::Oid;

    use super::*;

    /// What a role gets from `own`, stored by an earlier release, over `general`, stored for every role.
    fn outcome(name: &str, general: &str, own: &str) -> String {
        let stored = |role: Option<Oid>, value: &str| {
            Rc::new(Setting {
                oid: Oid::FIRST_FREE,
                database: None,
                role,
                name: name.to_owned(),
                value: value.to_owned(),
                is_by_superuser: false,
            })
        };
        let settings = [&stored(None, general), &stored(Some(Oid::FIRST_FREE), own)];
        heeded(&settings).pop().unwrap().1
    }

    #[test]
    fn a_setting_of_unknown_origin_only_adds_statements_or_hides_literals() {
        assert_eq!(outcome("pgaudit.log", "write", "none"), "write");
        assert_eq!(outcome("PGAudit.Log", "write", "nonsense"), "write");
        assert_eq!(outcome("pgaudit.log", "write", "read"), "read,write");
        assert_eq!(outcome("pgaudit.log", "write", "all"), "all");
        assert_eq!(outcome("ledgerline.log_literals", "off", "on"), "off");
        assert_eq!(outcome("ledgerline.log_literals", "on", "off"), "off");
        assert_eq!(outcome("app.other", "off", "on"), "on");
    }
}
