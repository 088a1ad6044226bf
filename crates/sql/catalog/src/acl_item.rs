//! A grant as PostgreSQL writes an `aclitem`, such as `teller=ar*/ledgerline`.

use crate::{Acl, Cluster, Grant, Oid, Privileges, Role};

impl Cluster {
    pub fn show_acl(&self, acl: &Acl) -> Vec<String> {
        let show = |grant: &Grant| {
            let mut text = self.spelling(grant.grantee) + "=";
            for (letter, privilege) in grant.privileges.letters() {
                text.push(letter);
                text.extend(grant.options.contains(privilege).then_some('*'));
            }
            text + "/" + &self.spelling(grant.grantor)
        };
        acl.grants().iter().map(show).collect()
    }

    /// Reads one of the items that [`show_acl`](Self::show_acl) writes.
    pub fn read_grant(&self, item: &str) -> Option<Grant> {
        // A name may hold an equals sign too, but then it is within quotes.
        let is_unquoted = |at: &usize| item[..*at].matches('"').count().is_multiple_of(2);
        let equals = item.match_indices('=').map(|it| it.0).find(is_unquoted)?;
        let (letters, grantor) = item[equals + 1..].split_once('/')?;
        let mut grant = Grant::new(
            self.spelled(&item[..equals])?,
            self.spelled(grantor)?,
            Privileges::empty(),
        );
        let mut letters = letters.chars().peekable();
        while let Some(letter) = letters.next() {
            let privilege = Privileges::lettered(letter)?;
            grant.privileges |= privilege;
            grant
                .options
                .set(privilege, letters.next_if_eq(&'*').is_some());
        }
        Some(grant)
    }

    fn spelling(&self, role: Oid) -> String {
        match self.role_name(role) {
            _ if role == Role::PUBLIC => String::new(),
            name if name
                .chars()
                .all(|it| it.is_ascii_alphanumeric() || it == '_') =>
            {
                name
            }
            name => format!("\"{}\"", name.replace('"', "\"\"")),
        }
    }

    fn spelled(&self, text: &str) -> Option<Oid> {
        let quoted = text.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
        match quoted.unwrap_or(text).replace("\"\"", "\"") {
            name if name.is_empty() => Some(Role::PUBLIC),
            name => self.role_named(&name).map(|it| it.oid),
        }
    }
}
