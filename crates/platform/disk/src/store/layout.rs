//! Which files a space has at each of RocksDB's levels, and so how large its compactions can be.

use rocksdb::LiveFile;
use storage::Space;

use super::key::Family;

/// RocksDB's own choice.
const LEVELS: usize = 7;

/// The least and the greatest key of a file.
pub struct Span {
    pub first: Vec<u8>,
    pub last: Vec<u8>,
}

struct File {
    span: Span,
    bytes: u64,
}

/// One space's files at one moment.
pub struct Layout {
    /// Each level's, by their first keys. Only those of level 0 may overlap.
    levels: [Vec<File>; LEVELS],
}

impl Layout {
    pub fn of(space: Space, files: &[LiveFile]) -> Self {
        let mut levels: [Vec<File>; LEVELS] = Default::default();
        let family = Family::Space(space).name();
        for file in files.iter().filter(|it| it.column_family_name == family) {
            let [first, last] =
                [&file.start_key, &file.end_key].map(|it| it.clone().unwrap_or_default());
            levels[file.level as usize].push(File {
                span: Span { first, last },
                bytes: file.size as u64,
            });
        }
        for level in &mut levels {
            level.sort_by(|a, b| a.span.first.cmp(&b.span.first));
        }
        Self { levels }
    }

    /// The input of each compaction that RocksDB could begin now, which is also the most that it writes.
    /// All of level 0 goes into all of `base_level`. Any other file goes into those that it overlaps.
    pub fn compaction_sizes(&self, base_level: usize) -> impl Iterator<Item = u64> {
        let fresh_bytes = bytes_of(&self.levels[0]);
        let from_level_zero =
            (fresh_bytes > 0).then(|| fresh_bytes + bytes_of(&self.levels[base_level]));
        let deeper = self
            .deeper_files()
            .map(|(level, file)| file.bytes + bytes_of(self.overlapped(level + 1, &file.span)));
        from_level_zero.into_iter().chain(deeper)
    }

    /// A file below level 0 that spans more than `max_bytes` of the next level.
    pub fn wide_file(&self, max_bytes: u64) -> Option<&Span> {
        let mut files = self.deeper_files();
        let wide =
            files.find(|(level, file)| self.spanned_bytes(level + 1, &file.span) > max_bytes);
        wide.map(|(_, file)| &file.span)
    }

    /// Whether a new file could be put below level 0, and there span more than `max_bytes` of the next level.
    pub fn could_be_wide(&self, span: &Span, max_bytes: u64) -> bool {
        let is_within = |key: &Vec<u8>| (&span.first..=&span.last).contains(&key);
        // RocksDB goes by the keys that a file has, and only these two are known here.
        let meets_level_zero = self.levels[0]
            .iter()
            .any(|it| is_within(&it.span.first) || is_within(&it.span.last));
        !meets_level_zero && (1..LEVELS).any(|level| self.spanned_bytes(level, span) > max_bytes)
    }

    fn deeper_files(&self) -> impl Iterator<Item = (usize, &File)> {
        (1..LEVELS).flat_map(|level| self.levels[level].iter().map(move |file| (level, file)))
    }

    fn overlapped(&self, level: usize, span: &Span) -> &[File] {
        let files = self.levels.get(level).map_or(&[][..], Vec::as_slice);
        let files = &files[files.partition_point(|it| it.span.last < span.first)..];
        &files[..files.partition_point(|it| it.span.first <= span.last)]
    }

    /// Leaves out the files at the span's two ends, which even the narrowest file may overlap.
    fn spanned_bytes(&self, level: usize, span: &Span) -> u64 {
        match self.overlapped(level, span) {
            [_, inner @ .., _] => bytes_of(inner),
            _ => 0,
        }
    }
}

fn bytes_of(files: &[File]) -> u64 {
    files.iter().map(|it| it.bytes).sum()
}
