#![allow(missing_docs, clippy::all, dead_code)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static KNOBS: [AtomicU64; 26] = [const { AtomicU64::new(0) }; 26];
pub fn knob(name: char) -> u64 {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        let Ok(path) = std::env::var("LL_KNOBS") else {
            return;
        };
        let read = move || {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for place in (0..26).filter(|_| !text.is_empty()) {
                let value = |word: &str| {
                    word.strip_prefix((b'A' + place as u8) as char)?
                        .strip_prefix('=')?
                        .parse()
                        .ok()
                };
                KNOBS[place].store(
                    text.split_whitespace().find_map(value).unwrap_or(0),
                    Relaxed,
                );
            }
        };
        read();
        std::thread::Builder::new()
            .name("knobs".into())
            .spawn(move || {
                loop {
                    std::thread::sleep(std::time::Duration::from_millis(50));
                    read()
                }
            })
            .unwrap();
    });
    KNOBS[name as usize - 'A' as usize].load(Relaxed)
}
