//! A history as JSON lines, one record to a line.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Lines, Write};
use std::path::Path;

use super::{History, Record};

pub struct Writer<W: Write = BufWriter<File>> {
    out: W,
}

impl Writer {
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self::new(BufWriter::with_capacity(1 << 20, File::create(path)?)))
    }
}

impl<W: Write> Writer<W> {
    pub fn new(out: W) -> Self {
        Self { out }
    }

    /// Takes a `Setup`, an `Attempt` or a `Fault`.
    pub fn write(&mut self, record: impl Into<Record>) -> io::Result<()> {
        serde_json::to_writer(&mut self.out, &record.into())?;
        self.out.write_all(b"\n")
    }

    /// Flushes, and hands back what was written to.
    pub fn finish(mut self) -> io::Result<W> {
        self.out.flush()?;
        Ok(self.out)
    }
}

pub struct Reader<R: BufRead = BufReader<File>> {
    lines: Lines<R>,
}

impl Reader {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self::new(BufReader::new(File::open(path)?)))
    }
}

impl<R: BufRead> Reader<R> {
    pub fn new(input: R) -> Self {
        Self { lines: input.lines() }
    }
}

impl<R: BufRead> Iterator for Reader<R> {
    type Item = io::Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.lines.next()?.and_then(|line| Ok(serde_json::from_str(&line)?)))
    }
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
        writer.finish().map(drop)
    }
}
