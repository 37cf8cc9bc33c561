//! What an operator tells a node: a TOML file, flags, or both. A flag wins over the file.

mod mistakes;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use trellis_map::{Intent, Member, Way, check_name};
use trellis_replica::Seat;
use trellis_security::{Access, Grant, ProviderSettings, Rights, Secret, Signer, Withdrawals, redacted};

use crate::logging::LogFormat;
use crate::{TlsFiles, machine};

const MOST_THREADS: usize = 256;
const MOST_SHARDS: u32 = 65_536;
const LEAST_MEMORY_MIB: usize = 16;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ServeArgs {
    /// A TOML file with the settings below. With no file and no members, the node runs alone on loopback
    #[arg(long, value_name = "FILE", env = "TRELLIS_CONFIG")]
    pub config: Option<PathBuf>,
    /// This node's name among the members
    #[arg(long)]
    pub name: Option<String>,
    /// The folder for this node's data [default: trellis-data]
    #[arg(long, value_name = "FOLDER")]
    pub data: Option<PathBuf>,
    /// The cluster's name [default: trellis]
    #[arg(long)]
    pub cluster: Option<String>,
    /// A file of at least 16 random bytes, the same on every node
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    /// A file that names the signing keys in use and the withdrawn credentials. SIGHUP reads it again
    #[arg(long, value_name = "FILE")]
    pub withdrawals_file: Option<PathBuf>,
    /// A founding member. Give the same ones, in the same order, to every node, and then run `trellis init`
    #[arg(long = "member", value_name = "NAME,REGION,HTTP,GRPC,PEER")]
    pub members: Vec<Member>,
    /// Join a running cluster, through the HTTP address of any member. A later start needs no answer there
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    pub join: Vec<String>,
    /// The region of a node that joins
    #[arg(long)]
    pub region: Option<String>,
    /// The host by which others reach a node that joins [default: the one that it listens on]
    #[arg(long, value_name = "HOST")]
    pub advertise: Option<String>,
    /// Replace a neighbour that has been silent for this long; 0 is never [default: 600]
    #[arg(long, value_name = "SECONDS")]
    pub replace_after_s: Option<u64>,
    /// Let the cluster finalise an upgrade by itself once this node has run the new build for so long; 0 is never [default: 86400]
    #[arg(long, value_name = "SECONDS")]
    pub finalise_after_s: Option<u64>,
    /// How many replicas may begin to move each second in the whole cluster, while it is in use [default: 10]
    #[arg(long, value_name = "N")]
    pub moves_per_s: Option<u32>,
    /// How many threads share the shards [default: two thirds of the cores, but at most 4, or one for each GiB of the budget]
    #[arg(long)]
    pub threads: Option<usize>,
    /// The memory budget [default: 1024, or half of the machine's if that is less]
    #[arg(long, value_name = "MIB")]
    pub memory_mib: Option<usize>,
    /// The work that one household may cause on this node, in percent of a core; 0 lifts all its limits [default: 40]
    #[arg(long, value_name = "PERCENT")]
    pub household_percent: Option<u32>,
    /// What one household may add to the lists through this node, in a day [default: 64]
    #[arg(long, value_name = "MIB")]
    pub household_disk_mib: Option<u32>,
    /// How much a whole region stores for an absent one, before it stops recognising that one's repeats [default: 131072]
    #[arg(long, value_name = "MIB")]
    pub remember_mib: Option<u64>,
    /// How much it reads each second to find rot. 0 stops that, and the comparing of replicas too [default: 2]
    #[arg(long, value_name = "MIB")]
    pub scrub_mib: Option<u32>,
    /// Take read errors for lasting damage, and lose what only those bytes held. For one start, after such errors have stopped the node
    #[arg(long)]
    pub give_up_unreadable: bool,
    /// How many shards the cluster has, for good [default: 1024]
    #[arg(long)]
    pub shards: Option<u32>,
    /// Where to listen for HTTP [default: this member's address]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen_http: Option<String>,
    /// Where to listen for gRPC [default: this member's address]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen_grpc: Option<String>,
    /// Where to listen for other nodes [default: this member's address]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen_peer: Option<String>,
    // Off, as are the TLS files, `insecure` and `allowed_hosts` below. `Config` says of each what it gains, and when
    // to turn it on.
    /// Dial other nodes through this HTTP CONNECT proxy
    #[arg(long, value_name = "HOST:PORT")]
    pub peer_proxy: Option<String>,
    /// This node's certificate. With it, everyone must speak TLS, and clients must show credentials
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "tls_authority"])]
    pub tls_certificate: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// The certificate of the authority that signed every node's
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_authority: Option<PathBuf>,
    /// Listen beyond loopback without TLS, so that whoever reaches the node can read and change every list
    #[arg(long)]
    pub insecure: bool,
    /// Without TLS, other DNS names by which clients reach this node, such as a load balancer's
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    pub allowed_hosts: Vec<String>,
    /// Sites whose pages may call this node from a browser, such as https://app.example [default: none]
    #[arg(long, value_name = "ORIGIN,…", value_delimiter = ',')]
    pub allowed_origins: Vec<String>,
    /// How long to serve on after SIGTERM while /readyz fails [default: 6.5 if something keeps checking it, or else 0]
    #[arg(long, value_name = "SECONDS")]
    pub drain_s: Option<u16>,
    /// How to write the log [default: text]
    #[arg(long, value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    pub name: String,
    pub data: PathBuf,
    pub cluster: String,
    /// A node that runs alone may leave it out, and keeps a secret of its own in its data folder.
    pub secret_file: Option<PathBuf>,
    pub withdrawals_file: Option<PathBuf>,
    #[serde(rename = "threads")]
    pub chosen_threads: Option<usize>,
    #[serde(skip)]
    pub threads: usize,
    pub memory_mib: usize,
    pub household_percent: u32,
    pub household_disk_mib: u32,
    pub remember_mib: u64,
    pub scrub_mib: u32,
    pub shards: u32,
    // Lets a node go on over bad sectors that no peer is known to make up for. Off, and in no file, since a read error
    // that would have passed then destroys data. Give it for one start, once the errors have proved to last. See
    // journal/unreadable-is-not-lost.md.
    #[serde(skip)]
    pub give_up_unreadable: bool,
    // Lets a proxy carry the links between nodes, which is how the demo delays and cuts them. Off, since nodes can
    // usually dial each other. Set it where they cannot. No gain was measured, and no journal entry covers it.
    pub peer_proxy: Option<String>,
    // Gains the console's tour and its buttons for faults; there is nothing to measure. Off, since only a demo takes
    // such orders. `trellis demo` sets it, and nobody else should. No journal entry covers it.
    /// Where `trellis demo` takes orders. The node only tells the console, which then shows its buttons.
    pub demo_control: Option<String>,
    // Gains encryption and credentials, which come together. It cost 0.5%, 10% and 3% more CPU in three runs.
    // Off, since it needs certificates; without it a node listens only on loopback. Turn it on
    // for any cluster of several machines. See journal/security.md, "One switch".
    pub tls: Option<TlsFiles>,
    // Lets shoppers in by their login's own token, so that no service need hold the signing key; there is nothing to
    // measure. Off, since it needs a provider. See journal/on-call.md, "Identity providers".
    pub identity_provider: Option<ProviderSettings>,
    // Lets a node listen beyond loopback with no certificates, and so saves the CPU of `tls` above. Off, since
    // whoever reaches the node can then read and change every list. Turn it on only in a network that you trust
    // wholly. No journal entry covers this flag.
    pub insecure: bool,
    // Lets clients reach a node without TLS by further DNS names; there is nothing to measure. Empty, since a web
    // page can point a name of its own at the node. Add a load balancer's name. See journal/narrow-credentials.md,
    // "Web pages", for the check that it widens.
    pub allowed_hosts: Vec<String>,
    // Lets these sites' pages call the node from a browser; there is nothing to measure. Empty, since on a node
    // without TLS such a page can read and change every list. Add your web app's. See journal/lean-door.md.
    pub allowed_origins: Vec<String>,
    pub drain_s: Option<u16>,
    // JSON gains lines that a log shipper can parse; there is nothing to measure. Off, since people read text more
    // easily. See journal/on-call.md.
    pub log_format: LogFormat,
    pub listen: Listen,
    /// The founders. Once loaded, a node that joins or runs alone has only itself here.
    pub members: Vec<Member>,
    /// The founders, of a node that joins. They only say where else to look for the cluster.
    #[serde(skip)]
    pub others: Vec<Member>,
    /// It was given no `members`, `join` or `region`.
    #[serde(skip)]
    pub is_alone: bool,
    pub join: Vec<String>,
    pub region: Option<String>,
    pub advertise: Option<String>,
    pub replace_after_s: u64,
    pub finalise_after_s: u64,
    pub moves_per_s: u32,
}

