//! Access control lists: who has granted which privileges on one object to whom.

use serde::{Deserialize, Serialize};

use crate::{Oid, Role};

/// A set of privileges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Privileges(u16);

bitflags::bitflags! {
    // The bits are in the order of `LETTERS`.
    impl Privileges: u16 {
        const INSERT = 1;
        const SELECT = 1 << 1;
        const UPDATE = 1 << 2;
        const DELETE = 1 << 3;
        const TRUNCATE = 1 << 4;
        const REFERENCES = 1 << 5;
        const TRIGGER = 1 << 6;
        const EXECUTE = 1 << 7;
        const USAGE = 1 << 8;
        const CREATE = 1 << 9;
        const TEMPORARY = 1 << 10;
        const CONNECT = 1 << 11;
    }
}

/// How PostgreSQL's `aclitem` writes each privilege.
const LETTERS: &str = "arwdDxtXUCTc";

impl Privileges {
    /// The privilege that SQL calls `word`, in any case.
    pub fn named(word: &str) -> Option<Self> {
        match &*word.to_ascii_uppercase() {
            "TEMP" => Some(Self::TEMPORARY),
            word => Self::from_name(word),
        }
    }

    /// The privilege that an `aclitem` writes as `letter`.
    pub fn lettered(letter: char) -> Option<Self> {
        LETTERS.find(letter).map(|bit| Self(1 << bit))
    }

    /// Each privilege in the set, with its letter.
    pub fn letters(self) -> impl Iterator<Item = (char, Self)> {
        let all = LETTERS.chars().zip(Self::all());
        all.filter(move |(_, privilege)| self.contains(*privilege))
    }
}

/// The kinds of thing on which privileges are granted. A view counts as a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Securable {
    Database,
    Schema,
    Table,
    Column,
    Sequence,
    Type,
    Function,
}

impl Securable {
    /// What `ALL PRIVILEGES` means.
    pub fn privileges(self) -> Privileges {
        use Privileges as P;
        let of_column = P::INSERT | P::SELECT | P::UPDATE | P::REFERENCES;
        match self {
            Self::Database => P::CREATE | P::TEMPORARY | P::CONNECT,
            Self::Schema => P::USAGE | P::CREATE,
            Self::Table => of_column | P::DELETE | P::TRUNCATE | P::TRIGGER,
            Self::Column => of_column,
            Self::Sequence => P::SELECT | P::UPDATE | P::USAGE,
            Self::Type => P::USAGE,
            Self::Function => P::EXECUTE,
        }
    }

    /// The list that such a thing has until a GRANT or a REVOKE names it.
    pub fn default_acl(self, owner: Oid) -> Acl {
        let (anyones, owners) = match self {
            Self::Database => (
                Privileges::TEMPORARY | Privileges::CONNECT,
                self.privileges(),
            ),
            Self::Type | Self::Function => (self.privileges(), self.privileges()),
            Self::Schema | Self::Table | Self::Sequence => (Privileges::empty(), self.privileges()),
            Self::Column => (Privileges::empty(), Privileges::empty()),
        };
        let grants = [(Role::PUBLIC, anyones), (owner, owners)];
        Acl::from_iter(grants.map(|(grantee, privileges)| Grant::new(grantee, owner, privileges)))
    }
}

/// What one role has granted to another: PostgreSQL's `aclitem`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    pub grantee: Oid,
    pub grantor: Oid,
    pub privileges: Privileges,
    /// Those of its privileges that the grantee may grant in turn.
    pub options: Privileges,
}

impl Grant {
    /// A grant without the grant option.
    pub fn new(grantee: Oid, grantor: Oid, privileges: Privileges) -> Self {
        let options = Privileges::empty();
        Self {
            grantee,
            grantor,
            privileges,
            options,
        }
    }

    fn parties(&self) -> (Oid, Oid) {
        (self.grantee, self.grantor)
    }
}

/// A list of grants, oldest first. No grant is empty, and no two are between the same roles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl(Vec<Grant>);

impl Acl {
    pub fn grants(&self) -> &[Grant] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The privileges, and the grant options, of the grantees that `includes` accepts.
    pub fn held_by(&self, includes: impl Fn(Oid) -> bool) -> (Privileges, Privileges) {
        let grants = self.0.iter().filter(|it| includes(it.grantee));
        grants.fold(Default::default(), |(privileges, options), it| {
            (privileges | it.privileges, options | it.options)
        })
    }

    /// Every role that has given or been given something.
    pub fn roles(&self) -> impl Iterator<Item = Oid> {
        let parties = self.0.iter().flat_map(|it| [it.grantee, it.grantor]);
        parties.filter(|role| *role != Role::PUBLIC)
    }

    pub fn add(&mut self, grant: Grant) {
        match self.0.iter_mut().find(|it| it.parties() == grant.parties()) {
            Some(old) => {
                old.privileges |= grant.privileges;
                old.options |= grant.options;
            }
            None if grant.privileges.is_empty() => {}
            None => self.0.push(grant),
        }
    }

    /// Takes away `grant`'s privileges and options, and returns the options that were lost.
    pub fn subtract(&mut self, grant: Grant) -> Privileges {
        let Some(old) = self.0.iter_mut().find(|it| it.parties() == grant.parties()) else {
            return Privileges::empty();
        };
        let lost = old.options & (grant.options | grant.privileges);
        old.privileges -= grant.privileges;
        old.options -= lost;
        self.0.retain(|it| !it.privileges.is_empty());
        lost
    }

    /// The same list, with a new owner wherever the old one stood.
    pub fn handed_over(&self, from: Oid, to: Oid) -> Self {
        let swap = |role| if role == from { to } else { role };
        let grants = self.0.iter().map(|it| Grant {
            grantee: swap(it.grantee),
            grantor: swap(it.grantor),
            ..*it
        });
        grants.collect()
    }

    pub fn sorted(mut self) -> Self {
        self.0.sort();
        self
    }
}

impl FromIterator<Grant> for Acl {
    fn from_iter<Grants: IntoIterator<Item = Grant>>(grants: Grants) -> Self {
        let mut acl = Self::default();
        grants.into_iter().for_each(|grant| acl.add(grant));
        acl
    }
}

/// What `ALTER DEFAULT PRIVILEGES` has said about the objects that one role will create.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefaultAcl {
    pub oid: Oid,
    pub role: Oid,
    /// With no schema, `acl` replaces the usual list. With one, it adds to that list there.
    pub schema: Option<Oid>,
    pub kind: Securable,
    pub acl: Acl,
}
