//! A history as JSON lines, one record to a line. A file whose name ends in `.zst` is compressed.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Lines, Write};
use std::path::Path;

use super::{History, Record};

const BUFFER_BYTES: usize = 1 << 20;
const FASTEST_LEVEL: i32 = 1;

pub struct Writer {
    out: BufWriter<Sink>,
}

/// Compresses each buffer as a frame of its own, so that a file needs no closing to be whole.
struct Sink {
    file: File,
    compressed: bool,
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.compressed {
            self.file.write_all(&zstd::bulk::compress(bytes, FASTEST_LEVEL)?)?;
            return Ok(bytes.len());
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Writer {
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        let sink = Sink { file: File::create(&path)?, compressed: is_compressed(path.as_ref()) };
        Ok(Self { out: BufWriter::with_capacity(BUFFER_BYTES, sink) })
    }

    /// Takes a `Setup`, an `Attempt`, a `LibraryCall` or a `Fault`.
    pub fn write(&mut self, record: impl Into<Record>) -> io::Result<()> {
        let mut line = serde_json::to_vec(&record.into())?;
        line.push(b'\n');
        self.out.write_all(&line)
    }

    /// Writes out what is buffered. Dropping the writer does too, but hides a failure.
    pub fn finish(mut self) -> io::Result<()> {
        self.out.flush()
    }
}

pub struct Reader {
    lines: Lines<Box<dyn BufRead + Send>>,
}

impl Reader {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self { lines: open(path.as_ref())?.lines() })
    }
}

impl Iterator for Reader {
    type Item = io::Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.lines.next()?.and_then(|line| Ok(serde_json::from_str(&line)?)))
    }
}

pub fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "zst")
}

pub fn open(path: &Path) -> io::Result<Box<dyn BufRead + Send>> {
    let file = File::open(path)?;
    Ok(match is_compressed(path) {
        true => Box::new(BufReader::new(zstd::Decoder::new(file)?)),
        false => Box::new(BufReader::new(file)),
    })
}

impl History {
    pub fn load(path: impl AsRef<Path>) -> io::Result<Self> {
        let mut history = Self::default();
        for record in Reader::open(path)? {
            history.push(record?);
        }
        Ok(history)
    }

    pub fn save(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let mut writer = Writer::create(path)?;
        writer.write(self.setup.clone())?;
        self.faults.iter().try_for_each(|fault| writer.write(fault.clone()))?;
        self.attempts.iter().try_for_each(|attempt| writer.write(attempt.clone()))?;
        self.calls.iter().try_for_each(|call| writer.write(call.clone()))?;
        writer.finish()
    }
}
