//! What a node's process finds out about its own machine, and passes on in its reports.

use base::Address;
use serde::{Deserialize, Serialize};
use storage::{Damage, DiskSpace, Medium};

use crate::Report;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// Where it serves its metrics, if it does.
    pub http_address: Option<Address>,
    pub disk: Option<DiskSpace>,
    pub damage: Option<Damage>,
    pub warnings: Vec<Warning>,
}

/// Something that will stop a node unless an operator acts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// In plain words that follow the node's name. They stay the same for as long as the danger does.
    pub text: String,
    /// Whether that could happen at any moment, so that the cluster is not called healthy.
    pub is_urgent: bool,
}

impl Report {
    pub(crate) fn add_state_of(&mut self, medium: &dyn Medium) {
        (self.vitals.disk, self.vitals.damage) = (medium.space(), medium.damage());
        let reserve_bytes = self.headroom().map_or(0, |it| it.reserve_bytes);
        medium.account().set_reserve(reserve_bytes);
        let of_room = self.headroom().and_then(|it| it.warning());
        let of_damage = self.vitals.damage.is_some().then(|| Warning {
            text: "has a damaged file, which it replaces once the other copies are up and sound"
                .into(),
            is_urgent: true,
        });
        (self.vitals.warnings).extend(of_room.into_iter().chain(of_damage));
    }
}
