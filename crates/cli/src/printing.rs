//! A command's work and exit code do not depend on whether anyone reads its report. `println!` would panic on a closed
//! pipe or a full disk. Where the output is the result, as of `trellis credential`, write it and pass the error on.

/// A line on standard output.
macro_rules! say {
    ($($words:tt)*) => { $crate::printing::line(std::io::stdout(), format_args!($($words)*)) };
}

/// A line on standard error.
macro_rules! remark {
    ($($words:tt)*) => { $crate::printing::line(std::io::stderr(), format_args!($($words)*)) };
}

pub fn line(mut out: impl std::io::Write, words: std::fmt::Arguments) {
    let _ = writeln!(out, "{words}");
}
