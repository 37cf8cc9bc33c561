//! A certificate authority of a cluster's own, kept as files in one folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use crate::private_file;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const LIFE: Duration = DAY.saturating_mul(3650);

pub struct Authority {
    folder: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

pub struct NodeFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl NodeFiles {
    pub fn of(folder: &Path, name: &str) -> Self {
        Self { certificate: folder.join(format!("{name}.crt")), key: folder.join(format!("{name}.key")) }
    }
}

impl Authority {
    /// The certificate that nodes and clients trust. It is no secret.
    pub const CERTIFICATE: &str = "ca.crt";
    pub const KEY: &str = "ca.key";

    pub fn create(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        // Two authorities with one name could not be trusted side by side while one replaces the other.
        let mut params = params(&format!("Trellis authority {:08x}", rand::random::<u32>()), &[], LIFE)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key()?;
        private_file::create(&folder.join(Self::KEY), &key.serialize_pem())?;
        write(&folder.join(Self::CERTIFICATE), &params.self_signed(&key)?.pem())?;
        Ok(Self { folder: folder.into(), issuer: Issuer::new(params, key) })
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let read = |name| {
            let path = folder.join(name);
            crate::read_pem(&path)
                .with_context(|| format!("cannot read {}; `trellis cert init` makes it", path.display()))
        };
        let (certificate, key) = (read(Self::CERTIFICATE)?, read(Self::KEY)?);
        let issuer = KeyPair::from_pem(&key)
            .and_then(|key| Issuer::from_ca_cert_pem(&certificate, key))
            .with_context(|| format!("the authority in {} is damaged", folder.display()))?;
        Ok(Self { folder: folder.into(), issuer })
    }

    /// Writes `NAME.crt` for these host names and IP addresses, and `NAME.key` unless it is there from before.
    pub fn issue(&self, name: &str, hosts: &[String], valid_for: Duration) -> Result<NodeFiles> {
        let files = NodeFiles::of(&self.folder, name);
        ensure!(!name.contains('/') && !files.key.ends_with(Self::KEY), "no node can be named {name}");
        ensure!(valid_for <= LIFE, "a certificate cannot outlast its authority's ten years");
        for host in hosts {
            let has_port = host.contains(':') && host.parse::<std::net::Ipv6Addr>().is_err();
            ensure!(!has_port, "give the host {host} without a port or brackets");
        }
        let mut params = params(name, hosts, valid_for)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        if !files.key.exists() {
            private_file::create(&files.key, &new_key()?.serialize_pem())?;
        }
        let context = || format!("cannot use {}", files.key.display());
        let key = KeyPair::from_pem(&crate::read_pem(&files.key).with_context(context)?);
        // Left to itself, the serial number follows from the key, and a renewal would repeat it.
        params.serial_number = Some(rand::random::<u64>().into());
        write(&files.certificate, &params.signed_by(&key.with_context(context)?, &self.issuer)?.pem())?;
        Ok(files)
    }
}

/// Not rcgen's default of P-384, whose handshakes took most of a waiting node's CPU: see journal/hundreds-of-nodes.md.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn params(name: &str, hosts: &[String], valid_for: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts).context("a host must be a DNS name or an IP address")?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    // Valid since yesterday, for a machine whose clock is behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + valid_for).into();
    Ok(params)
}

fn write(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn keys_are_private_and_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let hosts = ["::1".into(), "west-1.example".into()];
        let files = Authority::create(folder.path()).unwrap().issue("west-1", &hosts, DAY).unwrap();
        let (key, certificate) = (fs::read(&files.key).unwrap(), fs::read(&files.certificate).unwrap());
        assert_eq!(fs::metadata(&files.key).unwrap().permissions().mode() & 0o077, 0);
        assert!(Authority::create(folder.path()).is_err());

        let authority = Authority::open(folder.path()).unwrap();
        assert!(authority.issue("ca", &hosts, DAY).is_err());
        assert!(authority.issue("west-1", &["10.0.0.1:7003".into()], DAY).is_err());
        authority.issue("west-1", &hosts, DAY).unwrap();
        assert_eq!(fs::read(&files.key).unwrap(), key);
        assert_ne!(fs::read(&files.certificate).unwrap(), certificate);
    }
}