/// Where to listen, if not on the addresses by which others know this node.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub http: Option<String>,
    pub grpc: Option<String>,
    pub peer: Option<String>,
}

impl Default for Config {
    fn default() -> Self {
        let memory_mib = machine::memory_mib().map_or(1024, |all| (all / 2).min(1024));
        Self {
            name: String::new(),
            data: "trellis-data".into(),
            cluster: "trellis".into(),
            secret_file: None,
            withdrawals_file: None,
            chosen_threads: None,
            threads: default_threads(memory_mib),
            memory_mib,
            household_percent: 40,
            household_disk_mib: 64,
            remember_mib: 128 << 10,
            scrub_mib: 2,
            shards: 1024,
            peer_proxy: None,
            demo_control: None,
            tls: None,
            identity_provider: None,
            give_up_unreadable: false,
            insecure: false,
            allowed_hosts: Vec::new(),
            allowed_origins: Vec::new(),
            drain_s: None,
            log_format: LogFormat::default(),
            listen: Listen::default(),
            members: Vec::new(),
            others: Vec::new(),
            is_alone: false,
            join: Vec::new(),
            region: None,
            advertise: None,
            replace_after_s: 600,
            finalise_after_s: 24 * 3600,
            moves_per_s: 10,
        }
    }
}

