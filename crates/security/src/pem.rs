//! Reading certificates, keys and credentials as people save them.

use std::io;
use std::path::Path;

/// PEM readers skip, without a word, any block that does not begin its line. That is so after a byte order mark, in
/// indented text, and where two files were joined of which the first has no last line ending.
pub fn read_pem(path: &Path) -> io::Result<String> {
    let bytes = std::fs::read(path)?;
    if bytes.contains(&0) {
        let why = "it is binary or UTF-16; save it as PEM text, in UTF-8";
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    let text = text.replace("----------BEGIN ", "-----\n-----BEGIN ");
    Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

#[test]
fn a_file_reads_like_a_clean_one_however_it_was_saved() {
    let block = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = |bytes: &[u8]| std::fs::write(&file, bytes).and_then(|()| read_pem(file.path()));
    let indented = block.lines().map(|line| format!("  {line} \n")).collect();
    for saved in [
        format!("\u{feff}{block}"),
        format!("\u{feff}{}", block.trim_end()),
        block.trim_end().into(),
        block.replace('\n', "\r\n"),
        indented,
    ] {
        assert_eq!(read(saved.repeat(2).as_bytes()).unwrap(), block.repeat(2), "{saved:?}");
    }
    let wide = Vec::from_iter(block.encode_utf16().flat_map(u16::to_le_bytes));
    assert!(read(&wide).unwrap_err().to_string().contains("UTF-16"));
}
