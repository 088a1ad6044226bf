//! What three oracles must agree on before they have a Raft group to agree with, and the rule by
//! which they do.
//!
//! Only the first oracle writes a bootstrap record, only when `init` asks, and only if both others have
//! just said that they have none. They copy it, as does any oracle that later loses its disk.
//! Afterwards it carries the latest [`OracleMembership`] from oracle to oracle, so that they find each
//! other with no map, whoever has been replaced.

use base::{Address, ClusterId};
use multiraft::Founding;
use placement::{ClusterMap, OracleMembership, Profile, REPLICAS, Refusal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootstrapRecord {
    pub cluster: ClusterId,
    /// The founders, in order of address.
    pub oracles: Vec<Profile>,
    /// The cluster is known to be established. Once set, this spreads and is never cleared.
    pub established: bool,
    pub oracle_membership: OracleMembership,
}

impl BootstrapRecord {
    pub fn new(cluster: ClusterId, oracles: Vec<Profile>) -> Self {
        Self {
            cluster,
            oracle_membership: ClusterMap::founded(cluster, &oracles).oracle_membership(),
            oracles,
            established: false,
        }
    }

    /// Takes in whatever another copy knows.
    pub fn learn(&mut self, other: &Self) {
        if other.cluster == self.cluster {
            self.established |= other.established;
            if other.oracle_membership.version() > self.oracle_membership.version() {
                self.oracle_membership = other.oracle_membership.clone();
            }
        }
    }

    pub fn first_map(&self) -> ClusterMap {
        ClusterMap::founded(self.cluster, &self.oracles)
    }

    pub fn founding(&self) -> Founding {
        if self.established {
            Founding::Over
        } else {
            Founding::Allowed
        }
    }
}

/// Where one oracle stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stance {
    pub profile: Profile,
    /// The oracles that it was told to join, in order.
    pub oracles: Vec<Address>,
    pub bootstrap_record: Option<BootstrapRecord>,
}

impl Stance {
    pub fn may_found(&self) -> bool {
        self.oracles.len() == REPLICAS && self.oracles.contains(&self.profile.address)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Another oracle holds this one's bootstrap record too, so it may open its replicas.
    Proceed(BootstrapRecord),
    /// This oracle has no bootstrap record, and the others have one.
    Copy(BootstrapRecord),
    /// The cluster is running, and has yet to admit this oracle.
    Enrol(Vec<Address>),
    /// No oracle has a bootstrap record, so these three could be given one.
    MayFound(Vec<Profile>),
    Wait(Obstacle),
    Refuse(Refusal),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("the oracle at {0} does not answer")]
    Silent(Address),
    #[error("the oracle at {0} was given another --join")]
    OtherOracles(Address),
    #[error(
        "no running cluster is found, and to found one --join must name this oracle and two more"
    )]
    NoFounder,
    #[error("two oracles have the same name")]
    SameName,
    #[error("the oracles' folders belong to different clusters")]
    Disagreement,
    #[error("the other oracles have yet to learn of the cluster")]
    Unshared,
}

/// What the oracle `own` does next, given the answers of those others that gave one.
pub(crate) fn next_step(own: &Stance, others: &[Stance]) -> Step {
    let theirs: Vec<_> = others.iter().flat_map(|it| &it.bootstrap_record).collect();
    if let Some(ours) = &own.bootstrap_record
        && theirs.iter().any(|it| it.cluster == ours.cluster)
    {
        return Step::Proceed(merged(ours, &theirs));
    }
    if own.bootstrap_record.is_none()
        && let Some(step) = step_into_running_cluster(&own.profile, others, &theirs)
    {
        return step;
    }
    let all = || others.iter().chain([own]);
    let has_answered = |oracle: &&Address| all().any(|it| it.profile.address == **oracle);
    if let Some(silent) = own.oracles.iter().find(|oracle| !has_answered(oracle)) {
        return Step::Wait(Obstacle::Silent(silent.clone()));
    }
    if own.bootstrap_record.is_none() && !own.may_found() {
        return Step::Wait(Obstacle::NoFounder);
    }
    if let Some(odd) = others.iter().find(|it| it.oracles != own.oracles) {
        return Step::Wait(Obstacle::OtherOracles(odd.profile.address.clone()));
    }
    match (&own.bootstrap_record, &theirs[..]) {
        (_, [one, other]) if one.cluster != other.cluster => Step::Wait(Obstacle::Disagreement),
        (Some(ours), [other, _, ..]) => Step::Refuse(Refusal::OtherCluster {
            folder: ours.cluster,
            oracles: other.cluster,
        }),
        (Some(_), []) => Step::Wait(Obstacle::Unshared),
        (Some(_), _) => Step::Wait(Obstacle::Disagreement),
        (None, [bootstrap_record, ..]) => Step::Copy(merged(bootstrap_record, &theirs)),
        (None, []) => {
            let mut oracles: Vec<_> = all().map(|it| it.profile.clone()).collect();
            oracles.sort_by(|a, b| a.name.cmp(&b.name));
            if oracles.windows(2).any(|two| two[0].name == two[1].name) {
                return Step::Wait(Obstacle::SameName);
            }
            oracles.sort_by(|a, b| a.address.cmp(&b.address));
            Step::MayFound(oracles)
        }
    }
}