fn is_wildcard(address: &str) -> bool {
    address.starts_with("0.0.0.0:") || address.starts_with("[::]:")
}

fn default_threads(memory_mib: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    ((2 * cores + 1) / 3).min(crate::memory::max_useful_workers(memory_mib))
}

impl Config {
    pub fn load(args: ServeArgs) -> Result<Self> {
        let (file, keys) = match &args.config {
            None => Default::default(),
            Some(path) => {
                Self::read(path).with_context(|| format!("cannot use the config file {}", path.display()))?
            }
        };
        mistakes::check_variables(&keys)?;
        let chosen_threads = args.threads.or(file.chosen_threads);
        let memory_mib = args.memory_mib.unwrap_or(file.memory_mib);
        let mut config = Self {
            name: args.name.unwrap_or(file.name),
            data: args.data.unwrap_or(file.data),
            cluster: args.cluster.unwrap_or(file.cluster),
            secret_file: args.secret_file.or(file.secret_file),
            withdrawals_file: args.withdrawals_file.or(file.withdrawals_file),
            chosen_threads,
            threads: chosen_threads.unwrap_or_else(|| default_threads(memory_mib)),
            memory_mib,
            household_percent: args.household_percent.unwrap_or(file.household_percent),
            household_disk_mib: args.household_disk_mib.unwrap_or(file.household_disk_mib),
            remember_mib: args.remember_mib.unwrap_or(file.remember_mib),
            scrub_mib: args.scrub_mib.unwrap_or(file.scrub_mib),
            shards: args.shards.unwrap_or(file.shards),
            peer_proxy: args.peer_proxy.or(file.peer_proxy),
            demo_control: file.demo_control,
            identity_provider: file.identity_provider,
            tls: match (args.tls_certificate, args.tls_key, args.tls_authority) {
                (Some(certificate), Some(key), Some(authority)) => {
                    Some(TlsFiles { certificate, key, authority })
                }
                _ => file.tls,
            },
            give_up_unreadable: args.give_up_unreadable,
            insecure: args.insecure || file.insecure,
            allowed_origins: if args.allowed_origins.is_empty() {
                file.allowed_origins
            } else {
                args.allowed_origins
            },
            allowed_hosts: if args.allowed_hosts.is_empty() {
                file.allowed_hosts
            } else {
                args.allowed_hosts
            },
            drain_s: args.drain_s.or(file.drain_s),
            log_format: args.log_format.unwrap_or(file.log_format),
            listen: Listen {
                http: args.listen_http.or(file.listen.http),
                grpc: args.listen_grpc.or(file.listen.grpc),
                peer: args.listen_peer.or(file.listen.peer),
            },
            members: if args.members.is_empty() { file.members } else { args.members },
            others: Vec::new(),
            is_alone: false,
            join: if args.join.is_empty() { file.join } else { args.join },
            region: args.region.or(file.region),
            advertise: args.advertise.or(file.advertise),
            replace_after_s: args.replace_after_s.unwrap_or(file.replace_after_s),
            finalise_after_s: args.finalise_after_s.unwrap_or(file.finalise_after_s),
            moves_per_s: args.moves_per_s.unwrap_or(file.moves_per_s),
        };
        for list in [&mut config.join, &mut config.allowed_hosts, &mut config.allowed_origins] {
            list.iter_mut().for_each(|it| *it = it.trim().into());
        }
        if !config.join.is_empty() {
            config.prepare_to_join()?;
        } else if config.members.is_empty() {
            config.run_alone();
        }
        config.validate()?;
        Ok(config)
    }

