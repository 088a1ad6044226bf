//! Host-based authentication: which clients may log in, and how. The rules are written as in PostgreSQL's
//! `pg_hba.conf`, and the first that matches a client decides.
//!
//! Whatever PostgreSQL would understand and this does not is refused, so that no rule is looser than it looks.

use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;

/// The lines of a `pg_hba.conf` that could match a client with TLS, in order.
#[derive(Debug)]
pub struct Rules(Vec<Rule>);

#[derive(Debug)]
struct Rule {
    databases: Vec<Pattern>,
    roles: Vec<Pattern>,
    /// `None` for every address.
    network: Option<IpNet>,
    method: Method,
}

/// What a database or a role is matched against.
#[derive(Debug)]
enum Pattern {
    All,
    Named(String),
    /// A database that has the role's name.
    SameUser,
    /// A role that belongs to this one.
    MemberOf(String),
}

/// What a rule asks of the clients that it matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Reject,
    Password(ClientCertificate),
    /// A certificate whose common name is the role's, and no password.
    Certificate,
}

/// What a client must show beside its password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientCertificate {
    Optional,
    /// Any from a trusted authority: `clientcert=verify-ca`.
    Trusted,
    /// One whose common name is also the role's: `clientcert=verify-full`.
    OfTheRole,
}

/// A client, as the rules see it.
#[derive(Clone, Copy)]
pub struct Applicant<'a> {
    pub address: IpAddr,
    pub database: &'a str,
    pub role: &'a str,
    /// The role and all those that it belongs to. They are needed only if the rules [name any](Rules::name_groups).
    pub groups: &'a [String],
}

/// One item of a field's list. A quoted one is never a keyword.
#[derive(Default)]
struct Word {
    text: String,
    is_quoted: bool,
}

impl Rules {
    pub(super) fn name_groups(&self) -> bool {
        let mut roles = self.0.iter().flat_map(|rule| &rule.roles);
        roles.any(|it| matches!(it, Pattern::MemberOf(_)))
    }

    /// `None` if no rule matches.
    pub(super) fn method_for(&self, client: Applicant<'_>) -> Option<Method> {
        let is_among = |name: &str, patterns: &[Pattern]| {
            patterns.iter().any(|pattern| match pattern {
                Pattern::All => true,
                Pattern::Named(named) => named == name,
                Pattern::SameUser => name == client.role,
                Pattern::MemberOf(group) => client.groups.contains(group),
            })
        };
        // A socket that listens on `::` sees an IPv4 client at a mapped address.
        let address = client.address.to_canonical();
        let matches = |rule: &&Rule| {
            rule.network.is_none_or(|it| it.contains(&address))
                && is_among(client.database, &rule.databases)
                && is_among(client.role, &rule.roles)
        };
        self.0.iter().find(matches).map(|rule| rule.method)
    }
}

/// Without a file, every client is asked for its password.
impl Default for Rules {
    fn default() -> Self {
        Self(vec![Rule {
            databases: vec![Pattern::All],
            roles: vec![Pattern::All],
            network: None,
            method: Method::Password(ClientCertificate::Optional),
        }])
    }
}

impl FromStr for Rules {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut rules = Vec::new();
        for (number, line) in joined_lines(text) {
            let rule = fields(&line).and_then(|fields| Rule::parse(&fields));
            rules.extend(rule.map_err(|problem| format!("line {number}: {problem}"))?);
        }
        match rules.is_empty() {
            true => Err("it has no host or hostssl line, so nobody could log in".to_owned()),
            false => Ok(Self(rules)),
        }
    }
}

impl Rule {
    /// `None` for an empty line, or one about a kind of connection that is never accepted.
    fn parse(fields: &[Vec<Word>]) -> Result<Option<Self>, String> {
        match fields.first().map(|it| single(it)).transpose()? {
            None | Some("local" | "hostnossl" | "hostgssenc") => return Ok(None),
            Some("host" | "hostssl" | "hostnogssenc") => {}
            Some(other) => return Err(format!("invalid connection type \"{other}\"")),
        }
        let [_, databases, roles, rest @ ..] = fields else {
            return Err(INCOMPLETE.to_owned());
        };
        // To PostgreSQL, `"all"` is the name of a host.
        if let Some([address]) = rest.first().map(Vec::as_slice)
            && address.is_quoted
            && address.text == "all"
        {
            return Err("invalid address \"all\": write it without quotes".to_owned());
        }
        let rest: Vec<_> = rest.iter().map(|it| single(it)).collect::<Result<_, _>>()?;
        // In PostgreSQL this keyword means physical replication, which nobody may ask for here.
        let databases = (databases.iter()).filter(|it| it.is_quoted || it.text != "replication");
        let databases: Vec<_> = databases
            .map(Pattern::of_database)
            .collect::<Result<_, _>>()?;
        if databases.is_empty() {
            return Ok(None);
        }
        let (network, rest) = network(&rest)?;
        Ok(Some(Self {
            databases,
            roles: roles
                .iter()
                .map(Pattern::of_role)
                .collect::<Result<_, _>>()?,
            network,
            method: method(rest)?,
        }))
    }
}

