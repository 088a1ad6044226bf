//! Gives an operator's word that disks are not old copies, for one node or for all that run.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Address, BootId};
use futures_util::future::join_all;
use placement::messages::{TIMEOUT, Vouch};
use placement::{Finding, Prognosis, Survey, Unavailable};

use super::Admin;

/// The pause between surveys, while groups elect their leaders and nodes start.
pub(super) const PAUSE: Duration = Duration::from_millis(250);
/// How long they have for that, after the last thing that the command did.
pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a node that is just starting has to make itself known, before it counts as down.
const ROLL_CALL: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VouchError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster has no node named {0}")]
    NoSuchNode(String),
    #[error(
        "no oracle has yet heard of {0}, and the cluster map has no leader\nhint: `ledgerline status` says what it waits for"
    )]
    Unheard(String),
    #[error("{0} does not answer")]
    Unreachable(String),
    #[error("{0} has yet to start: {1}")]
    NotStarted(String, String),
    #[error("{0} has restarted meanwhile; check its disk again before you vouch for it")]
    Restarted(String),
    #[error("no replica on {0} is waiting to be shown that its disk is not old")]
    NotWaiting(String),
    #[error("cannot vouch for {0}: {1}")]
    Unfit(String, multiraft::VouchError),
    #[error("part of the cluster still has no leader\nhint: {0}")]
    StillWaiting(String),
}

/// An operator's word for the disks of the nodes that were running when it was given.
pub(super) struct Word {
    boots: BTreeMap<Address, BootId>,
    /// What the surveys said meanwhile, for a node that was slow to answer. It may be of an earlier boot,
    /// for which the node takes no word.
    hearsay: BTreeMap<Address, BootId>,
    /// The nodes for which it has been needed.
    pub used_for: Vec<String>,
}

impl Word {
    /// The nodes that were heard during the roll call.
    pub fn heard(&self) -> impl Iterator<Item = &Address> {
        self.hearsay.keys()
    }

    /// For the boots that have reported.
    pub fn for_all_in(survey: &Survey) -> Self {
        let reports = survey.reports.values();
        Self {
            boots: BTreeMap::new(),
            hearsay: reports
                .map(|it| (it.profile.address.clone(), it.boot))
                .collect(),
            used_for: Vec::new(),
        }
    }
}

impl Admin {
    /// Gives the operator's word that the disk of the node `name` is not an old copy, and returns
    /// how many of its replicas that frees. The word holds only until the node restarts.
    ///
    /// If it is false, acknowledged transactions may be lost.
    pub async fn vouch(&self, name: &str) -> Result<usize, VouchError> {
        let survey = self.survey().await?;
        let nodes = survey.status().nodes;
        let node = nodes.iter().find(|node| node.name == name);
        let node = node.ok_or_else(|| match survey.is_conclusive() {
            true => VouchError::NoSuchNode(name.into()),
            false => VouchError::Unheard(name.into()),
        })?;
        let report = self.report(&node.address).await;
        let report = report.filter(|report| report.profile.name == name);
        let report = report.ok_or_else(|| VouchError::Unreachable(name.into()))?;
        if let Some(reason) = report.starting {
            return Err(VouchError::NotStarted(name.into(), reason));
        }
        self.vouch_for_boot(name, &node.address, report.boot).await
    }

    /// Gives the same word for every node that is running now, and returns those that needed it.
    /// The oracles come first, since a data node cannot start until the map has a leader.
    pub async fn vouch_for_all(&self) -> Result<Vec<String>, VouchError> {
        let mut word = self.take_word().await?;
        let mut deadline = self.host.now() + RECOVERY_TIMEOUT;
        loop {
            let (began, survey) = (self.host.now(), self.survey().await?);
            let findings = survey.map.as_ref().map(|map| survey.findings(map));
            let findings = findings.unwrap_or_default();
            if is_all_led(&survey, &findings) {
                return Ok(word.used_for);
            }
            if self.use_word(&mut word, &findings).await? {
                deadline = self.host.now() + RECOVERY_TIMEOUT;
            }
            if is_beyond_vouching(&findings) || self.host.now() > deadline {
                return Err(VouchError::StillWaiting(what_waits(&survey)));
            }
            self.rest(began, PAUSE).await;
        }
    }