/// The bootstrap record with which `own` may open its replicas though no other oracle shares it,
/// because the others may be gone for good. Its replicas then wait, and an operator can see why.
pub(crate) fn bootstrap_record_of_a_survivor(
    own: &Stance,
    others: &[Stance],
) -> Option<BootstrapRecord> {
    let is_alone = others.iter().all(|it| it.bootstrap_record.is_none());
    own.bootstrap_record
        .clone()
        .filter(|it| it.established && is_alone)
}

/// Two oracles must agree on the cluster, and none dissent. Any other that `--join` names may have
/// been replaced long ago, so it is not waited for. One is enough if it has had to go on alone, or
/// if it counts `own` among the oracles, and all the rest have answered that they are empty too.
fn step_into_running_cluster(
    own: &Profile,
    others: &[Stance],
    theirs: &[&BootstrapRecord],
) -> Option<Step> {
    let bootstrap_record = merged(theirs.first()?, theirs);
    let has_answered = |oracle: &Address| {
        *oracle == own.address || others.iter().any(|it| it.profile.address == *oracle)
    };
    let is_the_last = bootstrap_record
        .oracle_membership
        .recognise(own, None)
        .is_ok()
        && bootstrap_record
            .oracle_membership
            .addresses()
            .iter()
            .all(has_answered);
    let is_agreed =
        (theirs.len() > 1 || bootstrap_record.oracle_membership.is_short() || is_the_last)
            && theirs
                .iter()
                .all(|it| it.cluster == bootstrap_record.cluster);
    (is_agreed && bootstrap_record.established).then(|| {
        match bootstrap_record.oracle_membership.recognise(own, None) {
            Ok(_) => Step::Copy(bootstrap_record),
            Err(_) => Step::Enrol(bootstrap_record.oracle_membership.addresses()),
        }
    })
}

/// `bootstrap_record`, with what any copy of it among `others` knows.
fn merged(bootstrap_record: &BootstrapRecord, others: &[&BootstrapRecord]) -> BootstrapRecord {
    let mut merged = bootstrap_record.clone();
    others.iter().for_each(|other| merged.learn(other));
    merged
}

#[cfg(test)]
mod tests {
    use placement::Role;

    use super::*;

    /// Oracle number `n` of three, with the bootstrap record of `cluster` if it has one.
    fn oracle(n: usize, cluster: Option<u64>) -> Stance {
        let profiles = ["a:1", "b:1", "c:1"].map(|address| Profile {
            name: address.into(),
            role: Role::Oracle,
            address: address.into(),
            sql_address: None,
            zone: None,
        });
        Stance {
            profile: profiles[n].clone(),
            oracles: profiles.iter().map(|it| it.address.clone()).collect(),
            bootstrap_record: cluster
                .map(|id| BootstrapRecord::new(ClusterId(id), profiles.into())),
        }
    }

    #[test]
    fn two_empty_oracles_cannot_found_without_the_third() {
        let step = next_step(&oracle(0, None), &[oracle(1, None)]);
        assert_eq!(step, Step::Wait(Obstacle::Silent("c:1".into())));
    }

    #[test]
    fn an_empty_oracle_does_not_choose_between_two_clusters() {
        let step = next_step(&oracle(0, None), &[oracle(1, Some(7)), oracle(2, Some(8))]);
        assert_eq!(step, Step::Wait(Obstacle::Disagreement));
    }

    #[test]
    fn one_foreign_folder_does_not_turn_a_sound_oracle_away() {
        let step = next_step(&oracle(0, Some(7)), &[oracle(1, Some(8)), oracle(2, None)]);
        assert_eq!(step, Step::Wait(Obstacle::Disagreement));
    }

    #[test]
    fn an_old_bootstrap_record_learns_from_a_newer_copy_that_founding_is_over() {
        let mut newer = oracle(1, Some(7));
        newer.bootstrap_record.as_mut().unwrap().established = true;
        let step = next_step(&oracle(0, Some(7)), &[newer]);
        assert!(matches!(step, Step::Proceed(it) if it.founding() == Founding::Over));
    }
}