const INCOMPLETE: &str = "expected TYPE DATABASE USER ADDRESS METHOD";

impl Pattern {
    fn of_database(word: &Word) -> Result<Self, String> {
        match (&*word.text, word.is_quoted) {
            ("sameuser", false) => Ok(Self::SameUser),
            (keyword @ ("samerole" | "samegroup"), false) => {
                Err(format!("{keyword} is not supported"))
            }
            _ => Self::of_name(word),
        }
    }

    fn of_role(word: &Word) -> Result<Self, String> {
        match word.text.strip_prefix('+').filter(|_| !word.is_quoted) {
            Some(group) => Ok(Self::MemberOf(group.to_owned())),
            None => Self::of_name(word),
        }
    }

    fn of_name(Word { text, is_quoted }: &Word) -> Result<Self, String> {
        if text.starts_with('/') || text.starts_with('@') && !is_quoted {
            return Err(format!(
                "\"{text}\": patterns and included files are not supported"
            ));
        }
        Ok(match text == "all" && !is_quoted {
            true => Self::All,
            false => Self::Named(text.clone()),
        })
    }
}

/// Reads `all`, `ADDRESS/BITS` or `ADDRESS MASK`, and returns the fields that follow.
fn network<'a>(fields: &'a [&'a str]) -> Result<(Option<IpNet>, &'a [&'a str]), String> {
    // `IpNet`'s own parser would take `010` for ten, which to PostgreSQL is eight. `IpAddr`'s refuses it.
    let counted = |range: &str| {
        let (address, bits) = range.split_once('/')?;
        IpNet::new(address.parse().ok()?, bits.parse().ok()?).ok()
    };
    let masked = |address: &str, mask: &str| {
        let (address, mask): (IpAddr, IpAddr) = (address.parse().ok()?, mask.parse().ok()?);
        (IpNet::with_netmask(address, mask).ok()).filter(|_| address.is_ipv4() == mask.is_ipv4())
    };
    match fields {
        [] => Err(INCOMPLETE.to_owned()),
        ["all", rest @ ..] => Ok((None, rest)),
        [range, rest @ ..] if let Some(network) = counted(range) => Ok((Some(network), rest)),
        [address, mask, rest @ ..] if let Some(network) = masked(address, mask) => {
            Ok((Some(network), rest))
        }
        [other, ..] => Err(format!(
            "invalid address \"{other}\": write all, or a range such as 10.0.0.0/8"
        )),
    }
}

fn method(fields: &[&str]) -> Result<Method, String> {
    let (name, options) = fields.split_first().ok_or(INCOMPLETE)?;
    let certificate = match options {
        [] => ClientCertificate::Optional,
        ["clientcert=verify-ca"] if *name != "cert" => ClientCertificate::Trusted,
        ["clientcert=verify-full"] => ClientCertificate::OfTheRole,
        _ => return Err(format!("{name} does not support \"{}\"", options.join(" "))),
    };
    match *name {
        "reject" => Ok(Method::Reject),
        "cert" => Ok(Method::Certificate),
        // As in PostgreSQL, `md5` uses SCRAM for a password that is stored that way, as all are here.
        "scram-sha-256" | "md5" => Ok(Method::Password(certificate)),
        _ => Err(format!(
            "the method \"{name}\" is not supported: use scram-sha-256, cert or reject"
        )),
    }
}

fn single(field: &[Word]) -> Result<&str, String> {
    match field {
        [word] => Ok(&word.text),
        _ => Err("only databases and roles may be listed".to_owned()),
    }
}

/// Each line with its number. As in PostgreSQL, a backslash at its end joins the next to it, even in a comment.
fn joined_lines(text: &str) -> Vec<(usize, String)> {
    let (mut joined, mut is_continued) = (Vec::<(usize, String)>::new(), false);
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.trim_end_matches('\r');
        let part = line.strip_suffix('\\').unwrap_or(line);
        match joined.last_mut().filter(|_| is_continued) {
            Some((_, beginning)) => beginning.push_str(part),
            None => joined.push((number, part.to_owned())),
        }
        is_continued = part != line;
    }
    joined
}