    /// How this node calls others over HTTP: as an admin, for a day.
    pub fn access(&self) -> Result<Access> {
        let (Some(tls), Some(secret)) = (&self.tls, &self.secret_file) else { return Ok(Access::default()) };
        let authority = trellis_security::read_pem(&tls.authority)
            .with_context(|| format!("cannot read {} for TLS", tls.authority.display()))?;
        let grant = Grant::new(Rights::Admin, None, Duration::from_secs(24 * 60 * 60))?;
        Ok(Access::secured(authority, &Signer::new(&Secret::read(secret)?).mint(&grant)))
    }

    /// An error leaves them as they were.
    pub fn read_withdrawals(&self, into: &Withdrawals) -> Result<()> {
        let Some(path) = &self.withdrawals_file else { return Ok(()) };
        let read = || into.replace(Self::parse(&std::fs::read_to_string(path)?)?);
        read().with_context(|| format!("cannot use the withdrawals_file {}", path.display()))?;
        tracing::info!(signing_keys = ?into.signing_keys(), withdrawn = into.withdrawn_count(), "read the withdrawals");
        Ok(())
    }

    fn read(path: &Path) -> Result<(Self, toml::Table)> {
        let text = std::fs::read_to_string(path)?;
        let (config, keys) = (Self::parse::<Self>(&text)?, text.parse::<toml::Table>()?);
        // A template that failed, or a full disk, would otherwise start a lone node without TLS.
        ensure!(!keys.is_empty(), "it is empty; for a lone node with the defaults, leave out --config");
        Ok((config, keys))
    }

