//! Simulated [scratch files](base::scratch).

use std::io;
use std::sync::{Arc, Mutex};

use base::scratch::{Scratch, ScratchFile};

use crate::process::Process;

impl Scratch for Process {
    fn scratch_file(&self) -> io::Result<Arc<dyn ScratchFile>> {
        Ok(Arc::new(InMemory::default()))
    }
}

#[derive(Default)]
struct InMemory(Mutex<Vec<u8>>);

impl ScratchFile for InMemory {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.0.lock().expect("no holder panics");
        let place = offset as usize..offset as usize + bytes.len();
        if file.len() < place.end {
            file.resize(place.end, 0);
        }
        file[place].copy_from_slice(bytes);
        Ok(())
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let file = self.0.lock().expect("no holder panics");
        io::Read::read_exact(&mut &file[offset as usize..], bytes)
    }
}
