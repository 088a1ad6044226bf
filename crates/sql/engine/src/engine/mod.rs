//! What all the connections of one thread share: parsed statements, their plans, and the executor.
//!
//! | file | job |
//! |---|---|
//! | `parsing` | from text to [`Prepared`](crate::Prepared) statements, through the statement cache |
//! | `planning` | from a prepared statement to its plan, through the plan cache |
//! | `parameters` | whether a plan still suits what its client was told, and has sent |
//!
//! Running a plan is the job of the statement runner, in `execute::runner`.

mod parameters;
mod parsing;
mod planning;

use std::rc::Rc;

use base::{Host, SharedCell};
use catalog_store::{Catalogs, Limits, Occupancy};
use coordinator::{Coordinator, Transaction};

pub use parameters::have_one_shape;
pub(crate) use parameters::{parameters_for, parameters_if_suited};

use crate::execute::Executor;
use crate::prepared::StatementCache;
use crate::variables::RecentLogins;
use crate::{Failure, Memory};

#[derive(Clone, Debug)]
pub struct Settings {
    /// The most rows that a statement reads by key, writes, or hands on after sorting, in one go.
    pub max_batch_rows: usize,
    /// The most that one statement may hold in memory.
    pub max_held_bytes: usize,
    /// The limit of the coordinator's [`Memory`], which holds all of those and more.
    pub max_all_held_bytes: usize,
    /// The most memory that one database's definitions may take, on each thread.
    pub max_catalog_bytes: usize,
    pub scratch: resources::spill::Quota,
    pub templates: crate::Templates,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_batch_rows: 4096,
            max_held_bytes: 1 << 30,
            max_all_held_bytes: 2 << 30,
            max_catalog_bytes: 1 << 30,
            scratch: resources::spill::Quota::new(32 << 30),
            templates: match cfg!(debug_assertions) {
                true => crate::Templates::Check,
                false => crate::Templates::Follow,
            },
        }
    }
}

/// Runs statements for all of one coordinator's connections.
#[derive(Clone)]
pub struct Engine {
    host: Host,
    executor: Rc<Executor>,
    statements: Rc<SharedCell<StatementCache>>,
    recent_logins: Rc<RecentLogins>,
}

impl Engine {
    pub fn new(
        host: &Host,
        coordinator: Coordinator,
        placement: placement::Client,
        memory: Memory,
        recorder: Rc<stats::Recorder>,
        settings: Settings,
    ) -> Self {
        let first_locale = match placement.map().predates_locales() {
            true => types::Locale::C,
            false => types::Locale::Utf8,
        };

        let statements = StatementCache::new(memory.clone());
        let engine = Self {
            host: host.clone(),
            recent_logins: Rc::default(),
            executor: Rc::new_cyclic(|itself| Executor {
                catalogs: Catalogs::new(
                    host,
                    &coordinator,
                    &placement,
                    Limits {
                        batch_rows: settings.max_batch_rows,
                        max_catalog_bytes: settings.max_catalog_bytes,
                        memory: &memory,
                    },
                    first_locale,
                    Executor::interpreter(itself.clone()),
                ),
                spill: resources::spill::Resources::new(
                    host,
                    &memory,
                    &settings.scratch,
                    settings.max_held_bytes,
                ),
                statistics: crate::statistics::Statistics::new(host, &coordinator, &memory),
                hub: crate::notifications::Hub::new(host, &coordinator, &memory).into(),
                host: host.clone(),
                memory,
                occupancy: Occupancy::new(host, &coordinator),
                coordinator,
                placement,
                recorder,
                mirrors: pg_catalog::Mirrors::default(),
                settings,
                last_row_key: Default::default(),
                routines: Default::default(),
                renewals: Default::default(),
            }),
            statements: Rc::new(statements.into()),
        };
        engine.executor.renew_what_is_loaded();
        engine
    }

    pub fn recorder(&self) -> &Rc<stats::Recorder> {
        &self.executor.recorder
    }

    pub fn memory(&self) -> &Memory {
        &self.executor.memory
    }

    /// The role called `name`, with every change that was acknowledged before this call.
    pub async fn role_named(
        &self,
        name: &str,
    ) -> Result<Option<Rc<catalog::Role>>, types::SqlError> {
        let catalog = self.executor.catalogs.for_login().await?;
        Ok(catalog.cluster().role_named(name).cloned())
    }

    /// The names of a role and of all the roles that it belongs to, however indirectly.
    pub async fn groups_of(&self, name: &str) -> Result<Vec<String>, types::SqlError> {
        let catalog = self.executor.catalogs.for_login().await?;
        let role = catalog.cluster().role_named(name);
        let groups = role.into_iter().flat_map(|it| catalog.memberships(it.oid));
        Ok(groups.map(|it| catalog.cluster().role_name(it)).collect())
    }

    /// Forgets how far notifications have been read. Every session that exists must be ended.
    pub fn forget_listeners(&self) {
        self.executor.hub.replace_with(|hub| hub.afresh());
    }

    pub async fn begin(&self) -> Result<Transaction, Failure> {
        Ok(self.executor.coordinator.begin().await?)
    }

    pub(crate) fn executor(&self) -> &Executor {
        &self.executor
    }

    pub(crate) fn wall_time(&self) -> types::time::Timestamp {
        types::time::Timestamp::from_unix(self.host.wall_clock())
    }

    pub(crate) fn host(&self) -> &Host {
        &self.executor().host
    }

    pub fn coordinator(&self) -> &Coordinator {
        &self.executor.coordinator
    }

    pub(crate) fn recent_logins(&self) -> &RecentLogins {
        &self.recent_logins
    }
}