    /// Asks each node directly, since a survey may pass on the report of an earlier boot.
    pub(super) async fn take_word(&self) -> Result<Word, Unavailable> {
        let (mut boots, end) = (BTreeMap::new(), self.host.now() + ROLL_CALL);
        let mut hearsay = BTreeMap::new();
        let mut is_last_call = false;
        while !is_last_call {
            // A survey that waits for silent nodes may take up the whole end of the roll call.
            is_last_call = self.host.now() >= end;
            let survey = self.survey().await?;
            let heard = survey.reports.values();
            hearsay.extend(heard.map(|it| (it.profile.address.clone(), it.boot)));
            let addresses = survey.reports.keys().map(|it| &it.address);
            let new = addresses.filter(|it| !boots.contains_key(*it));
            let reports = join_all(new.map(|it| self.report(it))).await;
            let reports = reports.into_iter().flatten();
            boots.extend(reports.map(|it| (it.profile.address, it.boot)));
            self.host.sleep(PAUSE).await;
        }
        Ok(Word {
            boots,
            hearsay,
            used_for: Vec::new(),
        })
    }

    /// Vouches wherever that lets a group elect a leader. Returns whether it did so for any new node.
    pub(super) async fn use_word(
        &self,
        word: &mut Word,
        findings: &[Finding<'_>],
    ) -> Result<bool, VouchError> {
        let viable = findings
            .iter()
            .filter(|it| it.prognosis == Prognosis::Viable);
        let boot_of = |address| {
            word.boots
                .get(address)
                .or(word.hearsay.get(address))
                .copied()
        };
        let doubted: BTreeMap<_, _> = (viable.flat_map(|it| &it.doubted))
            .filter_map(|node| Some((&node.name, (&node.address, boot_of(&node.address)?))))
            .collect();
        let before = word.used_for.len();
        for (name, (address, boot)) in doubted {
            match self.vouch_for_boot(name, address, boot).await {
                Ok(_) if !word.used_for.contains(name) => word.used_for.push(name.clone()),
                Err(restarted @ VouchError::Restarted(_)) if word.boots.contains_key(address) => {
                    return Err(restarted);
                }
                // The next survey shows whether it still waits.
                _ => {}
            }
        }
        Ok(word.used_for.len() > before)
    }

    async fn vouch_for_boot(
        &self,
        name: &str,
        address: &Address,
        boot: BootId,
    ) -> Result<usize, VouchError> {
        let reply = self.links.to(address).call(&Vouch { boot }, TIMEOUT).await;
        let outcomes = reply.map_err(|_| VouchError::Unreachable(name.into()))?;
        let outcomes = outcomes.ok_or_else(|| VouchError::Restarted(name.into()))?;
        let freed = outcomes.iter().filter(|it| it.is_ok()).count();
        match outcomes.first() {
            None => Err(VouchError::NotWaiting(name.into())),
            Some(&Err(why)) if freed == 0 => Err(VouchError::Unfit(name.into(), why)),
            Some(_) => Ok(freed),
        }
    }
}

/// Whether vouching has done all that it can, and some group still has too few copies.
fn is_beyond_vouching(findings: &[Finding<'_>]) -> bool {
    let is_short =
        |it: &Finding<'_>| matches!(it.prognosis, Prognosis::LastCopy(_) | Prognosis::NoCopy);
    let is_final = |it: &Finding<'_>| it.prognosis == Prognosis::Led || is_short(it);
    let map = findings.first();
    map.is_some_and(is_short) || findings.iter().any(is_short) && findings.iter().all(is_final)
}

/// A map that has only just found its leader may have yet to list the shards.
pub(super) fn is_all_led(survey: &Survey, findings: &[Finding<'_>]) -> bool {
    survey.map.as_ref().is_some_and(|map| map.is_established())
        && findings.iter().all(|it| it.prognosis == Prognosis::Led)
}

/// What `ledgerline status` says of the first group that has no leader.
pub(super) fn what_waits(survey: &Survey) -> String {
    let status = survey.status();
    let shards = status.shards.into_iter().map(|shard| shard.group);
    let mut groups = [status.map, status.oracle].into_iter().chain(shards);
    let why = groups.find_map(|group| group.waiting);
    why.unwrap_or_else(|| "`ledgerline status` says what it waits for".into())
}