    fn parse<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
        toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            anyhow!(
                "line {}: {}",
                1 + before.matches('\n').count(),
                redacted(error.message()).replace('\n', "; ")
            )
        })
    }

    /// This node among the members.
    pub fn me(&self) -> &Member {
        self.members.iter().find(|member| member.name == self.name).expect("that was checked on loading")
    }

    pub fn intent(&self) -> Intent {
        let way = match (self.is_alone, self.join.is_empty()) {
            (true, _) => Way::Alone,
            (_, true) => Way::Founder,
            _ => Way::Joiner,
        };
        Intent { me: self.me().clone(), members: self.members.clone(), shards: self.shards, way }
    }

    fn run_alone(&mut self) {
        self.is_alone = self.region.is_none();
        if self.name.is_empty() {
            self.name = "local-1".into();
        }
        self.members = vec![self.describe_self(self.region.as_deref().unwrap_or("local"))];
    }

    /// The founders are left aside, so that a node that joins can share their file.
    fn prepare_to_join(&mut self) -> Result<()> {
        ensure!(!self.name.is_empty(), "give a node that joins a name of its own, with `name` or --name");
        ensure!(self.secret_file.is_some(), "give a node that joins the members' `secret_file`");
        let region = self.region.as_ref().or(self.own_line().map(|it| &it.region));
        let me = self.describe_self(region.context("say where this node is, with `region` or --region")?);
        ensure!(
            ![&me.http, &me.grpc, &me.peer].iter().any(|it| is_wildcard(it)),
            "say by which host others reach this node, with `advertise` or --advertise"
        );
        self.others = std::mem::replace(&mut self.members, vec![me]);
        Ok(())
    }

    /// Of a founder that is told where else to look for its cluster.
    fn own_line(&self) -> Option<&Member> {
        self.members.iter().find(|it| it.name == self.name)
    }

    /// A founder keeps the addresses of its line, unless it is given others. At others it would pass for a new machine.
    fn describe_self(&self, region: &str) -> Member {
        let line = self.own_line().filter(|_| self.advertise.is_none());
        let address = |listen: &Option<String>, listed: Option<&String>, usual_port| {
            if let Some(listed) = listed.filter(|_| listen.as_deref().is_none_or(is_wildcard)) {
                return listed.clone();
            }
            let listen = listen.clone().unwrap_or(format!("127.0.0.1:{usual_port}"));
            match (&self.advertise, listen.rsplit_once(':')) {
                (Some(host), Some((_, port))) => format!("{host}:{port}"),
                _ => listen,
            }
        };
        Member {
            name: self.name.clone(),
            region: region.to_owned(),
            http: address(&self.listen.http, line.map(|it| &it.http), 7001),
            grpc: address(&self.listen.grpc, line.map(|it| &it.grpc), 7002),
            peer: address(&self.listen.peer, line.map(|it| &it.peer), 7003),
        }
    }

    fn validate(&self) -> Result<()> {
        ensure!((1..=MOST_THREADS).contains(&self.threads), "threads must be from 1 to {MOST_THREADS}");
        ensure!((1..=MOST_SHARDS).contains(&self.shards), "shards must be from 1 to {MOST_SHARDS}");
        ensure!(self.memory_mib >= LEAST_MEMORY_MIB, "memory_mib must be at least {LEAST_MEMORY_MIB}");
        ensure!(self.members.len() <= usize::from(u16::MAX), "a cluster has at most {} members", u16::MAX);
        ensure!(self.moves_per_s > 0, "moves_per_s must be at least 1");
        ensure!(!self.data.as_os_str().is_empty(), "`data` is empty; name a folder");
        ensure!(
            !self.data.starts_with("~") || self.data.exists(),
            "`data` begins with ~, which only a shell takes for your home folder; write the whole path"
        );
        check_name("cluster", &self.cluster)?;
        for origin in &self.allowed_origins {
            ensure!(
                crate::site::is_origin(origin),
                "allowed_origins has {origin:?}; write each as a browser does, such as https://app.example or \
                 http://localhost:3000, with no path, wildcard or default port"
            );
        }
        ensure!(self.tls.is_none() || !self.insecure, "`insecure` and [tls] contradict each other; drop one");
        ensure!(
            self.tls.is_none() || self.secret_file.is_some(),
            "with [tls], name the `secret_file` that signs credentials; `trellis cert init` makes one"
        );
        ensure!(
            self.tls.is_some() || self.identity_provider.is_none(),
            "without [tls] a node checks no credentials, so `identity_provider` needs it"
        );
        ensure!(
            self.tls.is_some() || self.withdrawals_file.is_none(),
            "without [tls] a node checks no credentials, so `withdrawals_file` needs it"
        );
        let (mut names, mut regions, mut peers) = (HashSet::new(), HashSet::new(), HashSet::new());
        for member in &self.members {
            member.validate()?;
            ensure!(names.insert(&member.name), "two members are named {}; rename one", member.name);
            ensure!(peers.insert(&member.peer), "two members have the address {}; change one", member.peer);
            regions.insert(&member.region);
        }
        // A node that takes a shard over learns what was decided from the other regions.
        ensure!(
            regions.len() > 1 || self.members.len() == 1,
            "a cluster of one region has one copy of each list, and can have only one node; \
             put the members in three or five regions, which may be racks or zones"
        );
        mistakes::check_addresses(self)?;
        ensure!(regions.len() <= Seat::MOST, "a cluster has at most {} regions", Seat::MOST);
        ensure!(!self.name.is_empty(), "say which member this node is, with `name` or --name");
        ensure!(names.contains(&self.name), "{} is not among the members; check `name`", self.name);
        ensure!(
            self.secret_file.is_some() || self.members.len() == 1,
            "the nodes of a cluster need a shared secret; put 16 or more random bytes in a file, and name it as `secret_file`"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaint(name: &str, members: &[&str]) -> String {
        let members = members.iter().map(|member| member.parse().unwrap()).collect();
        let args = ServeArgs { name: Some(name.into()), members, ..ServeArgs::default() };
        Config::load(args).unwrap_err().to_string()
    }

    #[test]
    fn a_node_that_is_told_nothing_runs_alone() {
        let config = Config::load(ServeArgs::default()).unwrap();
        assert_eq!(
            config.members,
            ["local-1,local,127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003".parse().unwrap()]
        );
    }

    #[test]
    fn a_founder_that_joins_keeps_its_line_unless_it_is_given_other_addresses() {
        let me = |change: fn(&mut ServeArgs)| {
            let mut args = ServeArgs {
                name: Some("a".into()),
                members: ["a,west,h:1,h:2,h:3", "b,east,i:1,i:2,i:3"].map(|it| it.parse().unwrap()).into(),
                join: vec![" j:1".into()],
                secret_file: Some("secret".into()),
                ..ServeArgs::default()
            };
            change(&mut args);
            Config::load(args).unwrap().me().clone()
        };
        assert_eq!(me(|_| ()), "a,west,h:1,h:2,h:3".parse().unwrap());
        assert_eq!(me(|it| it.listen_peer = Some("0.0.0.0:3".into())).peer, "h:3");
        assert_eq!(me(|it| it.listen_peer = Some("k:9".into())).peer, "k:9");
        assert_eq!(me(|it| it.advertise = Some("k".into())).peer, "k:7003");
    }

    #[test]
    fn a_tilde_makes_no_folder_of_that_name() {
        let args = ServeArgs { data: Some("~/lists".into()), ..ServeArgs::default() };
        assert!(Config::load(args).unwrap_err().to_string().contains("whole path"));
    }

    #[test]
    fn a_mistake_in_the_file_is_one_line_that_says_where() {
        let error = Config::parse::<Config>("name = \"a\"\nthread = 2\n").unwrap_err().to_string();
        assert!(error.starts_with("line 2: unknown field `thread`") && !error.contains('\n'), "{error}");
    }

    #[test]
    fn a_mistake_in_a_file_quotes_no_secret() {
        let secret = Secret::new(vec![1; 16]);
        let grant = Grant::new(Rights::Admin, None, Duration::from_secs(60)).unwrap();
        for text in [secret.signing_key(), Signer::new(&secret).mint(&grant)] {
            for mistake in [
                "signing_keys = ['_']",
                "withdrawn = '_'",
                "'_' = 1",
                "_",
                "threads = '_'",
                "log_format = '_'",
            ] {
                let file = mistake.replace("'_'", &format!("'{text}'"));
                let file = if mistake == "_" { text.clone() } else { file };
                let errors = [
                    Config::parse::<Config>(&file).err(),
                    Config::parse::<trellis_security::Policy>(&file).err(),
                ];
                for error in errors.map(|it| it.unwrap().to_string()) {
                    assert!(
                        error.starts_with("line 1: ") && !error.contains(&text[text.len() - 20..]),
                        "{error}"
                    );
                }
            }
        }
    }

    #[test]
    fn the_example_is_valid_with_and_without_its_comments() {
        let example = include_str!("../../../../deploy/trellis.toml");
        Config::parse::<Config>(example).unwrap().validate().unwrap();
        let settings =
            example.lines().filter_map(|line| line.strip_prefix("# ")).filter(|it| it.contains(" = "));
        Config::parse::<Config>(&Vec::from_iter(settings).join("\n")).unwrap();
    }

    #[test]
    fn members_must_make_sense() {
        let (a, b) = ("a,west,h:1,h:2,h:3", "b,east,i:1,i:2,i:3");
        assert!(complaint("c", &[a, b]).contains("not among the members"));
        assert!(complaint("a", &[a, a]).contains("two members are named a"));
        assert!(complaint("a", &["a,west,h,h:2,h:3"]).contains("HOST:PORT"));
        assert!(complaint("a", &[a, b]).contains("secret_file"));
        assert!(complaint("a", &[a, "b,east,i:1,i:2,h:3"]).contains("two members have the address h:3"));
        assert!(complaint("a", &[a, "b,west,i:1,i:2,i:3"]).contains("only one node"));
    }
}
