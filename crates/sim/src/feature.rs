//! The ways in which a seed's world may be wider than the plain one. Each is drawn by some seeds, and
//! `--with` forces it on all.

use clap::ValueEnum;

use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Feature {
    /// Nodes join, leave and are taken back, in several regions at once.
    Moves,
    /// Silent nodes are replaced, and return late with edits that nobody else has.
    LateReturns,
    /// Two dozen lists or more that are seldom touched, so that nothing but a catch-up repairs them.
    ColdLists,
    /// Catch-ups and histories travel in pages of two or three entries.
    SmallPages,
    /// Scans of the store queue up, take seconds, and end in any order.
    SlowScans,
    /// Links that carry a few kilobytes a second.
    NarrowLinks,
    /// In the end a node gets an empty disk, and must refill it from slow disks or over slow links.
    SlowRefill,
    /// Wall clocks are days ahead or behind, on most nodes too. Monotonic clocks leap hours, or stand still.
    ClockLeaps,
    /// Some shoppers' clocks are wrong, so their ids are from the past or the future.
    WrongDevices,
    /// Hundreds of restarts come before the storm.
    Incarnations,
    /// A long, slow storm with the longest timers scaled down, so that ids expire and outcomes leave the store.
    Ageing,
    /// Single pages of the stores go bad, on all disks at once.
    Rot,
    /// Up to whole files of the stores go bad, on several disks at once, but in only a minority of each shard's replicas.
    Holes,
    /// Machines get new addresses and wrong configs, are replaced under their names, and are cloned.
    Operator,
    /// A backup is taken in the storm or as it ends, and in the end another cluster is restored from it.
    Backups,
    /// In the end, rot takes rows of one shard at all its replicas, and the operator accepts what is lost.
    TotalLoss,
    /// Logs get holes, on any number of disks at once. Only the last copy of an entry is spared.
    LogHoles,
    /// Any minority of the regions gets old or empty disks at once, which may show no sign of it.
    OldDisks,
    /// Queues and caches are so short that the storm fills them, and requests and messages are shed.
    Overload,
    /// Syncs of logs and stores fail. What they were to save can still be read, until the power goes.
    FailedSyncs,
    /// As the storm ends, the operator accepts whatever damage the nodes report, and waits for no repair.
    EarlyAcceptance,
    /// Urgent messages keep no order, and each shard's edits only their own. Lost packets hold streams up, and any
    /// message may come twice.
    Datagrams,
    /// Sessions erase lists and logs are renewed, while a reader follows the feed of receipts and the listing.
    Apps,
    /// The cluster begins in the oldest format, and is mostly finalised in the storm. Each node learns that in its own time.
    Upgrade,
    /// Sessions send what no library does: changes by 0, long batches on one item, any `after`, and older or newer tokens.
    OddRequests,
    /// As `Upgrade`, which outranks it, but the cluster begins in format 5.
    UpgradeFrom5,
    /// Sessions keep claims, check out only what they expect, and take exact amounts, unless the cluster begins in an old format.
    Sales,
    /// Half the edits of lists ask for two copies, and the disk of one copy may be emptied as an answer leaves.
    Copies,
    /// As `UpgradeFrom5`, which outranks it, but the cluster begins in format 6.
    UpgradeFrom6,
}

impl Feature {
    /// Of all seeds.
    fn share(self) -> f64 {
        match self {
            Self::Moves => 0.1,
            Self::LateReturns => 0.1,
            Self::ColdLists => 0.15,
            Self::SmallPages => 0.2,
            Self::SlowScans => 0.08,
            Self::NarrowLinks => 0.08,
            Self::SlowRefill => 0.05,
            Self::ClockLeaps => 0.1,
            Self::WrongDevices => 0.1,
            Self::Incarnations => 0.01,
            Self::Ageing => 0.02,
            Self::Rot => 0.1,
            Self::Holes => 0.08,
            Self::Operator => 0.1,
            Self::Backups => 0.1,
            Self::TotalLoss => 0.05,
            Self::LogHoles => 0.1,
            Self::OldDisks => 0.1,
            // Shedding is an answer that other seeds must never give.
            Self::Overload => 0.08,
            Self::FailedSyncs => 0.08,
            // The word would end a repair that is stuck, and so hide it.
            // It checks that an early word gives up nothing that has a copy; what it finds was not counted. Use
            // `--with early-acceptance` after a change to repairs or to `accept-loss`. See
            // journal/bugs/accepted-loss-gave-up-logged-claims.md, "Test".
            Self::EarlyAcceptance => 0.0,
            Self::Datagrams => 0.3,
            // An erase leaves the other operations less to be checked by.
            Self::Apps => 0.1,
            // Less is demanded of format 4.
            Self::Upgrade => 0.08,
            Self::OddRequests => 0.1,
            Self::UpgradeFrom5 => 0.1,
            Self::Sales => 0.1,
            // It holds answers back, which would give the seeds that once found a bug another run. CI has a sweep with
            // `--with copies`. Use that after a change to when a replica shows an edit. See journal/two-copies.md.
            Self::Copies => 0.0,
            Self::UpgradeFrom6 => 0.1,
        }
    }

    /// Forcing one feature leaves the draw of the others as it was.
    pub(crate) fn draw(dice: &mut Dice, forced: &[Self]) -> Vec<Self> {
        let mut aside = dice.aside();
        let is_on = |feature: &Self| {
            // One more throw would give every seed that once found a bug another run.
            let dice = match feature {
                Self::Datagrams
                | Self::Apps
                | Self::Upgrade
                | Self::OddRequests
                | Self::UpgradeFrom5
                | Self::Sales
                | Self::Copies
                | Self::UpgradeFrom6 => &mut aside,
                _ => &mut *dice,
            };
            (dice.fraction() < feature.share()) | forced.contains(feature)
        };
        Self::value_variants().iter().copied().filter(is_on).collect()
    }
}
