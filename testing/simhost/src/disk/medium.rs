//! The room on a drive and its rot, both of which are whatever a test says.

use storage::{Account, Damage, DiskError, DiskSpace, Medium};

use super::{DiskFault, Drive, Handle};

const TOTAL_BYTES: u64 = 1 << 40;

impl Drive {
    /// It says that only this much is free, until it is mended.
    pub fn fill_up_to(&self, free_bytes: u64) {
        self.0.free_bytes.set(Some(free_bytes));
        self.0.was_ever_filled.set(true);
    }

    /// Its log tells its size from now on, and takes this much to be usual.
    pub fn measure_log(&self, usual_bytes: u64) {
        self.0.usual_log_bytes.set(Some(usual_bytes));
    }

    pub fn is_filled(&self) -> bool {
        self.0.free_bytes.get().is_some()
    }

    pub fn was_ever_filled(&self) -> bool {
        self.0.was_ever_filled.get()
    }

    /// A scrub finds damage in blocks that nothing else reads.
    pub fn rot(&self, damage: Damage) {
        self.record_fault();
        self.0.damage.replace(Some(damage));
    }

    pub fn is_rotten(&self) -> bool {
        self.0.damage.borrow().is_some()
    }

    pub fn has_set_aside(&self) -> bool {
        self.0.has_set_aside.get()
    }
}

impl Medium for Handle {
    fn account(&self) -> &Account {
        &self.account
    }

    fn space_once_flushed(&self) -> Option<DiskSpace> {
        Some(DiskSpace {
            free_bytes: self.device.free_bytes.get()?,
            total_bytes: TOTAL_BYTES,
        })
    }

    fn damage(&self) -> Option<Damage> {
        self.device.damage.borrow().clone()
    }

    fn isolate_damage(&self) -> Result<(), DiskError> {
        self.check(DiskFault::Full)
    }

    fn drop_damaged_file(&self) -> Result<(), DiskError> {
        self.device.damage.replace(Some(Damage::Everything));
        self.check(DiskFault::FailedSync)
    }

    fn forget_damage(&self) -> Result<(), DiskError> {
        self.device.damage.take();
        Ok(())
    }

    fn set_aside(&self) -> Result<(), DiskError> {
        self.check(DiskFault::FailedSync)?;
        self.device.damage.take();
        self.device.store.take();
        self.device.has_set_aside.set(true);
        Ok(())
    }

    fn has_set_aside(&self) -> bool {
        self.device.has_set_aside.get()
    }

    fn drop_set_aside(&self) {
        self.device.has_set_aside.set(false);
    }
}