/// Splits a line at its blanks, and each field at its commas. A blank may follow a comma.
fn fields(line: &str) -> Result<Vec<Vec<Word>>, String> {
    let (mut fields, mut field) = (Vec::new(), Vec::new());
    let (mut word, mut is_in_quotes) = (None::<Word>, false);
    let mut characters = line.chars().chain([' ']).peekable();
    while let Some(character) = characters.next() {
        match character {
            '"' if is_in_quotes && characters.next_if_eq(&'"').is_some() => {
                word.get_or_insert_default().text.push('"')
            }
            '"' => {
                let word = word.get_or_insert_default();
                word.is_quoted |= word.text.is_empty();
                is_in_quotes = !is_in_quotes;
            }
            ',' if !is_in_quotes => field.extend(word.take()),
            ' ' | '\t' | '\r' | '#' if !is_in_quotes => {
                if let Some(word) = word.take() {
                    field.push(word);
                    fields.push(std::mem::take(&mut field));
                }
                if character == '#' {
                    break;
                }
            }
            other => word.get_or_insert_default().text.push(other),
        }
    }
    match is_in_quotes || !field.is_empty() {
        true => Err("it ends inside quotes, or with a comma".to_owned()),
        false => Ok(fields),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_rule_that_matches_decides() {
        let rules = r#"
            local   all          all          peer
            hostnossl all        all          all  trust
            host    replication  all          all  reject   # only physical replication
            host    all          "all", "a #" all  reject
            hostssl shop,bank    +staff       10.1.0.0 255.255.0.0 md5 clientcert=verify-ca
            host    sameuser     all          10.0.0.0/8  cert
            host    all          all          fd00::/8    scram-sha-256"#;
        let rules: Rules = rules.parse().unwrap();
        let method = |address: &str, database, role| {
            let groups = &Vec::from_iter((role == "ann").then(|| "staff".to_owned()));
            let address = address.parse().unwrap();
            rules.method_for(Applicant {
                address,
                database,
                role,
                groups,
            })
        };
        let with_certificate = Some(Method::Password(ClientCertificate::Trusted));
        assert_eq!(method("10.1.2.3", "bank", "ann"), with_certificate);
        assert_eq!(method("::ffff:10.1.2.3", "shop", "ann"), with_certificate);
        assert_eq!(method("10.2.2.3", "bank", "ann"), None);
        assert_eq!(method("10.1.2.3", "bank", "bob"), None);
        assert_eq!(method("10.1.2.3", "bob", "bob"), Some(Method::Certificate));
        assert_eq!(method("fd00::1", "bank", "all"), Some(Method::Reject));
        assert_eq!(method("fd00::1", "bank", "a #"), Some(Method::Reject));
        let password = Some(Method::Password(ClientCertificate::Optional));
        assert_eq!(method("fd00::1", "replication", "bob"), password);
    }

    #[test]
    fn a_backslash_joins_the_next_line_to_a_rule_or_a_comment() {
        let text = "# a \\\r\nhost all all all md5\nlocal all all peer # b \\\nhost all all all md5\n\
                    host all all \\\n all reject";
        let Rules(rules) = text.parse().unwrap();
        let methods = Vec::from_iter(rules.iter().map(|rule| rule.method));
        assert_eq!(methods, [Method::Reject]);
    }

    #[test]
    fn a_rule_that_would_not_be_honoured_is_refused_with_its_line() {
        for (line, problem) in [
            ("host all all all trust", "not supported"),
            ("host all all all ldap ldapserver=a", "does not support"),
            ("host all all all cert map=people", "does not support"),
            (
                "host all all all cert clientcert=verify-ca",
                "does not support",
            ),
            ("host all all .example.com reject", "invalid address"),
            ("host all all 10.0.0.1 reject", "invalid address"),
            ("host all all 10.0.0.0/33 reject", "invalid address"),
            ("host all all 010.0.0.0/8 reject", "invalid address"),
            ("host all all 10.0.0.0 ff00:: reject", "invalid address"),
            ("host all all \"all\" md5", "invalid address"),
            ("host all @admins all reject", "not supported"),
            ("host samerole all all reject", "not supported"),
            ("host all all all", "expected TYPE"),
            ("host all \"all all reject", "inside quotes"),
            ("hosts all all all reject", "invalid connection type"),
        ] {
            let error = format!("# rules\n{line}").parse::<Rules>().unwrap_err();
            assert!(
                error.starts_with("line 2: ") && error.contains(problem),
                "{line}: {error}"
            );
        }
        assert!("local all all peer".parse::<Rules>().is_err());
    }
}
